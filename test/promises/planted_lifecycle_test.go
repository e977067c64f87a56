package promises

import (
	"maps"
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/client"
)

// lifecycleExample is a valid history of users, purges, a mirror, changes of members and a retention.
type lifecycleExample struct {
	example
	history
}

func buildLifecycleExample() *lifecycleExample {
	e := &lifecycleExample{example: example{map[string]*call{}, map[string]*query{}}}
	getTime := func() time.Duration { return time.Duration(10 * (len(e.calls) + len(e.queries))) }
	owner, purger := &credential{Name: "a/0", Company: "a"}, &credential{Name: "officer", Company: "a", Roles: []string{purgerRole}}
	joiner, leaver := &credential{Company: "b"}, &credential{Company: "c"}
	ana := &credential{Name: "portal:ana", Company: "a", Roles: []string{purgerRole}, Prefixes: map[string]bool{"secret/": true}}
	ben := &credential{Name: "portal:ben", Company: "a", Prefixes: map[string]bool{"secret/": true}}
	addCall := func(name string, author *credential, operations ...operation) *call {
		e.calls[name] = &call{
			Request: &request{Credential: author, Collection: "all", IdempotencyKey: name, Operations: operations},
			Start:   getTime(), End: getTime() + 5, result: result{Status: client.StatusApplied}, Position: uint64(len(e.calls) + 1),
		}
		return e.calls[name]
	}
	addQuery := func(name, kind string, position uint64, items ...item) *query {
		e.queries[name] = &query{
			Credential: owner, Kind: kind, Collection: "all", Start: getTime(), End: getTime() + 5, At: &position, Positions: []uint64{position}, Items: items,
		}
		return e.queries[name]
	}
	buildPut := func(key string) operation { return operation{Kind: "put", Key: key, Data: []byte("v")} }
	buildRecord := func(key string, position uint64) item {
		return item{Writes: []record{{key, newValue([]byte("v"), position)}}}
	}
	buildPurged := func(position uint64) item {
		return item{Writes: []record{{"secret/0", value{Position: position, IsPurged: true}}}}
	}
	buildChange := func(name string, written item) item {
		written.Position, written.Author, written.Time = e.calls[name].Position, e.calls[name].Request.Credential.getAuthor(), time.Unix(1, 0)
		return written
	}
	addCall("ana", ana, buildPut("secret/0"), operation{Kind: "get", Key: "secret/0"}).Values = []value{newValue([]byte("v"), 1)}
	addCall("ben", ben, buildPut("secret/1")).Request.IdempotencyKey = "ana"
	addCall("leaver", leaver, buildPut("x"))
	addQuery("before purge", queryGet, 1, buildRecord("secret/0", 1)).Keys = []string{"secret/0"}
	addCall("purge", purger, operation{Kind: "purge", Key: "secret/0"})
	addCall("joiner", joiner, buildPut("y"))
	e.MemberChanges = []memberChange{
		{Collection: "all", Company: "b", PositionBefore: 3, PositionAfter: 4},
		{Collection: "all", Company: "c", IsRemoval: true, PositionBefore: 4, PositionAfter: 5, End: getTime()},
	}
	addCall("last", owner, operation{Kind: "require-exists", Key: "y"})
	removed := addCall("removed", leaver, buildPut("z"))
	removed.Status, removed.Position = client.StatusUnknown, 0

	changes := []item{
		buildChange("ana", buildPurged(1)), buildChange("ben", buildRecord("secret/1", 2)), buildChange("leaver", buildRecord("x", 3)),
		buildChange("purge", buildPurged(4)), buildChange("joiner", buildRecord("y", 5)),
	}
	addQuery("after purge", queryGet, 1, buildPurged(1)).Keys = []string{"secret/0"}
	addQuery("scan", queryScan, 2, buildRecord("secret/1", 2))
	reversed := addQuery("reversed", queryScan, 5, buildRecord("x", 3), buildRecord("secret/1", 2))
	reversed.IsReversed, reversed.StartKey, reversed.EndKey = true, "secret/1", "y"
	addQuery("feed", queryFeed, 2, slices.Clone(changes[:2])...)
	outcome := addQuery("outcome", queryOutcome, 6, item{Position: 1, result: result{Status: client.StatusApplied}})
	outcome.Credential, outcome.Key = ana, "ana"
	records := addQuery("mirror records", queryScan, 4, buildRecord("secret/1", 2), buildRecord("x", 3))
	records.ClientIndex, records.Start = mirrorIndex, 0
	tables := addQuery("mirror", queryMirror, 5, changes...)
	tables.ClientIndex, tables.Start = mirrorIndex, 0
	addQuery("joiner", queryGet, 4).Credential = joiner
	beforeJoin := addQuery("before join", queryGet, 3)
	beforeJoin.Credential, beforeJoin.Positions, beforeJoin.Failure = joiner, nil, failurePruned

	// The calls from "joiner" on are within the retention.
	expired := addQuery("expired", queryHistory, 5, changes[3])
	expired.Key, expired.Failure, expired.End = "secret/0", failurePruned, time.Hour+45
	e.Retentions = map[string]time.Duration{"all": time.Hour}
	retry := addCall("retry", nil)
	retry.Request, retry.Position, retry.End = e.calls["ben"].Request, 0, expired.End
	retry.result = result{Status: client.StatusUnknown, Reason: client.ReasonHistoryPruned}

	// The earliest position is 3.
	addLateCall := func(name string, operations ...operation) *call {
		added := addCall(name, owner, operations...)
		added.Start, added.End = expired.End-1, expired.End
		return added
	}
	getAbsent := operation{Kind: "get", Key: "absent"}
	addLateCall("absent", getAbsent, operation{Kind: "get", Key: "secret/0"}, getAbsent).Values = []value{{Position: 3}, {Position: 4}, {Position: 3}}
	addLateCall("condition", operation{Kind: "require-unchanged-since", Key: "absent", Position: 2}).result =
		result{Status: client.StatusRefused, Reason: client.ReasonConditionFailed}
	absent := addQuery("absent", queryGet, 5, item{Writes: []record{{"absent", value{Position: 3}}}})
	absent.Keys, absent.End = []string{"absent"}, expired.End
	return e
}

