package orderer

import (
	"testing"

	"pinegate.example/cordon/internal/deploy/provision/provisiontest"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

func TestMemberEndsLimitedNumberOfEpochsPerWindow(t *testing.T) {
	c, member := startCluster(t), getConsortium().GetMember(1)
	var change *wire.Change
	for revision := range uint32(maxSeatChangeCount + 1) {
		change = &wire.Change{Collection: getCollectionID(privateName), Seat: ledger.BuildSeat(member.Manifest, 0)}
		change.Seat.Revision = revision + 1
		member = requireValue(member.ApproveChange(provisiontest.NewEnvironment(c.Suite), change))
		for index := range c.orderers {
			c.updateOrderer(index, member.Directory)
		}
		c.RunFor(2 * changeTimeout)
	}
	if epoch := c.subject.committee.Epoch; epoch != maxSeatChangeCount {
		t.Fatalf("the epoch is %d, expected %d", epoch, maxSeatChangeCount)
	}
	c.checkVerdict(c.buildChangeBlock(privateName, nil, change), "has replaced its seat")
	if c.RunFor(seatChangeWindow); c.subject.committee.Epoch != maxSeatChangeCount+1 {
		t.Errorf("the epoch is %d after the window, expected %d", c.subject.committee.Epoch, maxSeatChangeCount+1)
	}
}
