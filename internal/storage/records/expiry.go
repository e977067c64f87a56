package records

import (
	"encoding/binary"
	"errors"
	"fmt"

	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/wire"
)

// The data of a record in NamespaceExpiring begins with its expiry, a uvarint of seconds. A later version of a key must
// not expire before an earlier one. Reads return a version regardless of its expiry until a merge has dropped it from the
// index, so callers apply IsExpired to what they read. The value log keeps every version.

// ErrBeforeExpiryHorizon is returned by CheckExpiryHorizon.
var ErrBeforeExpiryHorizon = errors.New("the index no longer has every record that was unexpired at that time")

// AppendExpiry appends the first part of the data of an expiring record.
func AppendExpiry(data []byte, expirySeconds uint64) []byte {
	return binary.AppendUvarint(data, expirySeconds)
}

// CutExpiry splits the data of an expiring record. Data without a valid expiry has the expiry 0.
func CutExpiry(data []byte) (expirySeconds uint64, rest []byte) {
	expirySeconds, length := binary.Uvarint(data)
	return expirySeconds, data[max(length, 0):]
}

// IsExpired reports whether nowSeconds exceeds the expiry in the data of an expiring record.
func IsExpired(data []byte, nowSeconds uint64) bool {
	expirySeconds, _ := CutExpiry(data)
	return nowSeconds > expirySeconds
}

// findExpiry returns the expiry of an index entry without reading the value log.
func findExpiry(entry *kv.Entry) (expirySeconds uint64, found bool) {
	if len(entry.Key) == 0 || Namespace(entry.Key[0]) != NamespaceExpiring || len(entry.Value) < 2 {
		return 0, false
	}
	data := entry.Value[1:]
	if entry.Value[0] == tagPointer {
		_, data, _ = cutLogPointer(data) // A read of the entry reports a malformed pointer.
	}
	expirySeconds, length := binary.Uvarint(data)
	return expirySeconds, length > 0
}

// expiryRule decides which expired records a merge drops.
type expiryRule struct {
	horizonSeconds uint64
	snapshots      []*wire.Snapshot
}

// SetExpiryHorizon lets later merges drop the records that are expired at horizonSeconds, except those of snapshots,
// whose elements may be nil. The caller must not otherwise read at an earlier time afterwards, not even after a crash.
// The horizon of a new Store is 0.
func (s *Store) SetExpiryHorizon(collection, horizonSeconds uint64, snapshots ...*wire.Snapshot) error {
	c, err := s.getCollection(collection)
	if err == nil {
		c.expiryRule.Store(&expiryRule{horizonSeconds, snapshots})
	}
	return err
}

// CheckExpiryHorizon returns nil only if no earlier read can have missed a record that is unexpired at nowSeconds.
func (s *Store) CheckExpiryHorizon(collection, nowSeconds uint64) error {
	c, err := s.getCollection(collection)
	if err != nil {
		return err
	}
	for _, run := range c.view.Load().runs {
		if nowSeconds < run.ExpiryHorizon {
			return fmt.Errorf("%w: time %d s, horizon %d s", ErrBeforeExpiryHorizon, nowSeconds, run.ExpiryHorizon)
		}
	}
	return nil
}

// dropIfExpired reports whether the run omits entry, and records that in the run's horizon.
func (b *runBuilder) dropIfExpired(entry *kv.Entry) (isDropped bool) {
	expirySeconds, found := findExpiry(entry)
	if !found || b.expiryRule == nil || expirySeconds >= b.expiryRule.horizonSeconds {
		return false
	}
	for _, kept := range b.expiryRule.snapshots {
		if entry.Version <= kept.GetPosition() && expirySeconds >= kept.GetLogSeconds() {
			return false
		}
	}
	b.result.ExpiryHorizon = max(b.result.ExpiryHorizon, expirySeconds+1)
	return true
}

// The lengths of keys in NamespaceExpiring by which PruneExpiring recognizes the records that may hold users' values.
const (
	OutcomeKeyBytes = 20
	StagedKeyBytes  = 36
)

// PruneExpiring returns what a base keeps of an expiring record: an outcome without its result, and no staged values.
// The result may alias data, and pruning it again does not change it.
func PruneExpiring(key, data []byte) (pruned []byte, isKept bool) {
	var outcome wire.Outcome
	expirySeconds, encoded := CutExpiry(data)
	if len(key) != OutcomeKeyBytes || outcome.UnmarshalVTUnsafe(encoded) != nil || outcome.IsFence {
		return data, len(key) != StagedKeyBytes
	}
	return EncodeReducedOutcome(expirySeconds, &outcome), true
}

// EncodeReducedOutcome returns the data of an outcome record with only what decides whether a later transaction executes.
func EncodeReducedOutcome(expirySeconds uint64, outcome *wire.Outcome) []byte {
	return wire.AppendEncoded(AppendExpiry(nil, expirySeconds), &wire.Outcome{
		TransactionDigest: outcome.TransactionDigest, UnboundDigest: outcome.UnboundDigest,
		Position: outcome.Position, IsFence: outcome.IsFence, ClaimedShards: outcome.ClaimedShards,
	})
}
