package transport

import (
	"testing"

	"pinegate.example/cordon/internal/ledger"
)

func TestDialerMustBeListedAndAdjacent(t *testing.T) {
	cluster := ledger.ClusterID{Company: 1}
	n := &Network{
		self: cluster.Executor(0), directory: &ledger.Directory{Parameters: ledger.Parameters{FilterFaults: 1}},
		addresses: map[ledger.NodeID]string{cluster.Executor(1): "", cluster.Orderer(0): ""},
	}
	for peer, isAccepted := range map[ledger.NodeID]bool{cluster.Executor(1): true, cluster.Executor(2): false, cluster.Orderer(0): false} {
		if err := n.checkDialer(peer, nil); (err == nil) != isAccepted {
			t.Errorf("%s has the error %v, and isAccepted is %t", peer, err, isAccepted)
		}
	}
}
