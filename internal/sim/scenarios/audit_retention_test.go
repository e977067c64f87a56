package scenarios

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/sim"
)

// auditedRetention far exceeds the clock error that an audit allows.
const auditedRetention = 2 * time.Hour

// startWithAuditedRetention returns a collection with a vector of one entry, which checkpointBytes makes long or short.
func startWithAuditedRetention(t *testing.T, format ledger.Format, checkpointBytes uint64) (*scenario, *ledger.Collection) {
	t.Parallel()
	topology := sim.NewTopology(1, 1, 0, 0, "a", "a+b")
	topology.Format, topology.CheckpointBytes = format, checkpointBytes
	s := newScenario(t, 0, topology)
	s.startNodes()
	s.GetOperator(1).RetainLogs(auditedRetention)
	s.runUntil("the updates", s.GetOperator(1).IsIdle)
	return s, s.FindCollection("a")
}

// auditRemainingBlocks waits until blocks are pruned, requires that an audit verifies all others, and returns the age of the first.
func (s *scenario) auditRemainingBlocks(collection *ledger.Collection) time.Duration {
	for start := s.Network.GetElapsed(); s.getStatus(firstCluster.Orderer(0), collection).FirstHeight == 1; s.runFor(time.Minute) {
		s.requireTrue(s.Network.GetElapsed() < start+2*auditedRetention, "no block is pruned")
		s.commitBlocks(collection, 1)
	}
	s.commitBlocks(collection, 1)
	result, err := s.auditPrunedLog(collection, s.GetOperator(1).Member.Directory)
	// With a long vector, the orderers keep the checkpoint's block, which precedes the first self-contained header.
	tip, firstHeight := s.getCommittedTip(collection), s.getStatus(firstCluster.Orderer(0), collection).FirstHeight
	s.requireTrue(err == nil && len(result.Findings) == 0 && result.Height == tip.Height && result.FirstHeight-firstHeight <= 1,
		"the audit gives %+v and %v, expected the blocks %d to %d", result, err, firstHeight, tip.Height)
	return time.Duration(tip.TimestampNs - s.ListHeaders(collection)[firstHeight].TimestampNs)
}

// The orderers delete by log time, to which the jump has added ten minutes. Only format 3 never takes those back.
func TestAuditAccusesNoOrdererAfterClockCorrection(t *testing.T) {
	runFromFormat(t, ledger.Format3, func(t *testing.T, format ledger.Format) {
		s, collection := startWithAuditedRetention(t, format, ledger.DefaultCheckpointBytes)
		for range 30 {
			s.commitBlocks(collection, 10)
			s.runFor(10 * time.Second)
		}
		s.newRawClient(1, 0).commitBlockWithClockError(collection, 20*time.Minute)
		s.commitBlocks(collection, prunableHeight)
		age := s.auditRemainingBlocks(collection)
		s.requireTrue(format > ledger.Format3 || age < auditedRetention-ledger.MaxClockError, "the first block is %s old, so its timestamp explains the gap", age)
	})
}

// An audit must start at a self-contained header, and the next one after the expired blocks follows a quiet period.
func TestAuditAcceptsPrunedLogWithLongVector(t *testing.T) {
	runFromFormat(t, ledger.Format3, func(t *testing.T, format ledger.Format) {
		s, collection := startWithAuditedRetention(t, format, 256<<10)
		s.commitBlocks(collection, 220)
		for range auditedRetention/(ledger.MaxLogTimeStep/2) + 1 {
			s.runFor(ledger.MaxLogTimeStep / 2)
			s.commitBlocks(collection, 1)
		}
		s.requireTrue(s.getCommittedTip(collection).VectorDelta != nil, "the quiet period ends with a self-contained header")
		s.commitBlocks(collection, prunableHeight)
		s.auditRemainingBlocks(collection)
	})
}
