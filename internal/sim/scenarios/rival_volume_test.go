package scenarios

import (
	"errors"
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

// The hub a serves b in a+b, and b's rivals in 15 other collections. Its orderers need 1 ms for each event.
func TestKnownBugRequestedIntervalRevealsRivalsVolume(t *testing.T) {
	t.Parallel()
	isIntervalRequested := func(hasRivalLoad bool) bool {
		s := newScenario(t, 0, newSpeedTopology(1, append(listHubCollections("c", "d", "e", "f"), "a+b")...))
		hub, partner := s.Topology.GetCompanyID("a"), s.Topology.GetCompanyID("b")
		rivalCollections := slices.DeleteFunc(slices.Clone(s.Collections), func(c *ledger.Collection) bool { return c.HasMember(partner) })
		s.startOnVirtualMachines()
		for _, id := range s.Parameters.ListOrderers(ledger.ClusterID{Company: hub}) {
			s.GetNode(id).Host.SetEventCost(time.Millisecond)
		}
		requestCount := s.countMessages(func(from, to ledger.NodeID, message *wire.Message) bool {
			return from.Cluster().Company == hub && to.Cluster().Company == partner && message.GetBlockInterval().GetStep() > 0
		})
		for round := 0; round < 300 && *requestCount == 0; round++ {
			if round%20 == 0 {
				s.submitAdd(partner, s.FindCollection("a+b"), 0)
			}
			if collection := rivalCollections[round%len(rivalCollections)]; hasRivalLoad {
				s.submitAdd(collection.Committee[1].Company, collection, 0)
			}
			s.runFor(10 * time.Millisecond)
		}
		return *requestCount > 0
	}
	if isIntervalRequested(false) {
		t.Fatal("the hub requests a block interval from b without the rivals' load")
	}
	var violation error
	if isIntervalRequested(true) {
		violation = errors.New("the hub requests a block interval from b only under the rivals' load")
	}
	require.ExpectFailure(t, violation, "only under the rivals' load")
}
