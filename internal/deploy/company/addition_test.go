package company

import (
	"path/filepath"
	"slices"
	"testing"

	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

// A member can sign any invitation. The new member accepts none that another member contradicts.
func TestContradictingInvitationsAreRefused(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	options := JoinOptions{Collection: "a+b", ExchangeDirectory: c.exchange}
	joinCollection := func(d *Directory) error { return d.JoinCollection(options, []string{"a", "b"}) }
	c.requireError(c.runStep("c", joinCollection), "has no key")
	c.runSteps("a", func(d *Directory) error {
		plan, err := d.ChangeMembers(MembershipOptions{Collection: "a+b", AddedMember: "c", ExchangeDirectory: c.exchange})
		if len(plan.LostDependencies) > 0 || plan.SameMembers != "all" || plan.NeedsAddedMember {
			t.Errorf("the plan is %+v, expected no lost dependency, the members of all, and no pause", plan)
		}
		return err
	})
	c.runSteps("c", joinCollection, joinCollection)

	options.ExportPaths = []string{t.TempDir()}
	c.requireError(c.runStep("c", joinCollection), "wait for the invitation")
	c.runSteps("ab", func(d *Directory) error {
		c.requireNoError(d.refreshPeers(c.exchange))
		name := formatInvitationName(d.company.Parameters.ComputeCollectionID("a+b"), d.getName(), "c")
		m := require.Value(d.buildMessage(name, "c", provision.Invitation{StateRoots: []ledger.Hash{{d.getName()[0]}}}))
		return writeJSON(filepath.Join(c.exchange, name), m, 0o644)
	})
	c.requireError(c.runStep("c", joinCollection), `invitations of "a" and "b" differ`)
}

func TestExecutorsKnowUnfinishedAdditionUntilItIsAbandoned(t *testing.T) {
	t.Parallel()
	// Version 0.3.0 refuses an update with an unknown field.
	for format, expected := range map[ledger.Format][]string{ledger.Format3: nil, ledger.Format4: {"b+c"}} {
		c := startFormat2Ceremony(t)
		requireAdditions := func(output string, expected []string) {
			t.Helper()
			c.updateNodes(output, firstExecutor)
			if actual := c.readConfig(firstExecutor).UnfinishedAdditions; !slices.Equal(actual, expected) {
				t.Errorf("update %q in format %d has the unfinished additions %q, expected %q", output, format, actual, expected)
			}
		}
		abandonAddition := func(d *Directory) error { return d.AbandonAddition("b+c") }
		c.runSteps("a", approveWithoutStates(format), func(d *Directory) error {
			// A directory from a backup can have the key of a collection that the company has joined.
			d.state.JoinKeys = map[string][]*wire.CollectionSecret{"b+c": {{KeyEpoch: 1}}, "all": {{KeyEpoch: 1}}}
			return d.saveState()
		})
		requireAdditions("open", nil)
		c.requireNoError(c.closeCollection("all"))
		requireAdditions("closed", expected)
		c.runSteps("a", abandonAddition)
		c.requireError(c.runStep("a", abandonAddition), "no unfinished addition")
		requireAdditions("abandoned", nil)
	}
}

// A recovery from nodes that have only the first update keeps the new member's entry, but not the approval.
func TestOnlyRemovedMemberCannotBeAddedAgain(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	options := MembershipOptions{Collection: "a+b", AddedMember: "c", ExchangeDirectory: c.exchange}
	changeMembers := func(d *Directory) error {
		_, err := d.ChangeMembers(options)
		return err
	}
	c.runSteps("a", changeMembers, func(d *Directory) error {
		member := require.Value(d.join())
		collection := new(*member.Directory.FindCollection(member.Parameters.ComputeCollectionID("a+b")))
		collection.Approvals = nil
		_, err := member.BuildAddition(collection, d.getManifest("c").Company)
		return err
	})
	options = MembershipOptions{Collection: "a+b", OmittedMembers: []string{"c"}, ExchangeDirectory: c.exchange}
	c.runSteps("a", changeMembers)
	options = MembershipOptions{Collection: "a+b", AddedMember: "c", ExchangeDirectory: c.exchange}
	c.requireError(c.runStep("a", changeMembers), "cannot be added again")
}

// The backup is from between the two runs of "collection join".
func TestRecoveryEndsAnAdditionThatTheNodesHave(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	companyPath, backupPath := filepath.Join(c.root, "a"), filepath.Join(c.root, "backup")
	c.runSteps("a", func(d *Directory) error {
		d.state.JoinKeys = map[string][]*wire.CollectionSecret{"a+b": {{KeyEpoch: 1}}, "b+c": {{KeyEpoch: 1}}}
		return d.saveState()
	})
	c.replaceTree(backupPath, companyPath)
	c.updateNodes("lost", allOrderers...)
	c.replaceTree(companyPath, backupPath)
	c.requireNoError(c.recoverFromNodes(allOrderers...))
	c.runSteps("a", func(d *Directory) error {
		if len(d.state.JoinKeys) != 1 || d.state.JoinKeys["b+c"] == nil {
			t.Errorf("the recovered directory has %d unfinished additions, expected only that to b+c", len(d.state.JoinKeys))
		}
		return nil
	})
}
