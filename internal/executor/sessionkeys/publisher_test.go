package sessionkeys

import (
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

func TestValuesOfStreamedBatchesShareWritesUntilTheCommit(t *testing.T) {
	const step = publishPeriod / 8
	for _, isCommitted := range []bool{false, true} {
		c := newCluster(t, 1, 1)
		e, startTime := c.executors[0], c.GetElapsed()
		var sendSteps []time.Duration
		c.OnSend = func(_ *simnet.Host, to ledger.NodeID, message *wire.Message) {
			if to == c.executors[1].GetID() && message.GetExecutor().GetPartialValues() != nil {
				sendSteps = append(sendSteps, (c.GetElapsed()-startTime)/step)
			}
		}
		var last *resolution
		for range 3 {
			last = c.resolveBatch(e, c.newBatch(1))
			c.RunFor(step)
		}
		expected := []time.Duration{0, 8, 8}
		if isCommitted {
			last.SetCommitted(testHeight)
			expected = []time.Duration{0, 3, 3}
		}
		if c.RunFor(publishPeriod); !slices.Equal(sendSteps, expected) {
			t.Errorf("isCommitted %t: the values leave in steps %d, expected %d", isCommitted, sendSteps, expected)
		}
	}
}
