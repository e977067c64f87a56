package orderer

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/wire"
)

// rewinder collects the writes of one wire.CollectionPlan.
type rewinder struct {
	*logStore
	batch kv.Batch
}

// CheckRestorePlan returns an error unless the store of a stopped orderer is what plan relies on.
func CheckRestorePlan(store kv.Store, directory *ledger.Directory, self ledger.NodeID, plan *wire.CollectionPlan) error {
	if plan.MinHeight == 0 && plan.MaxStoredHeight == nil {
		return nil
	}
	collection := directory.FindCollection(ledger.CollectionID(plan.Collection))
	report, err := ReportCollection(store, directory, self, collection)
	if err != nil {
		return err
	}
	switch height := min(report.Height, findMaxKeptHeight(collection, report.Position)); {
	case height < plan.MinHeight:
		return fmt.Errorf("the store ends at block %d, expected at least %d", height, plan.MinHeight)
	case plan.MaxStoredHeight != nil && (report.StoredHeight > *plan.MaxStoredHeight || !report.HasVotes):
		return errors.New("the orderer has run or lost its votes since \"cordon node report\"")
	}
	return nil
}

// ApplyRestorePlan atomically gives a stopped orderer the checkpoint and the restart of plan. It may be repeated until the orderer runs.
func ApplyRestorePlan(store kv.Store, directory *ledger.Directory, self ledger.NodeID, plan *wire.CollectionPlan) error {
	collection := directory.FindCollection(ledger.CollectionID(plan.Collection))
	r := &rewinder{logStore: newFlushedStore(store, directory.Parameters, collection)}
	r.batch.Delete(r.buildKey(keyCheckpointVote), 0)
	if plan.Checkpoint != nil {
		r.batch.Set(r.buildKey(keyCheckpoint), 0, wire.Encode(plan.Checkpoint))
	} else {
		r.batch.Delete(r.buildKey(keyCheckpoint), 0)
	}
	var err error
	if plan.Restart != nil {
		err = r.restartLog(self, plan.Restart)
	} else {
		err = r.deleteAbandonedBlocks()
	}
	if err != nil {
		return err
	}
	return errors.Join(store.Apply(&r.batch), store.Sync())
}

// findMaxKeptHeight returns the last height that no restart has abandoned in a log which ends at position, or math.MaxUint64.
func findMaxKeptHeight(collection *ledger.Collection, position uint64) uint64 {
	if restart := collection.Restarts.FindFirstAfter(position); restart != nil {
		return restart.Height
	}
	return math.MaxUint64
}

// readHeightLimits returns the store's committed height, and findMaxKeptHeight for that block.
func (r *rewinder) readHeightLimits() (committedHeight, maxKeptHeight uint64, err error) {
	if committedHeight, err = r.readLastHeight(keyCommit); err != nil || len(r.collection.Restarts) == 0 {
		return committedHeight, math.MaxUint64, err
	}
	tip, err := recordReader{r.source, r.parameters, r.collection.CopyWithoutRestarts()}.readHeader(committedHeight)
	if err != nil {
		return 0, 0, err
	}
	return committedHeight, findMaxKeptHeight(r.collection, tip.GetLastPosition()), nil
}

// deleteAbandonedBlocks covers the restart of an earlier plan, which this one has replaced before the orderer ran.
// The orderer then fetches that restart like an ordinary block. Others may have voted since, so it gets no new voting record.
func (r *rewinder) deleteAbandonedBlocks() error {
	committedHeight, maxKeptHeight, err := r.readHeightLimits()
	if err != nil || maxKeptHeight == math.MaxUint64 {
		return err
	}
	hasAbandonedBlock := false
	err = r.scanRecords(keyBlock, binary.BigEndian.AppendUint64(nil, maxKeptHeight+1), func(kv.Entry) (bool, error) {
		hasAbandonedBlock = true
		return false, nil
	})
	if err != nil || !hasAbandonedBlock {
		return err
	}
	kept, err := r.readHeader(min(committedHeight, maxKeptHeight))
	if err != nil {
		return err
	}
	return r.deleteBlocksAfter(kept)
}

// restartLog deletes the abandoned blocks. An orderer of the seat that has the restart's parent also commits the
// restart. Any other orderer fetches it like an ordinary block.
func (r *rewinder) restartLog(self ledger.NodeID, block *wire.Block) error {
	header, err := r.parameters.ParseHeader(r.collection, block.Header)
	if err != nil || !header.IsRestart() || !header.EndsEpoch() {
		return errors.Join(errors.New("the plan's block is no restart of this log"), err)
	}
	committedHeight, maxKeptHeight, err := r.readHeightLimits()
	if err != nil {
		return err
	}
	kept, err := r.readHeader(min(committedHeight, maxKeptHeight, header.Height-1))
	if err != nil {
		return err
	}
	if err := r.deleteBlocksAfter(kept); err != nil {
		return err
	}
	// Nobody has voted in the epoch after the restart, and the orderer's configuration keeps it from voting in earlier ones.
	r.batch.Set(r.buildKey(keyVotingRecord), 0, wire.Encode(&wire.VotingRecord{Term: consensus.FirstTerm}))
	if kept.Height+1 < header.Height {
		return nil
	}
	seatShard := header.Change.Seat.GetShard()
	if header.Change.Seat == nil {
		seatShard, err = r.findSeatShard(kept, self.Cluster().Company)
	}
	if err != nil || int(seatShard) != self.Cluster().Shard {
		return err
	}
	r.batch.Set(r.buildBlockKey(header), versionBlockContent, wire.Encode(&wire.StoredBlock{Header: header.Encoded}))
	r.batch.Set(r.buildBlockKey(header), versionBlockCertificate, wire.Encode(block.Certificate))
	r.batch.Set(r.buildKey(keyEpochEnd), uint64(consensus.GetEpoch(header.Term)), wire.Encode(&wire.Blocks{Blocks: []*wire.Block{block}}))
	r.batch.Set(r.buildKey(keyCommit), header.Height, header.Encoded)
	return r.parameters.CheckExtends(header, kept)
}

func (r *rewinder) deleteBlocksAfter(kept *ledger.Header) (err error) {
	r.batch.DeleteRange(binary.BigEndian.AppendUint64(r.buildKey(keyBlock), kept.Height+1), kv.GetPrefixEnd(r.buildKey(keyBlock)))
	r.batch.DeleteRange(r.buildKey(keyUnordered), kv.GetPrefixEnd(r.buildKey(keyUnordered)))
	for _, kind := range [...]byte{keyCommit, keyAttestations, keyDigests, keyDamagedBlock, keyCheckpointHistory, keyReplayHeight} {
		err = errors.Join(err, r.deleteVersionsFrom(kind, kept.Height+1))
	}
	return errors.Join(err, r.deleteVersionsFrom(keyEpochEnd, uint64(consensus.GetNextEpoch(kept))))
}

func (r *rewinder) deleteVersionsFrom(kind byte, firstVersion uint64) error {
	return r.scanRecords(kind, nil, func(entry kv.Entry) (bool, error) {
		if entry.Version >= firstVersion {
			r.batch.Delete(entry.Key, entry.Version)
		}
		return entry.Version >= firstVersion, nil
	})
}
