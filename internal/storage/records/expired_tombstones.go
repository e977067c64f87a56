package records

import (
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/snapshot"
	"pinegate.example/cordon/internal/wire"
)

// A base with a snapshot.TombstoneExpiry omits most deleted user records. Until prune.go has rewritten the index, that may
// still have earlier versions of those, also without their tombstones. A read sees each as a tombstone at position 0.

var omittedReference = []byte{tagTombstone}

func getTombstoneExpiry(described *wire.Snapshot) snapshot.TombstoneExpiry {
	return described.GetBase().GetTombstoneExpiry()
}

// isOmittedByBase takes a version of the qualified key that the index has, and that the installed base lacks.
func (v *view) isOmittedByBase(key []byte, position uint64) bool {
	return Namespace(key[0]) == NamespaceUser && getTombstoneExpiry(v.getBase()).IsExpired(position)
}

// hideOmittedVersion returns entry, which may be nil, or the tombstone that stands for it.
func (g *gapIterators) hideOmittedVersion(entry *kv.Entry) *kv.Entry {
	if entry == nil || entry == &g.merged.entry || !g.view.isOmittedByBase(entry.Key, entry.Version) {
		return entry
	}
	g.omitted = kv.Entry{Key: entry.Key, Value: omittedReference}
	return &g.omitted
}

// CheckTombstoneExpiry returns ErrHistoryMissing if the open collection's base omits tombstones that have not expired by expiry.
// It must follow the reads that rely on those, since an installation can overlap them.
func (s *Store) CheckTombstoneExpiry(collection uint64, expiry snapshot.TombstoneExpiry) error {
	if getTombstoneExpiry(s.GetBase(collection)).GetPosition() > expiry.GetPosition() {
		return ErrHistoryMissing
	}
	return nil
}

// IsDeleted reports whether the current version is a tombstone, without a read of its data.
func (v *VersionIterator) IsDeleted() bool {
	return len(v.entry.Value) == 1 && v.entry.Value[0] == tagTombstone
}
