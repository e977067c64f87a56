package restoreplan

import (
	"slices"
	"strings"
	"testing"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

var seat, follower = ledger.ClusterID{Company: 1}, ledger.ClusterID{Company: 1, Shard: 1}

// buildBackup returns a store through height, in which the follower's last batch is at batchHeight.
func buildBackup(node ledger.NodeID, height, batchHeight uint64) *source {
	report := &wire.CollectionReport{
		Height: height, Position: height, StoredHeight: height, HasVotes: true,
		RequiredHeights: []uint64{height, batchHeight}, PendingHeights: []uint64{height, batchHeight},
	}
	return &source{CollectionReport: report, node: node, tip: &ledger.Header{Header: wire.Header{Height: height}}}
}

func buildSurvivors(cluster ledger.ClusterID, count int, height, batchHeight uint64) (sources sourceList) {
	for index := range count {
		sources = append(sources, buildBackup(cluster.Orderer(index), height, batchHeight))
		sources[index].isSurvivor = true
	}
	return sources
}

func TestLossIsExcludedOnlyByQuorumWithEveryBatch(t *testing.T) {
	for name, test := range map[string]struct {
		modifyPlan func(*Plan)
		isExcluded bool
	}{
		"the backup has the follower's last batch": {func(*Plan) {}, true},
		"the backup lacks it":                      {func(p *Plan) { p.orderers[3].Height = 4 }, false},
		"an uncommitted block has a later one":     {func(p *Plan) { p.orderers[2].PendingHeights[1] = 11 }, false},
		"a quorum of followers holds that": {func(p *Plan) {
			p.orderers[2].PendingHeights[1], p.orderers = 11, append(p.orderers, buildSurvivors(follower, 3, 9, 5)...)
		}, true},
		"fewer followers may lack it": {func(p *Plan) {
			p.orderers[2].PendingHeights[1], p.orderers = 11, append(p.orderers, buildSurvivors(follower, 2, 9, 5)...)
		}, false},
		"a voter has only a backup":      {func(p *Plan) { p.orderers[2].isSurvivor = false }, false},
		"a voter lacks its votes":        {func(p *Plan) { p.orderers[2].HasVotes = false }, false},
		"a voter is in an earlier epoch": {func(p *Plan) { p.orderers[0].tip.Term, p.orderers[1].tip.Term = 1<<40, 1<<40 }, false},
		"an executor has a later block":  {func(p *Plan) { p.executors = sourceList{buildBackup(seat.Executor(0), 11, 0)} }, false},
	} {
		p := &Plan{orderers: append(buildSurvivors(seat, 3, 10, 5), buildBackup(follower.Orderer(3), 7, 5))}
		if test.modifyPlan(p); p.excludesLoss(3) != test.isExcluded {
			t.Errorf("%s: excludesLoss is %t, expected %t", name, !test.isExcluded, test.isExcluded)
		}
	}
}

func TestBlockIsCompleteOnlyWithSeatAndBatches(t *testing.T) {
	for _, test := range []struct{ seatHeight, followerHeight, batchHeight, expectedHeight uint64 }{{10, 7, 5, 10}, {10, 7, 8, 7}, {7, 10, 5, 7}} {
		p := &Plan{orderers: sourceList{
			buildBackup(seat.Orderer(0), test.seatHeight, min(test.seatHeight, test.batchHeight)),
			buildBackup(follower.Orderer(0), test.followerHeight, min(test.followerHeight, test.batchHeight)),
		}}
		complete := slices.DeleteFunc(slices.Clone(p.orderers), func(s *source) bool { return !p.isComplete(s) })
		if complete.getMaxHeight() != test.expectedHeight {
			t.Errorf("%+v: the highest complete block is %d", test, complete.getMaxHeight())
		}
	}
}

func TestCheckpointPrecedesExecutorsAndRecoveryPoint(t *testing.T) {
	orderer := buildBackup(seat.Orderer(0), 35, 0)
	orderer.checkpoints = []ledger.Checkpoint{{Height: 30}, {Height: 20}, {Height: 10}}
	for _, test := range []struct{ executedHeight, tipHeight, expectedHeight uint64 }{{40, 35, 30}, {25, 35, 20}, {40, 15, 10}, {5, 35, 0}} {
		p := &Plan{
			orderers: sourceList{orderer}, executors: sourceList{buildBackup(seat.Executor(0), test.executedHeight, 0)},
			Tip: &ledger.Header{Header: wire.Header{Height: test.tipHeight}},
		}
		if height := p.selectCheckpoint(0).Height; height != test.expectedHeight {
			t.Errorf("%+v: the checkpoint is at height %d", test, height)
		}
	}
}

func TestReportsFromBothSidesOfRestartAreRefused(t *testing.T) {
	restarted := buildBackup(seat.Orderer(0), 12, 0)
	restarted.Position, restarted.tip.Restarts = 1000, ledger.Restarts{{Height: 7, LastPosition: 7, NextPosition: 1000}}
	for height, isValid := range map[uint64]bool{7: true, 8: false} {
		if err := (sourceList{restarted, buildBackup(follower.Executor(0), height, 0)}).checkOneLog(); (err == nil) != isValid {
			t.Errorf("a store through block %d gives the error %v", height, err)
		}
	}
}

func TestOrdererThatHasNotRunSinceARestoreIsToldToStart(t *testing.T) {
	restarted, unstarted := buildBackup(seat.Orderer(0), 12, 0), buildSurvivors(follower, 1, 8, 0)[0]
	restarted.Position, restarted.tip.Restarts = 1000, ledger.Restarts{{Height: 7, LastPosition: 7, NextPosition: 1000}}
	for position, expected := range map[uint64]string{0: "omit one of them", 1000: "start that orderer once"} {
		unstarted.restartPosition = position
		if err := (sourceList{restarted, unstarted}).checkOneLog(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("with the restart position %d, the error is %v, expected %q", position, err, expected)
		}
	}
}

func TestOneReportCannotOverruleItsPeers(t *testing.T) {
	sources := buildSurvivors(seat, 2, 10, 8)
	if sources[0].RequiredHeights[1] = 0; sources.reconcileClaims() != nil || sources[0].RequiredHeights[1] != 8 {
		t.Errorf("the required heights are %v, expected the peer's", sources[0].RequiredHeights)
	}
	if sources[0].SeatShard = 1; sources.reconcileClaims() == nil {
		t.Error("two seats for one epoch were accepted")
	}
}

func TestExecutorsBaseMustNotPassAnyShardsCheckpoint(t *testing.T) {
	for minHeight, isValid := range map[uint64]bool{10: true, 11: false} {
		executor := buildBackup(seat.Executor(0), 40, 0)
		executor.MinResumeHeight = minHeight
		p := &Plan{Collection: &ledger.Collection{}, executors: sourceList{executor}, Checkpoints: []ledger.Checkpoint{{Height: 30}, {Height: 10}}}
		if err := p.checkBases(); (err == nil) != isValid {
			t.Errorf("a store that resumes from block %d gives the error %v", minHeight, err)
		}
	}
}
