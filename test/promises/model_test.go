package promises

import (
	"maps"
	"math/big"
	"slices"
	"sort"
	"time"

	"pinegate.example/cordon/client"
)

// collectionState is the model of one collection. Its lists are ordered by position.
type collectionState struct {
	versions map[string][]value
	// changes holds each applied transaction that wrote or emitted something.
	changes []item
	// outcomes holds the recorded executions of each idempotency key.
	outcomes map[outcomeKey][]*call
	contractState
	// purgers is from layout.Purgers, and purges holds the applied purges of each key.
	purgers []string
	purges  map[string][]*call
	// memberChanges and retention are from history.
	memberChanges []memberChange
	retention     time.Duration
	// minEarliestPosition is the highest earliest position that a replayed transaction has shown.
	minEarliestPosition uint64
}

type outcomeKey struct {
	author         client.Author
	idempotencyKey string
}

// store holds the model of each collection.
type store map[string]*collectionState

func newStore(l layout) store {
	s := store{}
	for name, members := range l.Members {
		s[name] = &collectionState{
			versions: map[string][]value{}, outcomes: map[outcomeKey][]*call{},
			contractState: contractState{members: members, approvals: map[string]approval{}},
			purgers:       l.Purgers[name], purges: map[string][]*call{},
		}
	}
	return s
}

func (s store) readAt(collection, key string, position uint64) value {
	versions := s[collection].versions[key]
	if count := sort.Search(len(versions), func(index int) bool { return versions[index].Position > position }); count > 0 {
		return versions[count-1]
	}
	return value{}
}

// executeCall returns the result that the manual specifies at c's ID, and stores the writes.
func (c *checker) executeCall(executed *call) result {
	return (&transaction{
		checker: c, state: c.records[executed.Request.Collection], call: executed, writes: map[string]value{}, earliestRanges: map[string]*earliestRange{},
	}).executeOperations()
}

func (t *transaction) executeOperations() result {
	c := t.call
	if t.state.isPurgeRefused(c) {
		return result{Status: client.StatusRefused, Reason: client.ReasonPurgeNotApproved}
	}
	applied, returnedBytes := result{Status: client.StatusApplied}, 0
	for index, o := range c.Request.Operations {
		values, reason := t.executeOperation(o, t.readWithEarliestPosition(o, index, len(applied.Values)))
		// The manual gives no order to two reasons that refuse one operation.
		if (reason == "" || c.Reason == client.ReasonKeyProtected) && slices.ContainsFunc(o.listWrittenKeys(), t.state.isProtected) {
			reason = client.ReasonKeyProtected
		}
		for _, each := range values {
			returnedBytes += each.Size
		}
		if reason == "" && returnedBytes > maxReturnedBytes {
			reason = client.ReasonResultTooLarge
		}
		if reason != "" {
			return result{Status: client.StatusRefused, Reason: reason, OperationIndex: index, Message: t.message}
		}
		applied.Values = append(applied.Values, values...)
	}
	applied.Events = t.events
	t.state.recordPurges(c)
	change := item{Position: c.Position, Dependencies: c.Dependencies, Author: c.Request.Credential.getAuthor(), result: result{Events: t.events}}
	for _, key := range slices.Sorted(maps.Keys(t.writes)) {
		t.state.versions[key] = append(t.state.versions[key], t.writes[key])
		change.Writes = append(change.Writes, record{key, t.writes[key]})
	}
	if len(t.writes) > 0 || t.events != "" {
		t.state.changes = append(t.state.changes, change)
	}
	return applied
}

// transaction holds the uncommitted writes of one call.
type transaction struct {
	checker *checker
	state   *collectionState
	call    *call
	writes  map[string]value
	// message and events are as in result.
	message, events string
	// earliestRanges is by the From of an operation.
	earliestRanges map[string]*earliestRange
}

func (t *transaction) readRecord(dependency, key string) value {
	if dependency != "" {
		return t.checker.records.readAt(dependency, key, t.call.Dependencies[dependency])
	}
	if written, found := t.writes[key]; found {
		return written
	}
	return t.checker.records.readAt(t.call.Request.Collection, key, t.call.Position)
}

func (t *transaction) writeRecord(key string, written value) {
	written.Position = t.call.Position
	t.writes[key] = written
}

func (t *transaction) executeOperation(o operation, current value) (values []value, reason client.Reason) {
	switch o.Kind {
	case "approve":
		reason = t.state.approveGeneration(t.call, o.Amount)
	case "call":
		return t.executeContract(o, current)
	case "get":
		return []value{current}, ""
	case "put":
		t.writeRecord(o.Key, newValue(o.Data, 0))
	case "delete", "purge":
		t.writeRecord(o.Key, value{})
	case "add":
		reason = t.addAmount(o.Key, big.NewInt(o.Amount), o.Minimum, o.Maximum, client.ReasonOutOfBounds)
		return []value{t.readRecord("", o.Key)}, reason
	case "transfer":
		total := new(big.Int).Mul(big.NewInt(o.Amount), big.NewInt(-int64(len(o.To))))
		reason = t.addAmount(o.Key, total, new(int64(0)), nil, client.ReasonInsufficientBalance)
		for index := 0; index < len(o.To) && reason == ""; index++ {
			reason = t.addAmount(o.To[index], big.NewInt(o.Amount), nil, nil, client.ReasonOutOfBounds)
		}
		for _, key := range o.listWrittenKeys() {
			values = append(values, t.readRecord("", key))
		}
	case "copy":
		if !current.Exists {
			return nil, client.ReasonSourceAbsent
		}
		for _, key := range o.To {
			t.writeRecord(key, current)
		}
		return []value{t.readRecord(o.From, o.Key)}, ""
	default:
		if !map[string]bool{
			"require-exists":          current.Exists,
			"require-absent":          !current.Exists,
			"require-equals":          current.Exists && current.Text == newValue(o.Data, 0).Text,
			"require-unchanged-since": current.Position <= o.Position,
		}[o.Kind] {
			reason = client.ReasonConditionFailed
		}
	}
	return values, reason
}

// addAmount returns boundReason if the sum is outside the bounds or the 64-bit range.
func (t *transaction) addAmount(key string, amount *big.Int, minimum, maximum *int64, boundReason client.Reason) client.Reason {
	sum := new(big.Int)
	if current := t.readRecord("", key); current.Exists {
		if _, isDecimal := sum.SetString(current.Text, 10); !isDecimal || !sum.IsInt64() {
			return client.ReasonNotAnInteger
		}
	}
	if sum.Add(sum, amount); !sum.IsInt64() || minimum != nil && sum.Int64() < *minimum || maximum != nil && sum.Int64() > *maximum {
		return boundReason
	}
	t.writeRecord(key, newValue([]byte(sum.String()), 0))
	return ""
}
