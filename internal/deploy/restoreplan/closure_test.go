package restoreplan

import (
	"testing"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

// buildSharedPlan returns a plan whose three voters have survived with block height.
func buildSharedPlan(id ledger.CollectionID, memberCount int, height uint64, hasVotes bool) *Plan {
	collection := &ledger.Collection{ID: id}
	for company := range ledger.CompanyID(memberCount) {
		collection.Committee = append(collection.Committee, ledger.ClusterID{Company: company + 1})
	}
	p := &Plan{Collection: collection, Tip: ledger.NewGenesisHeader(collection), orderers: buildSurvivors(seat, 3, height, 0)}
	p.Tip.Height, p.Tip.Dependencies, p.Tip.DependencyHeights = height, []ledger.CollectionID{1}, []uint64{0}
	for _, s := range p.orderers {
		s.tip, s.HasVotes = p.Tip, hasVotes
	}
	return p
}

func TestRestartCarriesAClosureUnlessADependentMayHaveReadOn(t *testing.T) {
	closure := (&ledger.MembershipChange{Approvers: []ledger.CompanyID{1}, Closes: true}).EncodeChange(1, nil)
	for name, test := range map[string]struct {
		hasVotes, dependentHasVotes bool
		dependentMemberCount        int
		readHeight                  uint64
		isRestarted                 bool
	}{
		"private dependent":                  {false, false, 1, 10, true},
		"the voters can order the closure":   {true, true, 1, 10, false},
		"a later block was read":             {false, true, 1, 11, false},
		"recovered shared dependent":         {false, true, 3, 10, true},
		"the partners may have a later read": {false, false, 3, 10, false},
		"the partners are a quorum alone":    {false, true, 4, 10, false},
	} {
		closed, dependent := buildSharedPlan(1, 5, 10, test.hasVotes), buildSharedPlan(3, test.dependentMemberCount, 7, test.dependentHasVotes)
		closed.Collection.Approvals = []*ledger.Approval{{Change: require.Value(ledger.ParseChange(wire.Encode(closure)))}}
		dependent.Collection.Supersets, dependent.Tip.DependencyHeights[0] = []ledger.CollectionID{1}, test.readHeight
		directory := &ledger.Directory{Collections: []*ledger.Collection{closed.Collection, dependent.Collection}}
		directory.OrdererFaults, directory.ShardCount = 1, 1
		require.NoError(t, PlanClosures(directory, []*Plan{closed, dependent}))
		if closed.NeedsRestart != test.isRestarted || closed.MayLoseWrites() != test.isRestarted || dependent.NeedsRestart {
			t.Errorf("%s: NeedsRestart is %t, with the obstacle %q", name, closed.NeedsRestart, closed.closureObstacle)
		}
	}
}
