package orderer

import (
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/wire"
)

// SalvageVotes returns the writes that give an empty store the complete voting records that damaged can still read.
// The orderer then recovers as after a lost disk, since its votes promised blocks that it no longer holds.
// The records let it witness its peers' recovery if more than f orderers are recovering.
func SalvageVotes(damaged kv.Store, directory *ledger.Directory) *kv.Batch {
	batch := &kv.Batch{}
	for _, collection := range directory.Collections {
		key, record := buildKey(keyVotingRecord, collection.ID), &wire.VotingRecord{}
		entry, found, err := damaged.Get(key, 0)
		if err == nil && found && record.UnmarshalVT(entry.Value) == nil && isRecordComplete(record) {
			record.Recovering, record.Salvaged = true, true
			batch.Set(key, 0, wire.Encode(record))
		}
	}
	return batch
}

func isRecordComplete(record *wire.VotingRecord) bool {
	return (!record.Recovering || record.Salvaged) && !record.Copied && record.Term >= record.RejoinTerm
}

// hasVotes reports whether the store has a voting record that did not come from SalvageVotes.
func (r recordReader) hasVotes() (bool, error) {
	record := &wire.VotingRecord{}
	found, err := r.readOptional(keyVotingRecord, record)
	return found && !record.Salvaged, err
}
