package promises

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"
	"time"

	"pinegate.example/cordon/client"
)

// The promises. Replay also detects a lost, repeated or half-applied write, and
// the effect of a transaction that has no receipt.
const (
	promiseReplay        = "serial replay"
	promiseOneOrder      = "one transaction per position"
	promiseRealTime      = "real-time order"
	promiseAtMostOnce    = "at most once"
	promiseResolved      = "unknown resolves"
	promiseNotSent       = "invalid is not sent"
	promiseHTTPStatus    = "HTTP status of the outcome"
	promiseAuthorization = "authorization"
	promiseCompleteID    = "complete ID"
	promiseMonotonic     = "monotonic dependencies"
	promiseClosed        = "closed dependencies"
	promiseCommitted     = "committed dependencies"
	promiseOwnWrites     = "read your writes"
	promiseProof         = "proof"
	promiseRevocation    = "revocation"
	promiseQueryContent  = "query content"
	promiseQueryPosition = "one position"
	promiseQueryFresh    = "query sees completed transactions"
	promiseQueryFailure  = "valid query is answered"
	promiseFeed          = "complete feed"
	promiseBlockTime     = "block time"
	promiseMirror        = "exact mirror"
	promiseRetention     = "retained history"
	promiseMembersOnly   = "members only"
)

type violation struct{ promise, detail string }

// execution is a transaction at a position, with the first call that got its receipt.
type execution struct {
	*call
	// earliestStart is the start of the first call that can have caused the execution.
	earliestStart time.Duration
}

type checker struct {
	layout layout
	// logs holds each collection's executions, ordered by position.
	logs         map[string][]execution
	records      store
	keyUses      map[string]map[outcomeKey][]*call
	observations observations
	violations   []violation
}

// checkHistory returns the violations in a record that starts with empty collections.
func checkHistory(l layout, h history) []violation {
	calls := slices.SortedFunc(slices.Values(h.Calls), func(a, b *call) int { return cmp.Compare(a.End, b.End) })
	c := &checker{layout: l, logs: map[string][]execution{}, records: newStore(l), observations: collectObservations(calls)}
	c.keyUses = collectKeyUses(l, calls)
	c.records.recordTraffic(calls, h.CrossSections, c.observations)
	c.records.recordMemberChangesAndRetentions(h)
	byRequest := map[*request][]*call{}
	for _, each := range calls {
		c.checkOutcome(each)
		byRequest[each.Request] = append(byRequest[each.Request], each)
	}
	for _, attempts := range byRequest {
		c.collectExecutions(attempts)
	}
	// A dependency has more members, so it is replayed before its readers.
	names := slices.SortedFunc(maps.Keys(l.Members), func(a, b string) int { return len(l.Members[b]) - len(l.Members[a]) })
	for _, name := range names {
		slices.SortFunc(c.logs[name], func(a, b execution) int { return cmp.Compare(a.Position, b.Position) })
		c.checkOrder(c.logs[name])
		c.mergeHiddenEntries(name, h.Queries)
		c.replayLog(c.records[name], c.logs[name])
		for _, dependency := range l.listDependencies(name) {
			c.checkDependency(c.logs[name], dependency)
		}
	}
	for _, attempts := range byRequest {
		c.checkResolved(attempts)
	}
	c.checkOwnWrites(calls)
	for _, each := range h.Queries {
		c.checkQuery(each)
	}
	c.checkBlockTimes(h.Queries, time.Nanosecond)
	c.checkBlockTimes(h.Queries, mirrorResolution)
	return c.violations
}

func (c *checker) addViolation(promise, format string, arguments ...any) {
	c.violations = append(c.violations, violation{promise, fmt.Sprintf(format, arguments...)})
}

