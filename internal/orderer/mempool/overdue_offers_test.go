package mempool_test

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/orderer/mempool"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

// overloadedLog has a budget interval of one second.
type overloadedLog struct{ *testVoter }

func (overloadedLog) GetBudgetInterval() time.Duration { return time.Second }

func TestOverdueOffersBackOffDuringOverloadAndEndAtCommit(t *testing.T) {
	v := newTestVoter("all")
	var script simnet.Script
	var offers [][]byte
	v.network.AddHost(v.remote.Orderer(0), script.Build)
	env := &interceptingEnv{Env: script.Env, onSend: func(message *wire.Message) {
		if batches := message.GetBatches(); batches.GetOverdue() {
			offers = append(offers, batches.Batches...)
		}
	}}
	origin := v.newMempool(env, v.remote.Orderer(0), overloadedLog{v}, mempool.Snapshot{})
	origin.SubmitBatch(v.buildBatch(v.remote, 0).Submissions, func(uint64) {})
	v.network.RunFor(2 * time.Second)
	block, messageCount := v.buildBlock(v.tip, nil, v.parseBatch(offers[0])), 0
	env.onSend = func(*wire.Message) { messageCount++ }

	if v.network.RunFor(15 * time.Second); messageCount != 3 {
		t.Errorf("the origin sent %d messages in 15 s, expected 3", messageCount)
	}
	origin.SetReplica(v) // Only a voter commits a shared block before it delivers it.
	origin.NoteCommitted(block)
	messageCount = 0
	if v.network.RunFor(10 * time.Second); messageCount != 0 {
		t.Errorf("the origin sent %d messages for a committed batch, expected none", messageCount)
	}
}
