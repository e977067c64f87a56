package scenarios

import (
	"fmt"
	"testing"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/simnet"
)

// Five puts of 256 KiB a second take about a quarter of the member's downlink.
func TestKnownBugPartitionKeepsMemberBehindUnderLoad(t *testing.T) {
	require.SkipIfShort(t)
	runSeed(t, 0, newBandwidthTopology("a+b+c+d"), func(s *scenario) {
		s.startNodes()
		collection := s.FindCollection("a+b+c+d")
		s.awaitReceipt(s.submitAdd(1, collection, 0))
		member, others := s.splitOrderers(4)
		downlink := s.Network.LimitBandwidth(others, member, 50*bytesPerMegabit)
		load := s.newLargeValueLoad(collection)
		s.Network.Partition(member, others, simnet.PartitionNoticed)
		load.sendPuts(50, 5)
		s.Network.Heal()
		getLag := func() int {
			return int(s.getTip(collection).Height) - int(s.getStatus(member[0].GetID(), collection).Height)
		}
		initialLag := getLag()
		load.sendPuts(150, 5)
		var violation error
		if lag := getLag(); lag > initialLag/2 {
			violation = fmt.Errorf("the member lags by %d blocks after the partition, and by %d blocks 30 s later", initialLag, lag)
		}
		require.ExpectFailure(t, violation)
		downlink.SetBandwidth(1000 * bytesPerMegabit) // The final checks require every member to catch up.
	})
}