func (c *checker) checkOutcome(each *call) {
	r := each.Request
	if each.UndocumentedAnswer != "" {
		c.addViolation(promiseHTTPStatus, "%s has the %s", each, each.UndocumentedAnswer)
	}
	if !r.isSendable(c.layout) && each.Status != client.StatusNotSent && each.Reason != reasonNoResponse {
		c.addViolation(promiseNotSent, "%s", each)
	}
	if r.isAuthorized() && each.Reason == client.ReasonUnauthorized && !r.Credential.mayBeRevokedAt(each.End) || !r.isAuthorized() && each.hasReceipt() {
		c.addViolation(promiseAuthorization, "%s", each)
	}
	if revoked := r.Credential.Revocation; revoked != nil && each.hasReceipt() && (each.Position > revoked.Positions[r.Collection] || each.Start > revoked.End) {
		c.addViolation(promiseRevocation, "%s follows %+v", each, *revoked)
	}
	if each.hasReceipt() && (each.Position == 0 || !c.hasExactlyReadableEntries(each.Dependencies, r.Collection, r.Credential)) {
		c.addViolation(promiseCompleteID, "%s", each)
	}
	c.checkCallOfMember(each)
	c.checkPrunedRetry(each)
	if each.ProofError != "" {
		c.addViolation(promiseProof, "%s: %s", each, each.ProofError)
	}
}

// hasExactlyReadableEntries reports whether vector has each dependency of collection that reader may read, and no other.
func (c *checker) hasExactlyReadableEntries(vector map[string]uint64, collection string, reader *credential) bool {
	expected := slices.DeleteFunc(c.layout.listDependencies(collection), func(name string) bool { return !reader.canRead(name) })
	return slices.Equal(slices.Sorted(maps.Keys(vector)), expected)
}

// mergeHiddenEntries adds to each execution in collection the entries that its author may not read, from the
// first query that shows them. checkQuery compares the other queries with the result. The history is not modified.
func (c *checker) mergeHiddenEntries(collection string, queries []*query) {
	log := c.logs[collection]
	for _, q := range queries {
		if q.Collection != collection {
			continue
		}
		for _, shown := range q.Items {
			index, found := sort.Find(len(log), func(index int) int { return cmp.Compare(shown.Position, log[index].Position) })
			if !found {
				continue
			}
			for name, position := range shown.Dependencies {
				if _, isKnown := log[index].Dependencies[name]; !isKnown && !log[index].Request.Credential.canRead(name) {
					merged := *log[index].call
					merged.Dependencies = map[string]uint64{name: position}
					maps.Copy(merged.Dependencies, log[index].Dependencies)
					log[index].call = &merged
				}
			}
		}
	}
}

// collectExecutions adds the executions of one request, whose calls are ordered by End.
func (c *checker) collectExecutions(attempts []*call) {
	r := attempts[0].Request
	attempts = selectSentCalls(attempts)
	if len(attempts) == 0 {
		return
	}
	earliestStart := slices.MinFunc(attempts, func(a, b *call) int { return cmp.Compare(a.Start, b.Start) }).Start
	var first *call
	var clientKey []byte
	for _, each := range attempts {
		if each.ClientKey != nil && each.isRecorded() {
			if clientKey != nil && !slices.Equal(each.ClientKey, clientKey) {
				c.addViolation(promiseProof, "%s names the client %x, and an earlier proof %x", each, each.ClientKey, clientKey)
			}
			clientKey = each.ClientKey
		}
		switch {
		case !each.hasReceipt():
		case !each.isRecorded():
			// These leave no record, so every call executes again.
			c.logs[r.Collection] = append(c.logs[r.Collection], execution{each, each.Start})
		case first == nil:
			first = each
			c.logs[r.Collection] = append(c.logs[r.Collection], execution{each, earliestStart})
		case each.Position != first.Position || !maps.Equal(each.Dependencies, first.Dependencies) || !each.isEqual(first.result):
			c.addViolation(promiseAtMostOnce, "%s differs from the first receipt, %s", each, first)
		}
	}
}

// selectSentCalls returns the calls that may have sent their request.
func selectSentCalls(calls []*call) []*call {
	return slices.DeleteFunc(slices.Clone(calls), func(each *call) bool { return each.Status == client.StatusNotSent })
}

