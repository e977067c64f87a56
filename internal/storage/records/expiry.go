package records

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/wire"
)

// The data of a record in NamespaceExpiring begins with its expiry, a uvarint of seconds. The newest version of a key
// decides, even if an earlier one expires later. In place of an expired version, a read may return another expired one
// or none, so callers apply IsExpired to what they read. The value log keeps every version.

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
// The horizon of a new Store is 0. The bases among snapshots also select the tombstones that scans skip; see deleted_ranges.go.
func (s *Store) SetExpiryHorizon(collection, horizonSeconds uint64, snapshots ...*wire.Snapshot) error {
	c, err := s.getCollection(collection)
	if err == nil {
		c.expiryRule.Store(&expiryRule{horizonSeconds, snapshots})
		if c.findHeldBackExpiry(c.view.Load()) != nil {
			s.maintenance.isDue.Store(true)
		}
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

// canDrop reports whether a version at position with expirySeconds is expired for every remaining read. r may be nil.
func (r *expiryRule) canDrop(position, expirySeconds uint64) bool {
	return r != nil && expirySeconds < r.horizonSeconds && !slices.ContainsFunc(r.snapshots, func(kept *wire.Snapshot) bool {
		return position <= kept.GetPosition() && expirySeconds >= kept.GetLogSeconds()
	})
}

// GetUnexpiredRecords is GetRecords in NamespaceExpiring for a caller that treats a record as absent if it is expired at
// nowSeconds. It needs no filter of a run whose records have all expired, unless it finds the key elsewhere.
func (s *Store) GetUnexpiredRecords(collection uint64, keys [][]byte, position, nowSeconds uint64) ([]Value, error) {
	r, err := s.acquireReader(collection)
	if err != nil {
		return nil, err
	}
	defer r.release()
	hasMissingHistory := r.view.history.GetGap() != nil && r.view.getBase() == nil
	if hasMissingHistory || !slices.ContainsFunc(r.view.runs, func(each *run) bool { return each.isExpiredAt(nowSeconds) }) {
		return r.readValues(NamespaceExpiring, keys, position)
	}
	r.skippedExpirySeconds = nowSeconds
	values, err := r.readValues(NamespaceExpiring, keys, position)
	// A skipped run may have a newer version, which decides.
	for index := 0; index < len(values) && err == nil; index++ {
		if values[index].Exists {
			values[index], err = s.GetRecord(collection, NamespaceExpiring, keys[index], position)
		}
	}
	return values, err
}

func (r *run) isExpiredAt(nowSeconds uint64) bool {
	return r.AllExpiredSeconds != 0 && nowSeconds >= r.AllExpiredSeconds
}

// dropIfExpired reports whether the run omits entry, and records that in the run's horizon.
// Reads then return the key's previous version, so that one must be expired too.
func (b *runBuilder) dropIfExpired(entry *kv.Entry) (isDropped bool, err error) {
	expirySeconds, found := findExpiry(entry)
	if !found || !b.expiryRule.canDrop(entry.Version, expirySeconds) {
		return false, nil
	}
	previousSeconds, err := b.collection.findPreviousExpiry(entry)
	if errors.Is(err, ErrHistoryMissing) {
		return false, nil
	}
	if expirySeconds = max(expirySeconds, previousSeconds); err != nil || !b.expiryRule.canDrop(entry.Version, expirySeconds) {
		return false, err
	}
	b.result.ExpiryHorizon = max(b.result.ExpiryHorizon, expirySeconds+1)
	return true, nil
}

// findPreviousExpiry returns the expiry of the version before entry in any part of the store, or 0 if there is none.
func (c *collection) findPreviousExpiry(entry *kv.Entry) (expirySeconds uint64, err error) {
	r, err := c.store.acquireReader(c.id)
	if err != nil {
		return 0, err
	}
	defer r.release()
	if !r.view.hasGenesis && c.hasDeletionDigests.Load() {
		return 0, ErrHistoryMissing // An export has expiring records.
	}
	lookups, err := r.findVersions(NamespaceExpiring, [][]byte{entry.Key[1:]}, entry.Version-1)
	if err != nil {
		return 0, err
	}
	expirySeconds, _ = findExpiry(&kv.Entry{Key: entry.Key, Value: lookups[0].version.reference})
	return expirySeconds, nil
}

// mayExposeReplacedVersions reports whether an earlier release has dropped expired entries from a run of manifest.
func mayExposeReplacedVersions(manifest *wire.IndexManifest) bool {
	return slices.ContainsFunc(manifest.Runs, func(r *wire.IndexRun) bool { return r.ExpiryHorizon > 0 && !r.HidesReplacedVersions })
}

// NeedsIndexRebuild reports whether opening the collection will discard its index, and so read its whole value log.
func (s *Store) NeedsIndexRebuild(collection uint64) (bool, error) {
	manifest, err := s.readIndexManifest(collection)
	return err == nil && mayExposeReplacedVersions(manifest), err
}

// The lengths of keys in NamespaceExpiring by which PruneExpiring recognizes the records that may hold users' values.
const (
	OutcomeKeyBytes = 20
	StagedKeyBytes  = 36
)

// StatusKeptWhole is the bit of wire.Outcome.StatusBits which says that the result has no data that a purge may erase.
const StatusKeptWhole = 1

// IsKeptWhole reports whether a base keeps an outcome record or a fence with its result.
func IsKeptWhole(record *wire.Outcome) bool {
	return record.IsFence || record.StatusBits&StatusKeptWhole != 0
}

// PruneExpiring returns what a base keeps of an expiring record: an outcome without an erasable result, and no staged values.
// The result may alias data, and pruning it again does not change it.
func PruneExpiring(key, data []byte) (pruned []byte, isKept bool) {
	var outcome wire.Outcome
	expirySeconds, encoded := CutExpiry(data)
	if len(key) != OutcomeKeyBytes || outcome.UnmarshalVTUnsafe(encoded) != nil || IsKeptWhole(&outcome) {
		return data, len(key) != StagedKeyBytes
	}
	return EncodeReducedOutcome(expirySeconds, &outcome), true
}

// EncodeReducedOutcome returns the data of an outcome record with only what decides whether a later transaction executes, and its status.
func EncodeReducedOutcome(expirySeconds uint64, outcome *wire.Outcome) []byte {
	return wire.AppendEncoded(AppendExpiry(nil, expirySeconds), &wire.Outcome{
		TransactionDigest: outcome.TransactionDigest, UnboundDigest: outcome.UnboundDigest,
		Position: outcome.Position, IsFence: outcome.IsFence, ClaimedShards: outcome.ClaimedShards, StatusBits: outcome.StatusBits,
	})
}
