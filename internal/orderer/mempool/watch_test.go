package mempool_test

import (
	"slices"
	"testing"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/sim/simnet"
)

const (
	// maxExtensionCount is twice the number of orderers in the two clusters.
	maxExtensionCount = 16
	fairShareBytes    = ledger.MaxBlockBytes / maxExtensionCount
)

// watchingVoter does not lead, and times a backlog of one origin.
type watchingVoter struct {
	*testVoter
	backlog []*ledger.Batch
	// filler makes a block full.
	filler *ledger.Batch
}

func newWatchingVoter(t *testing.T, batchCount, batchBytes int) *watchingVoter {
	v := &watchingVoter{testVoter: newTestVoter("maker")}
	v.leader, v.ciphertextBytes = v.Self.Cluster().Orderer(1), ledger.MaxBlockBytes/4
	for _, peer := range v.Directory.ListOrderers(v.Self.Cluster())[1:] {
		v.network.AddHost(peer, new(simnet.Script).Build)
	}
	v.filler = v.buildBatch(v.remote, 0)
	v.ciphertextBytes = batchBytes
	for range batchCount {
		batch := v.buildBatch(v.remote, 0)
		certificate := v.buildCertificate(batch, 0, v.listQuorum()...)
		certificate.Overdue = true
		v.receiveAvailability(t, v.remote.Orderer(0), certificate)
		v.backlog = append(v.backlog, batch)
	}
	return v
}

// commitFullBlocks commits two blocks per leader timeout. The last one holds batches.
func (v *watchingVoter) commitFullBlocks(blockCount int, batches ...*ledger.Batch) {
	content := []*ledger.Batch{v.filler, v.filler}
	for index := range blockCount {
		v.network.RunFor(v.GetLeaderTimeout() / 2)
		if index == blockCount-1 {
			content = slices.Concat(content, batches)
		}
		v.commitBlock(v.buildBlock(v.tip, nil, content...))
	}
}

func TestBacklogExtendsTimeoutOnlyWhileOlderBatchesGetFairShare(t *testing.T) {
	for name, test := range map[string]struct {
		batchBytes, blocksPerBatch, skippedCount int
		expectsComplaint                         bool
	}{
		"fair share of each block":    {batchBytes: fairShareBytes, blocksPerBatch: 1},
		"four shares of every fourth": {batchBytes: 4 * fairShareBytes, blocksPerBatch: 4},
		"half of a share":             {batchBytes: fairShareBytes, blocksPerBatch: 2, expectsComplaint: true},
		"one small batch per block":   {batchBytes: 1 << 10, blocksPerBatch: 1, expectsComplaint: true},
		"oldest batch is skipped":     {batchBytes: fairShareBytes, blocksPerBatch: 1, skippedCount: 1, expectsComplaint: true},
	} {
		v := newWatchingVoter(t, maxExtensionCount+5, test.batchBytes)
		for _, batch := range v.backlog[test.skippedCount:] {
			v.commitFullBlocks(test.blocksPerBatch, batch)
		}
		if hasComplained := v.complaintCount > 0; hasComplained != test.expectsComplaint {
			t.Errorf("%s: %d complaints, expectsComplaint is %t", name, v.complaintCount, test.expectsComplaint)
		}
	}
}

func TestNewLeaderGetsItsOwnTimeoutExtensions(t *testing.T) {
	v := newWatchingVoter(t, 1, 1<<10)
	for index := 1; index <= 2; index++ {
		v.leader, v.complaintCount = v.Self.Cluster().Orderer(index), 0
		v.HandleNewLeader()
		if v.commitFullBlocks(maxExtensionCount); v.complaintCount > 0 {
			t.Errorf("leader %d got a complaint within %d full blocks", index, maxExtensionCount)
		}
		if v.commitFullBlocks(3); v.complaintCount == 0 {
			t.Errorf("leader %d got no complaint one timeout after %d full blocks", index, maxExtensionCount)
		}
	}
}
