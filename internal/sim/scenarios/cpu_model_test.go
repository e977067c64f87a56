package scenarios

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/sim/simnet"
)

// setCPUs gives every node of role the processor cpu.
func (s *scenario) setCPUs(role ledger.Role, cpu simnet.CPU) {
	for _, n := range s.Nodes {
		if n.ID.Role() == role {
			n.Host.SetCPU(cpu)
		}
	}
}

// runOpenLoad submits ratePerSecond additions through the first company to shard 0.
func (s *scenario) runOpenLoad(collection *ledger.Collection, ratePerSecond float64, duration time.Duration) []*sim.Transaction {
	s.t.Helper()
	transactions, err := s.RunOpenLoad(ratePerSecond, duration, func() []*sim.Transaction { return []*sim.Transaction{s.submitAdd(1, collection, 0)} })
	s.requireNoError(err)
	return transactions
}

// A transaction costs these executors 3 ms, and one block executes at a time, so they complete at most 333 a second.
func TestExecutorCPULimitsThroughput(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 0, newSpeedTopology(1, "a"))
	s.startNodes()
	s.setCPUs(ledger.RoleExecutor, simnet.NewCPU(2, 100))
	light := s.MeasureLatency(s.runOpenLoad(s.FindCollection("a"), 100, 2*time.Second))
	heavy := s.MeasureLatency(s.runOpenLoad(s.FindCollection("a"), 600, 2*time.Second))
	t.Logf("light load: %v; heavy load: %v", light, heavy)
	s.requireTrue(light.P99 < 200*time.Millisecond, "light load: %v", light)
	s.requireTrue(heavy.CompletedCount <= 2*333 && heavy.P99 > 2*light.P99, "heavy load: %v", heavy)
}
