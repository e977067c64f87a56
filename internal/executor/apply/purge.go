package apply

import (
	"slices"

	"pinegate.example/cordon/internal/executor/plan"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/records"
)

// lastPurgeKey names an empty system record, whose position is that of the shard's last purge.
// Followed by the hash of a key, it names that of the key's last purge.
const lastPurgeKey = "p"

func buildPurgeKey(key []byte) []byte {
	hash := ledger.ComputeHash("purged key", key)
	return append([]byte(lastPurgeKey), hash[:]...)
}

// LoadLastPurge returns the position of the shard's last purge through position, or zero.
func (l Loader) LoadLastPurge(position uint64) (uint64, error) {
	marker, err := l.loadSystemRecord([]byte(lastPurgeKey), position)
	return marker.Position, err
}

// LoadPurge returns the position of the last purge of key through position, or zero.
func (l Loader) LoadPurge(key []byte, position uint64) (uint64, error) {
	marker, err := l.loadSystemRecord(buildPurgeKey(key), position)
	return marker.Position, err
}

// canPurge reports whether the members let the company of t purge. Without a retention period, nothing would be erased.
func (r *Run) canPurge(t *plan.Transaction) bool {
	retention := r.Block.Header.VersionRetention
	return retention.GetSeconds() > 0 && slices.Contains(retention.PurgingCompanies, t.Opened.Submission.Envelope.Company)
}

// markPurgedKeys records the purges of the applied transaction t on this shard.
func (r *Run) markPurgedKeys(s *sectionRun, t *plan.Transaction) {
	hasOwnKey := false
	for index, slot := range t.Slots {
		if key := &s.Keys[slot]; t.Body.Keys[index].IsPurged && int(key.Shard) == r.Block.Shard {
			r.addWrite(records.NamespaceSystem, buildPurgeKey(key.Name), t.Position, nil)
			hasOwnKey = true
		}
	}
	if hasOwnKey {
		r.addWrite(records.NamespaceSystem, []byte(lastPurgeKey), t.Position, nil)
	}
}

// VisitPurgePositions calls visit with the position of the last purge of each key that the shard has purged through position.
func (l Loader) VisitPurgePositions(position uint64, visit func(purgePosition uint64)) error {
	prefix := []byte(lastPurgeKey)
	return l.Store.ScanRecords(uint64(l.Collection), records.NamespaceSystem, prefix, kv.GetPrefixEnd(prefix), position, func(key []byte, marker records.Value) bool {
		if len(key) == len(prefix)+len(ledger.Hash{}) {
			visit(marker.Position)
		}
		return true
	})
}
