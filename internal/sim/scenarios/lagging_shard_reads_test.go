package scenarios

import (
	"fmt"
	"testing"
	"time"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/simnet"
)

// A shard gets every block of the dependency with a constant delay. If that is too long, none of its heights is still fresh.
func TestKnownBugConstantLagOfShardStarvesReads(t *testing.T) {
	t.Parallel()
	const writeInterval, readDuration = 100 * time.Millisecond, 5 * time.Second
	checkReadUnderLoad := func(delay time.Duration) error {
		s := newScenario(t, 0, newTopology(3, "a+b", "a"))
		shared, private := s.FindCollection("a+b"), s.FindCollection("a")
		lagging := s.findClusterWithoutSeat(shared, private)
		s.startNodes()
		for _, from := range s.Parameters.ListOrderers(shared.Committee[0]) {
			for _, to := range s.Parameters.ListOrderers(lagging) {
				s.Network.SetConditions(s.GetNode(from).Host, s.GetNode(to).Host, simnet.Conditions{MinDelay: delay, MaxDelay: delay})
			}
		}
		writeFor := func(duration time.Duration) {
			for range duration / writeInterval {
				s.submitAdd(2, shared, 0)
				s.runFor(writeInterval)
			}
		}
		writeFor(2 * time.Second)
		read := s.submitShardRead(1, private, shared, lagging.Shard)
		writeFor(readDuration)
		hadReceipt := read.Receipt != nil
		if s.awaitReceipt(read); !hadReceipt {
			return fmt.Errorf("at a lag of %v, the read had no receipt after %v of writes to its dependency", delay, readDuration)
		}
		return nil
	}
	require.NoError(t, checkReadUnderLoad(400*time.Millisecond))
	require.ExpectFailure(t, checkReadUnderLoad(800*time.Millisecond), "had no receipt")
}
