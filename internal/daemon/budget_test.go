package daemon

import (
	"testing"

	"pinegate.example/cordon/internal/ledger"
)

func TestProcessorCountFollowsTheShare(t *testing.T) {
	for _, test := range []struct {
		role                           ledger.Role
		coreCount, nodeCount, expected int
	}{
		{ledger.RoleExecutor, 2, 0, 4},
		{ledger.RoleOrderer, 32, 0, 34},
		{ledger.RoleExecutor, 32, 11, 12},
		{ledger.RoleExecutor, 4, 6, 3},
		{ledger.RoleExecutor, 32, 66, 2},
		{ledger.RoleExecutor, 32, 352, 1},
		{ledger.RoleOrderer, 1, 1, 3},
		{ledger.RoleFilter, 2, 1, 2},
		{ledger.RoleFilter, 32, 352, 1},
	} {
		if actual := computeBudget(test.role, hardware{test.coreCount, 64 << 30, 0}, test.nodeCount).processorCount; actual != test.expected {
			t.Errorf("%+v: processor count = %d", test, actual)
		}
	}
}

func TestBudgetsLeaveHalfOfTheMemory(t *testing.T) {
	machine := hardware{coreCount: 32, memoryBytes: 64 << 30}
	for _, nodeCount := range []int{1, 11, 352} {
		b := computeBudget(ledger.RoleExecutor, machine, nodeCount)
		if total := int64(nodeCount) * (2*b.storeBytes + b.ballastBytes); total > machine.memoryBytes/2 {
			t.Errorf("%d nodes take %d bytes", nodeCount, total)
		}
	}
}

func TestDataLimitBoundsTheBudgetOfEachProcess(t *testing.T) {
	machine := hardware{coreCount: 32, memoryBytes: 128 << 30, dataLimitBytes: 768 << 20}
	for _, nodeCount := range []int{1, 11} {
		b := computeBudget(ledger.RoleFilter, machine, nodeCount)
		if b.memoryLimitBytes != 576<<20 || b.ballastBytes != 64<<20 || b.hugeHeapBytes > 48<<20 {
			t.Errorf("with %d nodes the budget is %+v, expected that of a machine with 768 MiB", nodeCount, b)
		}
	}
}
