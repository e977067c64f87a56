package mempool_test

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/ledger/ledgertest"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/orderer/mempool"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

// durableLog is the log of an honest follower whose disk syncs at once.
type durableLog struct{ *testVoter }

func (durableLog) SaveUnordered(_ *ledger.Batch, then func()) { then() }

// interceptingEnv passes messages to onSend, and holds jobs while isHoldingJobs is set.
type interceptingEnv struct {
	node.Env
	onSend        func(*wire.Message)
	isHoldingJobs bool
}

func (e *interceptingEnv) Send(message *wire.Message, _ ...ledger.NodeID) { e.onSend(message) }

func (e *interceptingEnv) RunAsync(job, done func()) {
	if !e.isHoldingJobs {
		e.Env.RunAsync(job, done)
	}
}

func buildOffer(fanout wire.Fanout, batches ...*ledger.Batch) *wire.Message {
	offer := &wire.Batches{Batches: ledger.EncodeBatches(batches), Overdue: true, Fanout: fanout}
	return &wire.Message{Body: &wire.Message_Batches{Batches: offer}}
}

// Faulty origin 1 gives two honest peers batches that expire with the next block. Expiry frees
// its quota at those peers after each block, so they sign more votes than their pools can hold.
func TestFaultyOriginDoesNotExhaustHonestSignersVoteQuota(t *testing.T) {
	for name, floodBatchCount := range map[string]int{"control": 0, "flood": 2048} {
		t.Run(name, func(t *testing.T) {
			v := newTestVoter("maker")
			followers := map[int]*mempool.Mempool{}
			for _, index := range []int{0, 2, 3} {
				var script simnet.Script
				id := v.remote.Orderer(index)
				v.network.AddHost(id, script.Build)
				env := &interceptingEnv{Env: script.Env, onSend: func(message *wire.Message) {
					if message.GetAvailability() != nil {
						require.NoError(t, v.HandleMessage(id, message))
					} else if index == 3 && message.GetBatches() != nil {
						require.NoError(t, followers[0].HandleMessage(id, message))
						require.NoError(t, followers[2].HandleMessage(id, message))
					}
				}}
				followers[index] = v.newMempool(env, id, durableLog{v}, mempool.Snapshot{})
			}
			commitEverywhere := func(block *consensus.Block) {
				v.commitBlock(block)
				for _, follower := range followers {
					follower.NoteCommitted(block)
				}
			}
			for v.tip.Height < ledger.BatchLifetimeBlocks {
				commitEverywhere(v.buildBlock(v.tip, nil))
			}
			for range 4 {
				var expiring []*ledger.Batch
				for range floodBatchCount {
					expiring = append(expiring, v.buildBatch(v.remote, v.tip.Height+1-ledger.BatchLifetimeBlocks))
				}
				for _, index := range []int{0, 2} {
					require.NoError(t, followers[index].HandleMessage(v.remote.Orderer(1), buildOffer(0, expiring...)))
				}
				v.network.RunFor(50 * time.Millisecond)
				commitEverywhere(v.buildBlock(v.tip, nil))
			}
			followers[3].SubmitBatch(v.buildBatch(v.remote, 0).Submissions, func(uint64) {})
			if v.network.RunUntil(time.Minute, v.HasOrderableBatch); !v.HasOrderableBatch() {
				t.Error("a batch that three honest orderers have voted for is not orderable after a minute of retransmissions")
			}
		})
	}
}

