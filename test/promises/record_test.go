package promises

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"time"

	"pinegate.example/cordon/client"
)

// Limits from docs/transactions.md.
const (
	maxKeyCount      = 256
	maxValueBytes    = 256 << 10
	maxReturnedBytes = 2 << 20
)

// layout is the part of the consortium file that the checker needs.
type layout struct {
	ShardCount int
	// Members holds the companies of each collection.
	Members map[string][]string
	// Purgers holds the companies that may purge in each collection.
	Purgers map[string][]string
}

func (l layout) listDependencies(collection string) (dependencies []string) {
	own := l.Members[collection]
	for name, members := range l.Members {
		if len(members) > len(own) && !slices.ContainsFunc(own, func(member string) bool { return !slices.Contains(members, member) }) {
			dependencies = append(dependencies, name)
		}
	}
	slices.Sort(dependencies)
	return dependencies
}

// credential is one signing identity and what it may do.
type credential struct {
	// Name is unique within Company. That of a user is PROFILE:USER.
	Name, Company         string
	Roles                 []string
	IsReadOnly, IsExpired bool
	// Collection is empty for an unscoped credential.
	Collection           string
	ReadableDependencies []string
	// Prefixes is nil, or holds the readable prefixes of every collection, and whether each is writable.
	Prefixes map[string]bool
	// Revocation is nil unless the credential was revoked. Only the checker reads it.
	Revocation *revocation
}

// revocation was submitted from Start to End, and took effect after Positions, by collection.
type revocation struct {
	Start, End time.Duration
	Positions  map[string]uint64
}

func (c *credential) mayBeRevokedAt(at time.Duration) bool {
	return c.Revocation != nil && at > c.Revocation.Start
}

func (c *credential) isRevokedAt(at time.Duration) bool {
	return c.Revocation != nil && at > c.Revocation.End
}

// canRead reports whether the scope covers dependency, or the own collection if that is "".
func (c *credential) canRead(dependency string) bool {
	return c.Collection == "" || dependency == "" || slices.Contains(c.ReadableDependencies, dependency)
}

func (c *credential) coversKeys(isWrite bool, keys ...string) bool {
	return c.Prefixes == nil || !slices.ContainsFunc(keys, func(key string) bool {
		for prefix, isWritable := range c.Prefixes {
			if strings.HasPrefix(key, prefix) && (isWritable || !isWrite) {
				return false
			}
		}
		return true
	})
}

func (c *credential) getAuthor() client.Author {
	return client.Author{Company: c.Company, Client: c.Name, Roles: strings.Join(c.Roles, ",")}
}

// value is a record. Text is a digest if the record is longer than any integer.
type value struct {
	Exists   bool
	Text     string
	Size     int
	Position uint64
	IsPurged bool `json:",omitempty"`
}

func newValue(data []byte, position uint64) value {
	text := string(data)
	if len(data) > 32 {
		text = fmt.Sprintf("sha256:%x", sha256.Sum256(data))
	}
	return value{Exists: true, Text: text, Size: len(data), Position: position}
}

// operation has the fields of "cordon tx". Kind is its name there.
// A "call" passes its fields to contractSource, and "approve" has the generation in Amount.
type operation struct {
	Kind, Key, From  string
	Function         string
	To               []string
	Data             []byte `json:"-"`
	Amount           int64
	Minimum, Maximum *int64
	Position         uint64
}

func (o operation) listWrittenKeys() []string {
	switch {
	case o.Kind == "get" || strings.HasPrefix(o.Kind, "require-"):
		return nil
	case o.Kind == "copy" || o.Kind == "call":
		return o.To
	}
	return append([]string{o.Key}, o.To...)
}

// request is one transaction. All of its calls, retries included, point to it.
type request struct {
	Credential                 *credential
	Collection, IdempotencyKey string
	Operations                 []operation
	// Minimums holds what was passed to ObservePosition before the first call.
	Minimums map[string]uint64
	// HasGeneratedKey is set if the first call leaves the key to the SDK. That key then replaces IdempotencyKey.
	HasGeneratedKey bool
}

func (r *request) getOutcomeKey() outcomeKey {
	return outcomeKey{r.Credential.getAuthor(), r.IdempotencyKey}
}

func (r *request) listWrittenKeys() (keys []string) {
	for _, o := range r.Operations {
		keys = append(keys, o.listWrittenKeys()...)
	}
	return keys
}

func (r *request) isReadOnly() bool { return len(r.listWrittenKeys()) == 0 }

func (r *request) hasOperation(kind string) bool {
	return slices.ContainsFunc(r.Operations, func(o operation) bool { return o.Kind == kind })
}

// isSendable reports whether the SDK may send r.
func (r *request) isSendable(l layout) bool {
	if r.writesAfterPurge() {
		return false
	}
	return (r.Credential.Collection == "" || r.Credential.Collection == r.Collection) && !slices.ContainsFunc(r.Operations, func(o operation) bool {
		return len(o.Data) > maxValueBytes || o.From != "" && !slices.Contains(l.listDependencies(r.Collection), o.From)
	})
}

// isAuthorized reports whether the executors may execute a sendable r.
func (r *request) isAuthorized() bool {
	c := r.Credential
	if r.hasOperation("purge") && !c.canPurge() {
		return false
	}
	return !c.IsExpired && (!c.IsReadOnly || r.isReadOnly()) && !slices.ContainsFunc(r.Operations, func(o operation) bool {
		return !c.canRead(o.From) || !c.coversKeys(false, o.Key) || !c.coversKeys(true, o.listWrittenKeys()...)
	})
}

