package mempool_test

import (
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/ledger/ledgertest"
	"pinegate.example/cordon/internal/orderer/mempool"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

// deletionRecordingLog records the digests that DeleteUnordered gets.
type deletionRecordingLog struct {
	durableLog
	isDeleted map[ledger.Hash]bool
}

func (l deletionRecordingLog) DeleteUnordered(digest ledger.Hash) { l.isDeleted[digest] = true }

// A restarted orderer verifies its stored batches again, and may have voted for any valid one.
func TestForgedBatchDoesNotDeleteValidStoredBatches(t *testing.T) {
	const batchCount = 4
	for name, test := range map[string]struct{ forgedIndex, storedCount int }{
		"stored before the valid batches":  {0, batchCount},
		"stored between the valid batches": {2, batchCount},
		"offered after the restart":        {batchCount - 1, batchCount - 1},
	} {
		t.Run(name, func(t *testing.T) {
			v := newTestVoter("maker")
			self, origin := v.remote.Orderer(0), v.remote.Orderer(1)
			var batches []*ledger.Batch
			for index := range batchCount {
				batches = append(batches, v.findBatchFor(self, false, index == test.forgedIndex))
			}

			var script simnet.Script
			v.network.AddHost(self, script.Build)
			hasVote := map[string]bool{}
			env := &interceptingEnv{Env: script.Env, onSend: func(message *wire.Message) {
				for _, summary := range message.GetAvailability().GetSummaries() {
					hasVote[string(summary)] = true
				}
			}}
			log := deletionRecordingLog{durableLog{v}, map[ledger.Hash]bool{}}
			follower := v.newMempool(env, self, log, mempool.Snapshot{Unordered: slices.Clone(batches[:test.storedCount])})
			follower.Start()
			require.NoError(t, follower.HandleMessage(origin, buildOffer(0, batches...)))
			v.network.RunFor(time.Second)

			for index, batch := range batches {
				isForged := index == test.forgedIndex
				isDeleted, isVoted := log.isDeleted[batch.Digest], hasVote[string(batch.EncodeSummary())]
				if isDeleted != isForged || isVoted == isForged {
					t.Errorf("batch %d: deleted=%t voted=%t, expected deleted=%t voted=%t", index, isDeleted, isVoted, isForged, !isForged)
				}
			}
		})
	}
}

// An origin of v0.3.0 admits the flag, and its version's votes have a summary without it. A certificate needs equal summaries.
func TestVoteHasStaleReadFlagOnlyFromFormat4(t *testing.T) {
	for _, format := range []ledger.Format{ledger.Format3, ledger.Format4} {
		v := newTestVoter("maker")
		v.tip.FormatVersion = format.Encode()
		self, origin := v.remote.Orderer(0), v.remote.Orderer(1)
		envelope := &wire.Envelope{
			Collection: uint64(v.Collection.ID), Company: uint32(v.remote.Company), Shard: uint32(v.remote.Shard), TransactionCount: 1,
			Minimums: []*wire.MinimumPosition{{Collection: uint64(v.Collection.Dependencies[0])}},
		}
		envelope.ProtoReflect().SetUnknown(wire.Encode(&wire.ReadExtension{AllowsStaleReads: true}))
		submission := ledgertest.BuildSubmission(v.Directory.Suite, envelope, 1, make([]byte, 1<<10))
		batch := v.parseBatch(wire.Encode(&wire.Batch{Origin: uint32(origin), Submissions: [][]byte{submission}}))

		var script simnet.Script
		v.network.AddHost(self, script.Build)
		var flags []bool
		env := &interceptingEnv{Env: script.Env, onSend: func(message *wire.Message) {
			for _, encoded := range message.GetAvailability().GetSummaries() {
				flags = append(flags, require.Value(v.Directory.ParseBatchSummary(v.Collection, encoded)).AllowsStaleReads)
			}
		}}
		follower := v.newMempool(env, self, durableLog{v}, mempool.Snapshot{})
		follower.Start()
		require.NoError(t, follower.HandleMessage(origin, buildOffer(0, batch)))
		v.network.RunFor(time.Second)
		if expected := format == ledger.Format4; !slices.Equal(slices.Compact(flags), []bool{expected}) {
			t.Errorf("the votes in format %d have the flags %v, expected %t", format, flags, expected)
		}
	}
}
