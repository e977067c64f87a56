package promises

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"pinegate.example/cordon/client"
)

// example is a valid history of contracts and queries, by name. Nothing in it overlaps.
type example struct {
	calls   map[string]*call
	queries map[string]*query
}

func buildExample() example {
	e, owner := example{map[string]*call{}, map[string]*query{}}, &credential{Name: "a/0", Company: "a"}
	getTime := func() time.Duration { return time.Duration(10 * (len(e.calls) + len(e.queries))) }
	addCall := func(name string, outcome result, operations ...operation) *call {
		added := &call{
			Request: &request{Credential: owner, Collection: "all", IdempotencyKey: name, Operations: operations},
			Start:   getTime(), End: getTime() + 5, result: outcome, Position: uint64(len(e.calls) + 1),
		}
		e.calls[name] = added
		return added
	}
	install := func(generation int64) {
		for _, company := range exampleLayout.Members["all"] {
			addCall(fmt.Sprint(company, generation), result{Status: client.StatusApplied}, operation{Kind: "approve", Amount: generation}).
				Request.Credential = &credential{Company: company}
		}
	}
	buildCall := func(function string, amount int64) operation {
		return operation{Kind: "call", Function: function, Amount: amount, Key: "x", To: []string{"x"}}
	}
	buildResult := func(text string, generation, position int) result {
		events := fmt.Sprintf(`stock.moved[%d,"a","a/0","all",%d]`+"\n", generation, position)
		return result{Status: client.StatusApplied, Values: []value{newValue([]byte(text), 0)}, Events: events}
	}
	install(1)
	first := addCall("first", buildResult("1", 1, 4), buildCall(optionalFunction, 2))
	addCall("protected", result{Status: client.StatusRefused, Reason: client.ReasonKeyProtected}, operation{Kind: "delete", Key: "item/9"})
	install(2)
	second := addCall("second", buildResult("4", 2, 9), buildCall("move", 2))
	eventOnly := addCall("event only", buildResult("6", 2, 10), buildCall("move", 5))
	addCall("refused", result{Status: client.StatusRefused, Reason: client.ReasonContractRefused, Message: "4"}, buildCall("move", 7))
	removed := addCall("removed", result{Status: client.StatusRefused, Reason: client.ReasonContractUpgraded}, buildCall(optionalFunction, 1))
	retry := addCall("retry", first.result)
	retry.Request, retry.Position = first.Request, first.Position

	addQuery := func(kind, key string, items ...item) *query {
		added := &query{Credential: owner, Kind: kind, Collection: "all", Key: key, Start: getTime(), End: getTime() + 5, Positions: []uint64{20}, Items: items}
		e.queries[strings.TrimSpace(kind+" "+key)] = added
		return added
	}
	buildRecord := func(key, text string, position uint64) record { return record{key, newValue([]byte(text), position)} }
	buildChange := func(c *call, events string, writes ...record) item {
		return item{Position: c.Position, Author: owner.getAuthor(), Time: time.Unix(int64(c.Position), 0), Writes: writes, result: result{Events: events}}
	}
	oldX, newX := buildRecord("x", "2", 4), buildRecord("x", "4", 9)
	oldStock, newStock := buildRecord("stock/3", "2", 4), buildRecord("stock/0", "2", 9)
	get := addQuery(queryGet, "", item{Writes: []record{oldX}})
	get.Keys, get.At, get.Positions, get.Via = []string{"x"}, new(uint64(8)), []uint64{8}, "a"
	addQuery(queryScan, "stock/", item{Writes: []record{newStock}}, item{Writes: []record{oldStock}}).Positions = []uint64{20, 20}
	addQuery(queryHistory, "x", buildChange(second, "", newX), buildChange(first, "", oldX))
	addQuery(queryFeed, "", buildChange(first, first.Events, oldStock, oldX), buildChange(second, second.Events, newStock, newX), buildChange(eventOnly, eventOnly.Events))
	addQuery(queryFeed, "x", buildChange(second, second.Events, newX)).After = 4
	addQuery(queryOutcome, "first", item{Position: 4, result: first.result})
	addQuery(queryOutcome, "removed", item{Position: removed.Position, result: removed.result})
	// Another Client has no receipts, so through a dependent collection it may read the genesis.
	stale := addQuery(queryScan, "x")
	stale.ClientIndex, stale.Via, stale.Positions = 1, "a", []uint64{0}
	return e
}