// checkResolved requires a receipt for a valid request that may have been sent. Its calls are ordered by End.
func (c *checker) checkResolved(attempts []*call) {
	r, sent := attempts[0].Request, selectSentCalls(attempts)
	isValid := r.isSendable(c.layout) && r.isAuthorized() && r.Credential.Revocation == nil && !c.isSentAfterRemoval(r)
	if !isValid || len(sent) == 0 || slices.ContainsFunc(sent, (*call).hasReceipt) || c.isProvedUncallable(attempts) {
		return
	}
	last := attempts[len(attempts)-1]
	c.addViolation(promiseResolved, "%s; the last call is %s with problem code %q, and the last generation is %d",
		sent[len(sent)-1], last, last.ProblemCode, c.records[r.Collection].generation)
}

// isProvedUncallable reports whether a request only seemed sent because its HTTP caller timed out. After the last
// timeout, the gateway must have refused it for a missing function, and the model must agree that it never existed.
func (c *checker) isProvedUncallable(attempts []*call) bool {
	r, sent := attempts[0].Request, selectSentCalls(attempts)
	code := c.records[r.Collection].findUncallableCode(r)
	if code == "" || slices.ContainsFunc(sent, func(each *call) bool { return each.Reason != reasonNoResponse }) {
		return false
	}
	return slices.ContainsFunc(attempts, func(each *call) bool {
		return each.ProblemCode == code && each.Start >= sent[len(sent)-1].End
	})
}

func (c *checker) checkOrder(log []execution) {
	var latest execution
	for index, each := range log {
		if index > 0 && each.Position == log[index-1].Position {
			c.addViolation(promiseOneOrder, "%s and %s", log[index-1], each)
		}
		if each.End < latest.earliestStart {
			c.addViolation(promiseRealTime, "%s ended before %s was sent, and is ordered after it", each, latest)
		}
		if each.earliestStart > latest.earliestStart {
			latest = each
		}
	}
}

func (c *checker) replayLog(state *collectionState, log []execution) {
	for _, each := range log {
		r, key := each.Request, each.Request.getOutcomeKey()
		earlier := state.outcomes[key]
		expected := result{Status: client.StatusRefused, Reason: client.ReasonIdempotencyKeyReused}
		switch {
		case r.isReadOnly():
			expected = c.executeCall(each.call)
		case each.Reason == client.ReasonIdempotencyKeyReused:
			c.checkReuseRefusal(each.call)
		case len(earlier) > 0:
			c.addViolation(promiseAtMostOnce, "%s executed %+v under the key of %s", each, r.Operations, earlier[0])
		case each.Reason == client.ReasonContractUpgraded && state.findRemovedFunction(r) == each.OperationIndex:
			state.outcomes[key] = append(earlier, each.call)
			continue
		default:
			state.outcomes[key] = append(earlier, each.call)
			expected = c.executeCall(each.call)
		}
		if !each.isEqual(expected) {
			c.addViolation(promiseReplay, "%s returned %+v, expected %+v from %+v", each, each.result, expected, r.Operations)
		}
	}
}

// checkReuseRefusal requires that another request may have had the key by the end of refused. Even a call that is not
// sent may reserve the key. If any request executes under the key, before the refusal or after it, it must be that one.
func (c *checker) checkReuseRefusal(refused *call) {
	uses := c.keyUses[refused.Request.Collection][refused.Request.getOutcomeKey()]
	mayHoldKey := func(holder *call) bool {
		return holder.Start < refused.End && !slices.ContainsFunc(uses, func(each *call) bool {
			return each.hasReceipt() && each.isRecorded() != (each.Request == holder.Request)
		})
	}
	if !slices.ContainsFunc(uses, mayHoldKey) {
		c.addViolation(promiseReplay, "%s is refused, but no other request can hold its key among %v", refused, uses)
	}
}

// collectKeyUses returns the calls that may write, by collection and idempotency key.
func collectKeyUses(l layout, calls []*call) map[string]map[outcomeKey][]*call {
	uses := map[string]map[outcomeKey][]*call{}
	for name := range l.Members {
		uses[name] = map[outcomeKey][]*call{}
	}
	for _, each := range calls {
		if r := each.Request; !r.isReadOnly() && r.isSendable(l) {
			uses[r.Collection][r.getOutcomeKey()] = append(uses[r.Collection][r.getOutcomeKey()], each)
		}
	}
	return uses
}

