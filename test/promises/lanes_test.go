package promises

import (
	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/internal/require"
)

// minLaneMessageCount is what the orderers must have received since their last starts, which the rounds of faults make recent.
const minLaneMessageCount = 1000

// isLaneOrigin selects the orderers that use lanes although the load is too light for them. Blocks then mix both routes.
func isLaneOrigin(node local.Node) bool { return isOrderer(node) && node.ID.Index() != 0 }

// checkLaneCoverage fails if the traffic counters show too few reports and statuses of lanes.
func (in *injector) checkLaneCoverage() {
	var messageCount uint64
	for _, node := range in.ListActiveNodes() {
		messageCount += require.Value(in.FetchStatus(node)).Network.Traffic["lane"].ReceivedMessages
	}
	in.t.Logf("the orderers have received %d lane messages since their last starts", messageCount)
	if messageCount < minLaneMessageCount {
		in.t.Errorf("expected at least %d lane messages", minLaneMessageCount)
	}
}