func TestCheckerDetectsPlantedViolationsOfContractsAndQueries(t *testing.T) {
	listPromises := func(e example) []string {
		return listViolatedPromises(e.calls, slices.Collect(maps.Values(e.queries))...)
	}
	if promises := listPromises(buildExample()); len(promises) > 0 {
		t.Fatalf("the valid history violates %q", promises)
	}
	revoke := func(position uint64, end time.Duration) *credential {
		return &credential{Name: "a/0", Company: "a", Revocation: &revocation{End: end, Positions: map[string]uint64{"all": position}}}
	}
	for _, c := range []struct {
		name, promise  string
		plantViolation func(example)
	}{
		{"upgrade without one approval", promiseReplay, func(e example) { delete(e.calls, "c2") }},
		{"upgrade after approvals of two sources", promiseReplay, func(e example) { e.calls["c2"].Request.Operations[0].Amount = 3 }},
		{"call before the installation", promiseReplay, func(e example) { e.calls["c1"].Position, e.calls["first"].Position = 4, 3 }},
		{"result of the replaced version", promiseReplay, func(e example) { e.calls["second"].Values[0].Text = "3" }},
		{"lost event", promiseReplay, func(e example) { e.calls["second"].Events = "" }},
		{"wrong message", promiseReplay, func(e example) { e.calls["refused"].Message = "2" }},
		{"write under a protected prefix", promiseReplay, func(e example) { e.calls["protected"].result = e.calls["a1"].result }},
		{"protection of another key", promiseReplay, func(e example) { e.calls["protected"].Request.Operations[0].Key = "item/8" }},
		{"upgrade that is not followed", promiseReplay, func(e example) { e.calls["removed"].Request.Operations[0].Function = "move" }},
		{"false reuse by a call", promiseReplay, func(e example) { e.calls["removed"].Reason = client.ReasonIdempotencyKeyReused }},
		{"second execution after an upgrade", promiseAtMostOnce, func(e example) { e.calls["retry"].Position = 13 }},
		{"refusal of an applied call", promiseAtMostOnce, func(e example) { e.calls["removed"].Request = e.calls["first"].Request }},
		{"record of a later position", promiseQueryContent, func(e example) { e.queries["get"].Items[0].Writes[0].Text = "4" }},
		{"scan omits a record", promiseQueryContent, func(e example) { e.queries["scan stock/"].Items = e.queries["scan stock/"].Items[:1] }},
		{"scan out of order", promiseQueryContent, func(e example) { slices.Reverse(e.queries["scan stock/"].Items) }},
		{"scan outside its prefix", promiseQueryContent, func(e example) { e.queries["scan stock/"].Key = "stock/0" }},
		{"wrong start of a failed scan", promiseQueryContent, func(e example) {
			e.queries["scan stock/"].Items, e.queries["scan stock/"].Failure = e.queries["scan stock/"].Items[1:], failureUnavailable
		}},
		{"wrong author", promiseQueryContent, func(e example) { e.queries["history x"].Items[0].Author.Company = "b" }},
		{"wrong ID", promiseQueryContent, func(e example) { e.queries["history x"].Items[0].Dependencies = map[string]uint64{"a": 1} }},
		{"outcome not found", promiseQueryContent, func(e example) { e.queries["outcome first"].Items = nil }},
		{"outcome of another client", promiseQueryContent, func(e example) { e.queries["outcome first"].Credential = &credential{Name: "a/1", Company: "a"} }},
		{"pages of two positions", promiseQueryPosition, func(e example) { e.queries["scan stock/"].Positions[1] = 21 }},
		{"other position than At", promiseQueryPosition, func(e example) { e.queries["get"].Positions[0] = 7 }},
		{"stale direct query", promiseQueryFresh, func(e example) { e.queries["scan x"].Via = "" }},
		{"own write is missed with Via", promiseQueryFresh, func(e example) { e.queries["scan x"].ClientIndex = 0 }},
		{"gap", promiseFeed, func(e example) { e.queries["feed"].Items = slices.Delete(e.queries["feed"].Items, 1, 2) }},
		{"omitted event without a write", promiseFeed, func(e example) { e.queries["feed"].Items = e.queries["feed"].Items[:2] }},
		{"change without one shard's write", promiseFeed, func(e example) { e.queries["feed"].Items[0].Writes = e.queries["feed"].Items[0].Writes[1:] }},
		{"duplicate after resuming", promiseFeed, func(e example) { e.queries["feed x"].After = 9 }},
		{"gap after resuming", promiseFeed, func(e example) { e.queries["feed x"].After = 3 }},
		{"two times of one transaction", promiseBlockTime, func(e example) { e.queries["feed x"].Items[0].Time = time.Unix(9, 1) }},
		{"decreasing time", promiseBlockTime, func(e example) { e.queries["feed"].Items[2].Time = time.Unix(8, 0) }},
		{"failure without a cause", promiseQueryFailure, func(e example) { e.queries["get"].Failure = "position not reached" }},
		{"Via outside the scope", promiseAuthorization, func(e example) { e.queries["scan x"].Credential = &credential{Collection: "a"} }},
		{"feed of an expired credential", promiseAuthorization, func(e example) { e.queries["feed"].Credential = &credential{IsExpired: true} }},
		{"false unauthorized", promiseAuthorization, func(e example) { e.queries["get"].Failure = failureUnauthorized }},
		{"call after the revocation's position", promiseRevocation, func(e example) { e.calls["second"].Request.Credential = revoke(8, time.Hour) }},
		{"retry after the revocation", promiseRevocation, func(e example) { e.calls["first"].Request.Credential = revoke(8, 100) }},
		{"old position after the revocation", promiseRevocation, func(e example) { e.queries["get"].Credential = revoke(8, 100) }},
	} {
		e := buildExample()
		c.plantViolation(e)
		if promises := listPromises(e); !slices.Contains(promises, c.promise) {
			t.Errorf("%s: the checker reports %q, expected %q", c.name, promises, c.promise)
		}
	}
}

func TestCheckerDetectsPlantedViolationsOfEvidence(t *testing.T) {
	refused := buildExample().calls["refused"]
	const output = `{"company":"a","collection":"all","position":11,"status":"refused","result":{"reason":"contract_refused","message":"4"}}`
	for _, change := range [][2]string{
		{"", ""}, {`"a"`, `"b"`}, {"all", "a"}, {"11", "12"}, {`"refused"`, `"applied"`}, {"4", "5"}, {"{", `{"request":{},`}, {"{", `{"dependencies":{"b":1},`},
	} {
		if violations := checkVerifiedReceipt(refused, strings.Replace(output, change[0], change[1], 1)); (len(violations) == 0) != (change[0] == "") {
			t.Errorf("the replacement %q has the violations %v", change, violations)
		}
	}
	valid := auditResult{Position: 11, Hash: "01"}
	for index, audits := range [][]auditResult{{valid, valid}, {valid, {Position: 11, Hash: "02"}}, {{Position: 10, Hash: "01"}}} {
		if violations := checkAudits("all", audits, []*call{refused}); (len(violations) == 0) != (index == 0) {
			t.Errorf("the audits %+v have the violations %v", audits, violations)
		}
	}
}
