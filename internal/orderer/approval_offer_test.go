package orderer

import (
	"testing"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

func TestFormatChangeIsOfferedOnlyInWireVersion3(t *testing.T) {
	buildFormat2Directory := func(changes ...*wire.Change) *ledger.Directory {
		directory := buildDirectory(changes...)
		directory.FindCollection(directory.ComputeCollectionID(privateName)).Format = ledger.Format2
		return directory
	}
	c, oldPeer, newPeer := startClusterWith(t, buildFormat2Directory()), ownCluster.Orderer(3), ownCluster.Orderer(2)
	c.FindHost(oldPeer).SetWireVersion(wire.Version2)
	approvalCounts := map[ledger.NodeID]int{}
	c.OnSend = func(_ *simnet.Host, to ledger.NodeID, message *wire.Message) {
		approvalCounts[to] = max(approvalCounts[to], len(message.GetApprovals().GetApprovals()))
	}
	c.updateOrderer(0, buildFormat2Directory(buildRotation(1), ledger.NewFormatChange(c.subject.collection.ID, ledger.Format3)))
	if approvalCounts[oldPeer] != 1 || approvalCounts[newPeer] != 2 {
		t.Errorf("the offers have %d approvals in wire version 2 and %d in version 3, expected 1 and 2", approvalCounts[oldPeer], approvalCounts[newPeer])
	}
}
