package orderer

import (
	"testing"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

func TestFormatChangeIsOfferedOnlyInItsWireVersion(t *testing.T) {
	buildFormat4Directory := func(changes ...*wire.Change) *ledger.Directory {
		directory := buildDirectory(changes...)
		directory.FindCollection(directory.ComputeCollectionID(privateName)).Format = ledger.Format4
		return directory
	}
	c, oldPeer, newPeer := startClusterWith(t, buildFormat4Directory()), ownCluster.Orderer(3), ownCluster.Orderer(2)
	c.FindHost(oldPeer).SetWireVersion(wire.Version4)
	approvalCounts := map[ledger.NodeID]int{}
	c.OnSend = func(_ *simnet.Host, to ledger.NodeID, message *wire.Message) {
		approvalCounts[to] = max(approvalCounts[to], len(message.GetApprovals().GetApprovals()))
	}
	c.updateOrderer(0, buildFormat4Directory(buildRotation(1), ledger.NewFormatChange(c.subject.collection.ID, ledger.Format5)))
	if approvalCounts[oldPeer] != 1 || approvalCounts[newPeer] != 2 {
		t.Errorf("the offers have %d approvals in wire version 4 and %d in version 5, expected 1 and 2", approvalCounts[oldPeer], approvalCounts[newPeer])
	}
}