func (e *lifecycleExample) listViolatedPromises() (promises []string) {
	l := exampleLayout
	l.Purgers = map[string][]string{"all": {"a"}}
	e.Calls, e.Queries = slices.Collect(maps.Values(e.calls)), slices.Collect(maps.Values(e.queries))
	for _, each := range checkHistory(l, e.history) {
		promises = append(promises, each.promise)
	}
	return promises
}

func TestCheckerDetectsPlantedViolationsOfLifecycle(t *testing.T) {
	if promises := buildLifecycleExample().listViolatedPromises(); len(promises) > 0 {
		t.Fatalf("the valid history violates %q", promises)
	}
	type example = *lifecycleExample
	for _, c := range []struct {
		name, promise  string
		plantViolation func(example)
	}{
		{"user writes outside its prefixes", promiseAuthorization, func(e example) { e.calls["ben"].Request.Operations[0].Key = "x" }},
		{"user scans outside its prefixes", promiseAuthorization, func(e example) { e.queries["scan"].Credential = e.calls["ben"].Request.Credential }},
		{"user purges", promiseAuthorization, func(e example) { e.calls["purge"].Request.Credential = e.calls["ana"].Request.Credential }},
		{"users share a key", promiseReplay, func(e example) {
			e.calls["ben"].result = result{Status: client.StatusRefused, Reason: client.ReasonIdempotencyKeyReused}
		}},
		{"outcome of another user", promiseQueryContent, func(e example) { e.queries["outcome"].Items[0].Position = 2 }},
		{"outcome shows values beyond prefixes", promiseQueryContent, func(e example) { e.queries["outcome"].Items[0].result = e.calls["ana"].result }},
		{"wrong roles of an author", promiseFeed, func(e example) { e.queries["feed"].Items[0].Author.Roles = "" }},

		{"reversed scan ascends", promiseQueryContent, func(e example) { slices.Reverse(e.queries["reversed"].Items) }},
		{"reversed scan includes its end", promiseQueryContent, func(e example) { e.queries["reversed"].EndKey = "x" }},
		{"reversed scan omits its start", promiseQueryContent, func(e example) { e.queries["reversed"].Items = e.queries["reversed"].Items[:1] }},

		{"purge without the role", promiseAuthorization, func(e example) { e.calls["purge"].Request.Credential.Roles = nil }},
		{"purge by another member", promiseReplay, func(e example) { e.calls["purge"].Request.Credential.Company = "c" }},
		{"write after a purge", promiseNotSent, func(e example) {
			e.calls["purge"].Request.Operations = append(e.calls["purge"].Request.Operations, operation{Kind: "put", Key: "secret/0"})
		}},
		{"purged value at an earlier position", promiseQueryContent, func(e example) { e.queries["after purge"].Items = e.queries["before purge"].Items }},
		{"value hidden before its purge", promiseQueryContent, func(e example) { e.queries["before purge"].Items = e.queries["after purge"].Items }},
		{"purged value in a scan", promiseQueryContent, func(e example) {
			e.queries["scan"].Items = append(e.queries["before purge"].Items, e.queries["scan"].Items...)
		}},
		{"purged value in a feed", promiseFeed, func(e example) { e.queries["feed"].Items[0].Writes = e.queries["before purge"].Items[0].Writes }},
		{"event of a purged value", promiseFeed, func(e example) { e.queries["feed"].Items[0].Events = "stock.moved" }},

		{"mirror keeps a purged value", promiseMirror, func(e example) { e.queries["mirror"].Items[0].Writes = e.queries["before purge"].Items[0].Writes }},
		{"mirror has a gap", promiseMirror, func(e example) { e.queries["mirror"].Items = slices.Delete(e.queries["mirror"].Items, 1, 2) }},
		{"mirror is behind its position", promiseMirror, func(e example) { e.queries["mirror records"].Items = e.queries["mirror records"].Items[:1] }},
		{"mirror has another time", promiseBlockTime, func(e example) { e.queries["mirror"].Items[1].Time = time.Unix(1, 1000) }},

		{"receipt before the addition", promiseMembersOnly, func(e example) { e.MemberChanges[0].PositionBefore = 6 }},
		{"history before the addition", promiseMembersOnly, func(e example) { e.queries["feed"].Credential = e.queries["joiner"].Credential }},
		{"receipt after the removal", promiseMembersOnly, func(e example) { e.calls["removed"].Status, e.calls["removed"].Position = client.StatusApplied, 7 }},
		{"answer after the removal", promiseMembersOnly, func(e example) {
			e.queries["joiner"].Credential, e.queries["joiner"].Positions[0] = e.calls["leaver"].Request.Credential, 6
		}},
		{"no receipt before the removal", promiseResolved, func(e example) { e.MemberChanges[1].End = time.Hour }},
		{"added member's history ends silently", promiseQueryContent, func(e example) { e.queries["joiner"].Kind, e.queries["joiner"].Key = queryHistory, "x" }},
		{"no state at the addition", promiseRetention, func(e example) { *e.queries["before join"].At = 4 }},

		{"pruning without a retention", promiseRetention, func(e example) { e.Retentions, e.calls["retry"].Reason = nil, client.ReasonNoReply }},
		{"version pruned early", promiseRetention, func(e example) { e.queries["expired"].End = time.Hour - 1 }},
		{"outcome pruned early", promiseRetention, func(e example) {
			e.queries["expired"].Kind, e.queries["expired"].Key, e.queries["expired"].Positions = queryOutcome, "never used", nil
		}},
		{"absent key expires early", promiseReplay, func(e example) { e.calls["absent"].Values = slices.Repeat([]value{{Position: 6}}, 3) }},
		{"two earliest positions in a transaction", promiseReplay, func(e example) { e.calls["absent"].Values[0].Position = 2 }},
		{"later deletion is forgotten", promiseReplay, func(e example) { e.calls["absent"].Values[1].Position = 3 }},
		{"condition holds before the earliest position", promiseReplay, func(e example) { e.calls["condition"].result = result{Status: client.StatusApplied} }},
		{"condition fails within the retention", promiseReplay, func(e example) { e.calls["condition"].Request.Operations[0].Position = 5 }},
		{"query expires an absent key early", promiseQueryContent, func(e example) { e.queries["absent"].End = time.Hour - 1 }},
		{"history ends before a retained deletion", promiseQueryContent, func(e example) {
			e.queries["expired"].Items, e.queries["expired"].Failure, e.queries["expired"].End = nil, "", time.Hour-1
		}},
		{"record expires", promiseReplay, func(e example) { e.calls["absent"].Request.Operations[0].Key = "x" }},
		{"condition on a record fails by expiry", promiseReplay, func(e example) { e.calls["condition"].Request.Operations[0].Key = "secret/1" }},
		{"receipt pruned early", promiseRetention, func(e example) { e.calls["retry"].End = time.Hour }},
	} {
		e := buildLifecycleExample()
		c.plantViolation(e)
		if promises := e.listViolatedPromises(); !slices.Contains(promises, c.promise) {
			t.Errorf("%s: the checker reports %q, expected %q", c.name, promises, c.promise)
		}
	}
}

