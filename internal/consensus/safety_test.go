package consensus_test

import (
	"flag"
	"fmt"
	"testing"

	"pinegate.example/cordon/internal/require"
)

var useLargeBounds = flag.Bool("large-model", false, "model check with larger bounds, which takes minutes")

func TestNoConflictingBlocksAreFinalized(t *testing.T) {
	require.SkipIfShort(t)
	clusterCounts := []int{1, 2, 4}
	configurations := []bounds{
		{termCount: 4, maxHeight: 3, blockCount: 5},
		{termCount: 3, maxHeight: 2, blockCount: 3, hasLoss: true},
	}
	if *useLargeBounds {
		clusterCounts = []int{1, 4, 8}
		configurations = []bounds{
			{termCount: 4, maxHeight: 4, blockCount: 7},
			{termCount: 3, maxHeight: 3, blockCount: 4, hasLoss: true},
		}
	}
	for _, configuration := range configurations {
		for _, configuration.clusterCount = range clusterCounts {
			m := newModel(configuration, noWeakness)
			t.Run(fmt.Sprintf("%+v", configuration), func(t *testing.T) {
				t.Parallel()
				if violation := m.findViolation(); violation != nil {
					t.Fatalf("conflicting blocks are finalized:%s", violation)
				}
				if m.forkCount == 0 {
					t.Error("no reachable state has conflicting notarized blocks")
				}
				t.Logf("%d global states, %d with a fork, %d voter states", m.stateCount, m.forkCount, m.voterStateCount)
			})
		}
	}
}

func TestEachRuleIsNeededForSafety(t *testing.T) {
	require.SkipIfShort(t)
	for _, weakness := range []weakness{
		fewerVotersPerCluster, fewerClusters, secondVoteInRound, secondOpeningOfTerm,
		noReportCheck, finalizeInEarlierTerm, rejoinInSameTerm, complaintBeforeTermSync,
		epochEndsAtNotarization, closingBlocksEnterLog,
	} {
		for _, clusterCount := range []int{1, 2, 4} {
			if weakness == fewerClusters && clusterCount == 1 {
				continue
			}
			t.Run(fmt.Sprintf("%s/%d clusters", weakness, clusterCount), func(t *testing.T) {
				t.Parallel()
				hasLoss := weakness == rejoinInSameTerm || weakness == complaintBeforeTermSync
				m := newModel(bounds{clusterCount: clusterCount, termCount: 3, maxHeight: 2, blockCount: 3, hasLoss: hasLoss}, weakness)
				violation := m.findViolation()
				if violation == nil {
					t.Fatalf("no violation in %d global states", m.stateCount)
				}
				t.Logf("violation after %d global states:%s", m.stateCount, violation)
			})
		}
	}
}
