package company

import (
	"path/filepath"
	"testing"

	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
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
