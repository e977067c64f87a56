package orderer

import (
	"errors"
	"fmt"
	"slices"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/orderer/checkpoint"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/stream"
	"pinegate.example/cordon/internal/wire"
)

// firewall pushes batches and delivered blocks to row 0, within the window past the stable checkpoint.
type firewall struct {
	log     *collectionLog
	senders *stream.BlockSenders
	window  *checkpoint.Window
	// stored reads the blocks that have left the cache. It has no rate limit, since the executors wait for them.
	stored *readAhead
}

// newDeferrer returns the Env of the streams of all collections to row 0.
func (o *Orderer) newDeferrer() *stream.Deferrer {
	deferrer := stream.NewDeferrer(stream.AnnounceReleaseKey(o.env, o.getReleaseKey), o.directory.ListInnerNeighbors(o.self))
	deferrer.IsPrimarySender = stream.NewPrimarySenderCheck(o.directory.Parameters, o.self, func(peer ledger.NodeID) bool {
		return !o.env.IsLinkDown(peer) && !o.prober.Table.IsSlow(peer)
	})
	return deferrer
}

func newFirewall(log *collectionLog) *firewall {
	f := &firewall{log: log, window: checkpoint.NewWindow(log.directory.Parameters, logAdapter{log})}
	f.stored = newReadAhead(log.history, log.self.Cluster().Shard, f.extendWindow)
	f.senders = stream.NewBlockSenders(log.deferrer, log.directory.Parameters, log.collection.ID, log.streamQuotas, f.loadBlock)
	return f
}

// handleBatch streams a batch that is not committed yet into the firewall, if this cluster will execute it.
// A small batch of another company travels with its delivery.
func (f *firewall) handleBatch(batch *ledger.Batch) {
	isExecuted := batch.Section == f.log.self.Cluster().Shard || batch.Section == f.log.directory.ShardCount
	if isExecuted && (f.log.isOwnBatch(batch) || len(batch.Encoded) > stream.MaxUnawaitedBytes) {
		f.senders.StreamBatch(stream.NewBatch(batch))
	}
}

func (f *firewall) loadBlock(height uint64) *stream.Block {
	block := f.log.history.findCached(height)
	if block == nil {
		block = f.stored.loadBlock(height)
	}
	if block = f.log.history.renewBlock(block); block == nil {
		return nil
	}
	delivery := f.log.history.selectDelivery(block, f.log.self.Cluster().Shard)
	loaded := stream.NewBlock(delivery)
	// Flow control reads the times of checkpoints, and a large block would delay the one whose write it shares.
	if !f.log.directory.IsCheckpoint(block.Header) && loaded.CountBatchBytes() <= stream.MaxUnawaitedBytes {
		loaded.Urgency = f.findUrgency(delivery)
	}
	return loaded
}

// isOwnBatch reports whether an orderer of this company is the origin of batch.
func (l *collectionLog) isOwnBatch(batch *ledger.Batch) bool {
	return batch.Origin.Cluster().Company == l.self.Cluster().Company
}

func (f *firewall) findUrgency(delivery *ledger.Delivery) stream.Urgency {
	if slices.ContainsFunc(delivery.ShardBatches, f.log.isOwnBatch) || slices.ContainsFunc(delivery.CrossBatches, f.log.isOwnBatch) {
		return stream.Awaited
	}
	for shard, section := range delivery.Header.Sections[:f.log.directory.ShardCount] {
		if shard != f.log.self.Cluster().Shard && section.TransactionCount > 0 {
			return stream.AwaitedElsewhere
		}
	}
	return stream.Unawaited
}

func (f *firewall) setCheckpoint(stable ledger.Checkpoint) {
	f.senders.SetCheckpoint(stable)
	f.extendWindow()
}

func (f *firewall) extendWindow() {
	f.log.releases.NoteDelivered()
	f.senders.SetRange(f.window.Extend(f.log.checkpoints.GetStable(), f.log.env.Now()))
}

func (f *firewall) handleAck(from ledger.NodeID, ack *wire.Ack) error {
	f.senders.HandleAck(from, ack)
	return f.log.checkpoints.AdoptCheckpoint(ack.Checkpoint)
}

func (l *collectionLog) loadCheckpoints() error {
	stored := &wire.StableCheckpoint{}
	found, err := l.store.readOptional(keyCheckpoint, stored)
	if err != nil {
		return err
	}
	if !found {
		stored = nil
	}
	discarded, _, err := l.store.records.Get(l.store.buildKey(keyReplayHeight), kv.LatestVersion)
	if err != nil {
		return err
	}
	config := checkpoint.Config{
		Self: l.self, Directory: l.directory, Collection: l.collection.ID,
		Signer: l.signer, GetReleaseKey: l.getReleaseKey, ClusterPeers: l.clusterPeers,
		Discarded: ledger.Checkpoint{Height: discarded.Version, StateMAC: discarded.Value},
	}
	// The record has passed its checksum, so a failure shows no damage.
	if l.checkpoints, err = checkpoint.NewVoter(l.env, config, logAdapter{l}, stored); err != nil {
		return fmt.Errorf("stored checkpoint: %w; the configuration lacks an update, or the store is another cluster's", err)
	}
	return nil
}

// startCheckpoints applies the stored checkpoint, and repeats the stored vote.
func (l *collectionLog) startCheckpoints() {
	l.catchUp.holders.Start(l.checkpoints.GetStable().Height)
	l.handleStableCheckpoint(l.checkpoints.GetStable())
	stored := &wire.StableCheckpoint{}
	found, err := l.store.readOptional(keyCheckpointVote, stored)
	if found && err == nil {
		err = markInconsistent(l.checkpoints.RestoreVote(stored))
	}
	if err != nil {
		l.env.Fail(fmt.Errorf("read the checkpoint vote of collection %s: %w", l.collection.Name, err))
	}
}

func (l *collectionLog) handleStableCheckpoint(stable ledger.Checkpoint) {
	l.intake.NoteCheckpoint(stable.Height)
	l.catchUp.holders.AdvanceHeight(stable.Height)
	l.firewall.setCheckpoint(stable)
	l.horizon.scheduleTick()
	l.noteAnswered(stable.Height)
	if l.history.committed.IsTimedCheckpoint {
		l.history.releaseIdleCache(stable.Height)
	}
	if l.voter != nil {
		l.voter.watchIdleCheckpoint()
	}
}

// DiscardCheckpoints deletes a stopped orderer's stable checkpoints and its votes for them. It then sends
// its blocks into the firewall from height 1, unless a peer or a filter still has a checkpoint.
func DiscardCheckpoints(store kv.Store) error {
	var batch kv.Batch
	for _, kind := range [...]byte{keyCheckpoint, keyCheckpointVote} {
		// A vote counts too, since it is synced and the stable checkpoint may not be.
		if err := store.Scan([]byte{kind}, kv.GetPrefixEnd([]byte{kind}), func(entry kv.Entry) bool {
			var stable wire.StableCheckpoint
			var statement wire.Statement
			if stable.UnmarshalVT(entry.Value) == nil && statement.UnmarshalVT(stable.Statement) == nil {
				batch.Set(append([]byte{keyReplayHeight}, entry.Key[1:]...), statement.Height, statement.StateMac)
			}
			return true
		}); err != nil {
			return err
		}
		batch.DeleteRange([]byte{kind}, kv.GetPrefixEnd([]byte{kind}))
	}
	return errors.Join(store.Apply(&batch), store.Sync())
}
