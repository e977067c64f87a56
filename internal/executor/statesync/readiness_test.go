package statesync

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/storage/kv/memorykv"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"
)

// startEmptyExecutors runs the Readiness of five executors. Each has an empty disk after every start, and stays at height 0.
func startEmptyExecutors() (*simnet.Network, []*simnet.Host, []*Readiness) {
	directory := &ledger.Directory{Parameters: ledger.Parameters{ShardCount: 1, OrdererFaults: 1, ExecutorFaults: 2}}
	network, ids := simnet.New(1, directory.Parameters), directory.ListExecutors(ledger.ClusterID{Company: 1})
	hosts, states := make([]*simnet.Host, len(ids)), make([]*Readiness, len(ids))
	for index, id := range ids {
		script := &simnet.Script{}
		script.OnStart = func() {
			service := NewService(script.Env, directory, id, records.NewStore(memorykv.New()), func() {})
			states[index] = require.Value(service.NewReadiness(&ledger.Collection{ID: 1}, func() { states[index].Advance(0) }))
			states[index].RequestHeights()
		}
		script.OnMessage = func(from ledger.NodeID, message *wire.Message) {
			if request := message.GetExecutor().GetHeightRequest(); request != nil {
				states[index].AnswerRequest(from, request, 0, nil)
			} else {
				states[index].RecordReport(from, message.GetExecutor().GetHeightReport(), 0)
				states[index].Advance(0)
			}
		}
		hosts[index] = network.AddHost(id, script.Build)
	}
	return network, hosts, states
}

// Executors 1 and 2 may hold a checkpoint between their disk losses, when no report of theirs arrives.
func TestEmptyExecutorDoesNotCombineReportsOfPeersThatWereEmptyInTurn(t *testing.T) {
	network, hosts, states := startEmptyExecutors()
	var reportingHolder *simnet.Host
	network.OnDeliver = func(from, to *simnet.Host, message *wire.Message) bool {
		switch {
		case message.GetExecutor().GetHeightReport() == nil:
			return true
		case to == hosts[0] && from == reportingHolder:
			reportingHolder = nil
			return true
		default:
			return to == hosts[0] && from != hosts[1] && from != hosts[2]
		}
	}
	for turn := range 6 {
		reportingHolder = hosts[1+turn%2]
		reportingHolder.Restart()
		network.RunFor(2 * time.Second)
		if reportingHolder != nil || states[0].IsReady() {
			t.Fatalf("after disk loss %d, IsReady is %v; expected one delivered report and no readiness", turn, states[0].IsReady())
		}
	}
	network.OnDeliver = nil
	network.RunFor(2 * time.Second)
	for index, state := range states {
		if !state.IsReady() {
			t.Errorf("executor %d is not ready, although all were empty at the same time", index)
		}
	}
}

func TestRepeatedReportsDoNotCountInSecondRound(t *testing.T) {
	network, hosts, states := startEmptyExecutors()
	network.OnDeliver = func(_, _ *simnet.Host, _ *wire.Message) bool { return false }
	network.RunFor(time.Second)
	report := &wire.HeightReport{Recovering: true, Nonce: states[0].answers.GetRoundNonce(), RecoveryNonce: 2}
	for range 2 {
		for _, peer := range hosts[1:] {
			states[0].RecordReport(peer.GetID(), report, 0)
		}
		states[0].Advance(0)
	}
	if network.RunFor(time.Second); states[0].IsReady() {
		t.Error("the executor is ready without an answer to its second round")
	}
}