// checkDependency checks every visible entry for dependency. checkOutcome reports the missing ones.
func (c *checker) checkDependency(log []execution, dependency string) {
	source := c.logs[dependency]
	// latestStarts[index] is the latest earliestStart in source[:index+1].
	latestStarts := make([]time.Duration, len(source))
	// lowerBounds[index] has the last visible entry for each dependency in source[:index+1].
	lowerBounds := make([]map[string]uint64, len(source))
	for index, each := range source {
		latestStarts[index] = max(each.earliestStart, latestStarts[max(index-1, 0)])
		lowerBounds[index] = map[string]uint64{}
		maps.Copy(lowerBounds[index], lowerBounds[max(index-1, 0)])
		maps.Copy(lowerBounds[index], each.Dependencies)
	}
	// position is the entry of lastVisible, and so a lower bound of a hidden entry.
	var position uint64
	var lastVisible execution
	for _, each := range log {
		if entry, isVisible := each.Dependencies[dependency]; isVisible {
			if entry < position {
				c.addViolation(promiseMonotonic, "%s follows %s", each, lastVisible)
			}
			position, lastVisible = entry, each
		}
		count := sort.Search(len(source), func(index int) bool { return source[index].Position > position })
		if count == 0 {
			continue
		}
		if each.End < latestStarts[count-1] {
			c.addViolation(promiseCommitted, "%s names a position of %s that includes a transaction sent at %s", each, dependency, latestStarts[count-1])
		}
		for name, indirect := range lowerBounds[count-1] {
			if entry, isVisible := each.Dependencies[name]; isVisible && entry < indirect {
				c.addViolation(promiseClosed, "%s sees %s, whose position of %s is at least %d", each, source[count-1], name, indirect)
			}
		}
	}
}

// anyClient is the client index of the observer that has every client's receipts.
const anyClient = -1

type observer struct {
	clientIndex int
	collection  string
}

type observation struct {
	at       time.Duration
	position uint64
}

// observations holds, in the order of time, the highest position in an observer's receipts.
type observations map[observer][]observation

// collectObservations takes calls that are ordered by End.
func collectObservations(calls []*call) observations {
	collected := observations{}
	for _, each := range calls {
		if !each.hasReceipt() {
			continue
		}
		positions := map[string]uint64{each.Request.Collection: each.Position}
		maps.Copy(positions, each.Dependencies)
		for name, position := range positions {
			for _, o := range []observer{{each.ClientIndex, name}, {anyClient, name}} {
				collected[o] = append(collected[o], observation{each.End, max(position, collected.findPosition(o, each.End))})
			}
		}
	}
	return collected
}

func (s observations) findPosition(o observer, at time.Duration) uint64 {
	list := s[o]
	if count := sort.Search(len(list), func(index int) bool { return list[index].at > at }); count > 0 {
		return list[count-1].position
	}
	return 0
}

// checkOwnWrites compares each dependency read with the receipts that a Client held
// before it sent the request. Any sent copy may be the one that executed, so the
// lowest bound over a request's calls applies.
func (c *checker) checkOwnWrites(calls []*call) {
	sentCalls := map[*request][]*call{}
	for _, each := range calls {
		if each.Status != client.StatusNotSent {
			sentCalls[each.Request] = append(sentCalls[each.Request], each)
		}
	}
	for _, each := range calls {
		for _, o := range each.Request.Operations {
			// A call that no installed version accepts declares no keys. These refusals precede its execution, and have no value.
			isUnexecutedCall := o.Kind == "call" && (each.Reason == client.ReasonContractUpgraded || each.Reason == client.ReasonIdempotencyKeyReused)
			if o.From == "" || !each.hasReceipt() || isUnexecutedCall {
				continue
			}
			var bounds []uint64
			for _, attempt := range sentCalls[each.Request] {
				bounds = append(bounds, c.observations.findPosition(observer{attempt.ClientIndex, o.From}, attempt.Start))
			}
			if bound := max(slices.Min(bounds), each.Request.Minimums[o.From]); each.Dependencies[o.From] < bound {
				c.addViolation(promiseOwnWrites, "%s read %s with a %s after its client had seen position %d", each, o.From, o.Kind, bound)
			}
		}
	}
}