// result is what a transaction did.
type result struct {
	Status         client.Status
	Reason         client.Reason
	OperationIndex int
	Values         []value
	// Message is the text of a contract's refuse or fail. Events is the result of formatEvents.
	Message, Events string
}

func formatEvents(events ...client.Event) (text string) {
	for _, event := range events {
		text += fmt.Sprintf("%s.%s%s\n", event.Contract, event.Name, event.Data)
	}
	return text
}

func (r result) isEqual(other result) bool {
	return r.Status == other.Status && r.Reason == other.Reason && r.OperationIndex == other.OperationIndex && slices.Equal(r.Values, other.Values) &&
		r.Message == other.Message && r.Events == other.Events
}

// call is one Submit or Resolve, and its outcome.
type call struct {
	// IsAwaitingMembers is true for an approval after which approvals are pending.
	IsAwaitingMembers bool `json:",omitempty"`
	Request           *request
	// ClientIndex identifies the SDK Client or the gateway; one credential may have several.
	ClientIndex int
	// Start precedes the call and End follows it, on one monotonic clock.
	Start, End time.Duration
	result
	Position     uint64
	Dependencies map[string]uint64
	// ProofError is set if the receipt's proof did not verify or showed something else.
	ProofError string
	// ClientKey is the key that the receipt's proof names, if that was verified.
	ClientKey []byte `json:",omitempty"`
	// ProblemCode is the code in a gateway's error response.
	ProblemCode string `json:",omitempty"`
	// UndocumentedAnswer is set if a gateway's HTTP status does not stand for the outcome in its body.
	UndocumentedAnswer string `json:",omitempty"`
}

func (c *call) hasReceipt() bool {
	return c.Status == client.StatusApplied || c.Status == client.StatusRefused
}

// isRecorded reports whether a receipt is the one that every retry must return.
func (c *call) isRecorded() bool {
	return !c.Request.isReadOnly() && c.Reason != client.ReasonIdempotencyKeyReused
}

func (c *call) String() string {
	return fmt.Sprintf("%s of %s (%s to %s, %s %s, %s:%d%v)", c.Request.IdempotencyKey, c.Request.Credential.getAuthor(), c.Start, c.End,
		c.Status, c.Reason, c.Request.Collection, c.Position, c.Dependencies)
}

// The kinds of query.
const (
	queryGet     = "get"
	queryScan    = "scan"
	queryHistory = "history"
	queryFeed    = "feed"
	queryOutcome = "outcome"
	// queryMirror is the history, transactions and events in a mirror's tables. Its records are a queryScan.
	queryMirror = "mirror"
)

// record is a key and its value.
type record struct {
	Key string
	value
}

// item is one element of an answer: a record, a version, a change or an execution. It has no field that those lack.
type item struct {
	Position     uint64
	Dependencies map[string]uint64
	Author       client.Author
	Time         time.Time
	Writes       []record
	result
}

// query is one query with all of its pages, or one connection to a feed.
type query struct {
	Credential            *credential
	ClientIndex           int
	Kind, Collection, Via string
	// Key is a prefix for a scan or a feed, and an idempotency key for an outcome. Keys is for a get.
	Key   string
	Keys  []string
	At    *uint64
	After uint64
	// StartKey, EndKey and IsReversed are for a scan.
	StartKey, EndKey string
	IsReversed       bool
	// IsStream is true for an iterator, JSON lines or server-sent events, and false for pages.
	IsStream   bool
	Start, End time.Duration

	// Positions holds the position of each page. A feed has only that through which it was read.
	Positions []uint64
	Items     []item
	// Failure is empty if the answer is complete.
	Failure string
	// EarliestPosition is the one that the SDK's history_pruned names, or zero.
	EarliestPosition uint64
}

// The failures of a query that are no violation by themselves.
const (
	failureUnauthorized = "unauthorized"
	failureUnavailable  = "unavailable"
	failurePruned       = "pruned"
)

func (q *query) isAuthorized() bool {
	c := q.Credential
	if !c.coversKeys(false, q.Keys...) || q.Kind != queryGet && q.Kind != queryOutcome && !c.coversKeys(false, q.Key) {
		return false
	}
	if q.Via == "" {
		return !c.IsExpired && (c.Collection == "" || c.Collection == q.Collection)
	}
	return !c.IsExpired && (c.Collection == "" || c.Collection == q.Via) && c.canRead(q.Collection)
}

func (q *query) String() string {
	return fmt.Sprintf("%s %q (from %q, below %q, reversed %t) of %s via %q after %d, by %s at client %d (%s to %s, stream %t, positions %v, failure %q)",
		q.Kind, q.Key, q.StartKey, q.EndKey, q.IsReversed, q.Collection, q.Via, q.After, q.Credential.getAuthor(), q.ClientIndex, q.Start, q.End, q.IsStream, q.Positions, q.Failure)
}

// history is everything that the clients sent and received.
type history struct {
	Calls   []*call
	Queries []*query
	// CrossSections holds, by collection, the cross-shard sections of its blocks in order.
	CrossSections map[string][]positionRange
	// MemberChanges is in the order of time. layout.Members has each company that was a member at any time.
	MemberChanges []memberChange
	// Retentions holds the retention of versions of each collection that has one.
	Retentions map[string]time.Duration
}

// positionRange includes first, and excludes end.
type positionRange struct{ First, End uint64 }
