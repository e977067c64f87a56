package records

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"

	"pinegate.example/cordon/internal/storage/kv"
)

// A member that is added to a running collection starts from an export: a genesis whose records have the positions
// of their last writes. An export has no earlier version, and a deleted key only as a digest.

// deletionTag starts the key, in NamespaceSystem, of the empty record whose position is that of a user record's deletion.
const deletionTag = 'D'

func buildDeletionKey(key []byte) []byte {
	digest := sha256.Sum256(key)
	return append([]byte{deletionTag}, digest[:]...)
}

// IsDeletionDigest reports whether record, of an export, stands for a deleted user record.
func IsDeletionDigest(record GenesisRecord) bool {
	return record.Namespace == NamespaceSystem && len(record.Key) == 1+sha256.Size && record.Key[0] == deletionTag
}

// UseDeletionDigests must precede the reads of a collection whose genesis is an export.
func (s *Store) UseDeletionDigests(collection uint64) error {
	c, err := s.getCollection(collection)
	if err == nil {
		c.hasDeletionDigests.Store(true)
	}
	return err
}

// findEarlierDeletions gives each of lookups that has found no version the tombstone that the export has for its key.
func (r *reader) findEarlierDeletions(lookups []*lookup) error {
	for _, l := range lookups {
		if l.version.isFound() {
			continue
		}
		deletion, err := r.collection.store.GetRecord(r.collection.id, NamespaceSystem, buildDeletionKey(l.key[1:]), kv.LatestVersion)
		if err != nil {
			return err
		}
		if deletion.Exists {
			l.version = indexedVersion{deletion.Position, []byte{tagTombstone}}
		}
	}
	return nil
}

// findGenesisPosition returns the position of the current key's version in the genesis, or zero. The collection has a gap.
func (v *VersionIterator) findGenesisPosition() uint64 {
	if !v.log.collection.hasDeletionDigests.Load() {
		return 0
	}
	iterator := v.gap.view.genesis.NewIterator()
	entry := iterator.Seek(v.entry.Key, v.entry.Version-1)
	if v.err = cmp.Or(v.err, iterator.GetError()); entry == nil || !bytes.Equal(entry.Key, v.entry.Key) || entry.Version >= v.entry.Version {
		return 0
	}
	return entry.Version
}

// ExportRecords visits the export of the state at position, in no particular order. A record is valid only during visit.
// Each version of CumulativeKey becomes a record whose key ends with its big-endian position.
func (s *Store) ExportRecords(collection, position uint64, visit func(GenesisRecord) error) error {
	c, err := s.getCollection(collection)
	if err != nil {
		return err
	}
	// These keys were deleted before this store's own genesis, and written again since.
	replacedDeletions := map[string]bool{}
	for _, namespace := range []Namespace{NamespaceUser, NamespaceSystem, NamespaceExpiring} {
		err := s.visitNewestVersions(collection, namespace, position, func(record GenesisRecord, exists bool) error {
			if namespace == NamespaceUser && c.hasDeletionDigests.Load() {
				key := buildDeletionKey(record.Key)
				if deletion, err := s.GetRecord(collection, NamespaceSystem, key, position); err != nil {
					return err
				} else if deletion.Exists {
					replacedDeletions[string(key)] = true
				}
			}
			switch {
			case namespace == NamespaceUser && !exists:
				record.Namespace, record.Key = NamespaceSystem, buildDeletionKey(record.Key)
			case !exists, namespace == NamespaceSystem && replacedDeletions[string(record.Key)]:
				return nil
			case namespace == NamespaceSystem && string(record.Key) == CumulativeKey:
				record.Key = binary.BigEndian.AppendUint64([]byte(CumulativeKey), record.Position)
			}
			return visit(record)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// visitNewestVersions visits the version of each key at position, tombstones included, and every such version of CumulativeKey.
func (s *Store) visitNewestVersions(collection uint64, namespace Namespace, position uint64, visit func(record GenesisRecord, exists bool) error) error {
	var visitErr error
	err := s.IterateVersions(collection, namespace, nil, nil, func(v *VersionIterator) {
		for isValid := v.Seek(nil, position); isValid && visitErr == nil; {
			key, versionPosition := v.GetKey()
			if versionPosition > position {
				isValid = v.Seek(key, position)
				continue
			}
			if v.isReplacedInGap(position) {
				isValid = v.NextKey()
				continue
			}
			data, exists := v.GetValue()
			visitErr = visit(GenesisRecord{namespace, key, data, versionPosition}, exists)
			if namespace == NamespaceSystem && string(key) == CumulativeKey {
				isValid = v.Next()
			} else {
				isValid = v.NextKey()
			}
		}
	})
	return cmp.Or(err, visitErr)
}
