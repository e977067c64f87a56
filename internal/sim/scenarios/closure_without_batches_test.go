package scenarios

import (
	"fmt"
	"testing"
	"time"

	"pinegate.example/cordon/internal/bench/workload"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/wire"
)

// The orderers of d lose messages until the others have committed a large write and the closure, and none afterwards.
func TestApproverWithoutBatchesGetsClosure(t *testing.T) {
	t.Parallel()
	checkCatchUp := func(isDropped func(*wire.Message) bool) error {
		s := newScenario(t, 0, sim.NewTopology(1, 1, 0, 0, "a+b+c+d"))
		collection, orderer := s.FindCollection("a+b+c+d"), ledger.ClusterID{Company: 4}.Orderer(0)
		s.startNodes()
		s.isDropped = func(to ledger.NodeID, message *wire.Message) bool {
			return to.Cluster().Company == 4 && to.Role() == ledger.RoleOrderer && isDropped(message)
		}
		put := s.newArrival(workload.Put, collection, workload.NewDocumentKey(0))
		put.Document = make([]byte, ledger.MaxValueBytes)
		s.awaitReceipt(s.getClient(1).Submit(put)[0])
		s.awaitReceipt(s.submitAdd(1, collection, 0))
		s.ChangeMembership(collection, newClosure(1, 2, 3, 4))
		s.awaitMembershipChange(collection, newClosure(1, 2, 3))
		s.runFor(time.Second)
		s.requireTrue(!s.getStatus(orderer, collection).IsClosed, "%s has not missed the closure", orderer)
		s.isDropped = nil
		if s.runFor(time.Minute); !s.getStatus(orderer, collection).IsClosed {
			return fmt.Errorf("%s lacks the closure a minute after the last lost message, at height %d", orderer, s.getStatus(orderer, collection).Height)
		}
		return nil
	}
	require.NoError(t, checkCatchUp(func(*wire.Message) bool { return true }))
	require.NoError(t, checkCatchUp(func(message *wire.Message) bool { return message.GetBatches() != nil }))
}