func TestCheckerDetectsPlantedViolationsOfTransfers(t *testing.T) {
	applied, unknown := []client.Status{client.StatusApplied}, []client.Status{client.StatusUnknown}
	for name, plantViolation := range map[string]func(payments []payment, source, destination map[string]int64){
		"none":                        func([]payment, map[string]int64, map[string]int64) {},
		"lost message":                func(_ []payment, _, destination map[string]int64) { delete(destination, "1/received") },
		"second delivery":             func(_ []payment, _, destination map[string]int64) { destination["1/received"]++ },
		"second settlement":           func(_ []payment, source, _ map[string]int64) { source["1/accepted"]++ },
		"second payment by a retry":   func(_ []payment, source, _ map[string]int64) { source["1/sent"]++ },
		"open message":                func(_ []payment, source, _ map[string]int64) { delete(source, "3/rejected") },
		"no refund":                   func(_ []payment, source, _ map[string]int64) { delete(source, "refunded") },
		"write of a refusing handler": func(_ []payment, _, destination map[string]int64) { destination["3/received"] = 1 },
		"invented message":            func(_ []payment, _, destination map[string]int64) { destination["5/received"] = 1 },
		"wrong total":                 func(_ []payment, _, destination map[string]int64) { destination["received"]++ },
		"lost payment":                func(payments []payment, _, _ map[string]int64) { payments[2].statuses = applied },
		"effect without a send": func(payments []payment, _, _ map[string]int64) {
			payments[1].statuses = []client.Status{client.StatusNotSent}
		},
		"wrong verdict": func(payments []payment, _, _ map[string]int64) { payments[0].verdicts[0] = client.MessageRejected },
	} {
		payments := [2][]payment{{{1, applied, []client.MessageStatus{client.MessageAccepted}}, {3, unknown, nil}, {5, unknown, nil}}, {{2, applied, nil}}}
		counters := [2]map[string]int64{
			{"sent": 4, "refunded": 3, "received": 2, "1/sent": 1, "1/accepted": 1, "3/sent": 1, "3/rejected": 1, "2/received": 1},
			{"sent": 2, "refunded": 0, "received": 1, "2/sent": 1, "2/accepted": 1, "1/received": 1},
		}
		plantViolation(payments[0], counters[0], counters[1])
		if err := checkTransfers(payments, counters); (err == nil) != (name == "none") {
			t.Errorf("%s: the error is %v", name, err)
		}
	}
}