// A faulty orderer sends the leader a small batch in one message with 22 MiB of others, and the
// other voters only the small batch. They forward it, and complain after one leader timeout.
func TestForwardedBatchDoesNotWaitForFaultySendersVerification(t *testing.T) {
	v := newTestVoter("maker")
	faulty, honest := v.Self.Cluster().Orderer(1), v.Self.Cluster().Orderer(2)
	var script simnet.Script
	v.network.AddHost(v.Self.Cluster().Orderer(3), script.Build)
	env := &interceptingEnv{Env: script.Env, onSend: func(*wire.Message) {}}
	v.Mempool = mempool.New(env, v.Config, v, mempool.Snapshot{})
	v.SetReplica(v)

	small := v.buildBatch(v.Self.Cluster(), 0)
	envelope := &wire.Envelope{Collection: uint64(v.Collection.ID), Company: 1, Shard: uint32(v.Self.Cluster().Shard), TransactionCount: 1}
	var offered []*ledger.Batch
	signatureCount := 0
	for byteCount := 0; byteCount < 22<<20; {
		fields := &wire.Batch{Origin: uint32(faulty)}
		for range ledger.MaxTransactionsPerBatch {
			signatureCount++
			fields.Submissions = append(fields.Submissions, ledgertest.BuildSubmission(v.Directory.Suite, envelope, uint64(signatureCount), nil))
		}
		batch := v.parseBatch(wire.Encode(fields))
		offered, byteCount = append(offered, batch), byteCount+batch.ByteCount
	}
	// The jobs that the faulty message starts outlast the leader timeout.
	env.isHoldingJobs = true
	_ = v.HandleMessage(faulty, buildOffer(0, append(offered, small)...))
	env.isHoldingJobs = false
	require.NoError(t, v.HandleMessage(honest, buildOffer(0, small)))
	if v.network.RunFor(v.GetLeaderTimeout()); v.FindBatch(small.Digest) == nil {
		t.Errorf("the batch that an honest voter forwarded waits for a job of %d other signatures", signatureCount)
	}
}

// Any orderer can mark a batch as fanned out and send it to the leader only.
func TestFalseFanoutDoesNotKeepSmallBodyOutOfProposal(t *testing.T) {
	v := newTestVoter("all")
	_ = v.HandleMessage(v.remote.Orderer(1), buildOffer(wire.Fanout_FANOUT_FROM_RELAY, v.buildBatch(v.remote, 0)))
	v.network.RunFor(v.network.MaxJobDelay)
	copyCount := 0
	v.network.OnSend = func(_ *simnet.Host, _ ledger.NodeID, message *wire.Message) {
		copyCount += len(message.GetBatches().GetBatches())
	}
	if block := v.SelectContent(v.tip, nil).Block; len(block.Batches) > len(block.InlineBatches) && copyCount == 0 {
		t.Error("the leader proposes a body of 1 KiB that only it holds, and sends it to no voter")
	}
}

func TestRelayDoesNotForwardRepeatedBatch(t *testing.T) {
	v := newTestVoter("all")
	batch, copyCount := v.buildBatch(v.remote, 0), 0
	v.network.OnSend = func(_ *simnet.Host, _ ledger.NodeID, message *wire.Message) {
		copyCount += len(message.GetBatches().GetBatches())
	}
	for range 1000 {
		v.receiveBatches(t, v.remote.Orderer(1), wire.Fanout_FANOUT_TO_RELAY, batch)
	}
	if copyCount > 30 {
		t.Errorf("the relay sent %d copies of one batch to its 3 peers", copyCount)
	}
}

func TestLeaderSendsBodiesOfSenderWhoseBatchVotersLacked(t *testing.T) {
	v := newTestVoter("maker")
	v.ciphertextBytes = 100 << 10
	cluster := v.Self.Cluster()
	batch := v.buildBatch(cluster, 0)
	v.receiveBatches(t, cluster.Orderer(1), wire.Fanout_FANOUT_TO_ALL, batch)
	for index, expectedInlineCount := range []int{0, 0, 1} {
		v.NoteBatchRequest(cluster.Orderer(max(index, 1)), batch.Digest[:])
		if count := len(v.SelectContent(v.tip, nil).Block.InlineBatches); count != expectedInlineCount {
			t.Errorf("%d inline batches after request %d, expected %d", count, index, expectedInlineCount)
		}
	}
}
