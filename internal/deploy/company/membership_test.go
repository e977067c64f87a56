package company

import (
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/deploy/specfile"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
)

func (c ceremony) removeMembers(company string, options MembershipOptions, names ...string) error {
	options.Collection, options.OmittedMembers, options.ExchangeDirectory = "all", names, c.exchange
	return c.runStep(company, func(d *Directory) error {
		_, err := d.ChangeMembers(options)
		return err
	})
}

func (c ceremony) closeCollection(name string, omitted ...string) error {
	return c.runStep("a", func(d *Directory) error {
		_, err := d.CloseCollection(MembershipOptions{Collection: name, OmittedMembers: omitted})
		return err
	})
}

// listApprovedChanges returns the encoded changes that company has approved in "all".
func (c ceremony) listApprovedChanges(company string) (changes []string) {
	c.runSteps(company, func(d *Directory) error {
		for _, approval := range d.state.Collections["all"].Agreement.Approvals {
			changes = append(changes, string(approval.Change))
		}
		return nil
	})
	return changes
}

func TestInvalidChangeOfMembershipApprovesNothing(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	c.requireError(c.removeMembers("a", MembershipOptions{}), "names no member")
	c.requireError(c.removeMembers("a", MembershipOptions{}, "x"), "is not a member")
	c.requireError(c.removeMembers("a", MembershipOptions{}, "a"), "cannot omit itself")
	c.requireError(c.removeMembers("a", MembershipOptions{}, "b", "c"), "only a majority")
	c.requireError(c.removeMembers("a", MembershipOptions{Sender: "b"}, "c"), "wait for the key")
	c.requireError(c.closeCollection("a"), "private collection")
	c.requireError(c.closeCollection("a+b", "c"), "is not a member")
	c.requireNoError(c.removeMembers("a", MembershipOptions{IsCheckOnly: true}, "c"))
	if changes, paths := c.listApprovedChanges("a"), require.Value(filepath.Glob(filepath.Join(c.exchange, "*.members-*"))); len(changes)+len(paths) > 0 {
		t.Errorf("a has %d approvals and the messages %q", len(changes), paths)
	}
	c = startFormat2Ceremony(t)
	c.requireError(c.closeCollection("all"), "must first approve format 3")
}

func TestClosureIncludesOtherCollections(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	closeWithOthers := func(names ...string) error {
		return c.runStep("a", func(d *Directory) error {
			plan, err := d.CloseCollection(MembershipOptions{Collection: "a+b", IsAlone: true, OtherCollections: names})
			if err == nil && (len(plan.OtherPlans) != 1 || !slices.Contains(plan.OtherPlans[0].Dependents, "a+b")) {
				t.Errorf("the plan has %d other plans, expected one that names the dependent a+b", len(plan.OtherPlans))
			}
			return err
		})
	}
	c.requireError(closeWithOthers("all", "x"), `has no collection "x"`)
	c.requireError(closeWithOthers("all", "a"), "private collection")
	refusedCount := len(c.listApprovedChanges("a"))
	c.requireNoError(closeWithOthers("all"))
	if approvedCount := len(c.listApprovedChanges("a")); refusedCount != 0 || approvedCount != 1 {
		t.Errorf("all has %d approvals after the refusals and %d at the end, expected 0 and 1", refusedCount, approvedCount)
	}
}

func TestHoldEndNeedsClosureAndKeepsTheRetention(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	retainAll := func(retention Retention) error {
		return c.runStep("a", func(d *Directory) error {
			_, err := d.Retain("all", retention)
			return err
		})
	}
	c.requireNoError(retainAll(Retention{Versions: new(time.Hour)}))
	c.requireError(retainAll(Retention{EndsHold: true}), "needs a closed collection")
	c.requireNoError(c.closeCollection("all"))
	// The repetition approves nothing.
	for range 2 {
		c.requireNoError(retainAll(Retention{EndsHold: true}))
	}
	c.runSteps("a", func(d *Directory) error {
		directory := require.Value(d.join()).Directory
		if approved := directory.FindCollection(directory.ComputeCollectionID("all")).FindApprovedRetention(); approved.Revision != 2 || approved.Seconds != 3600 || !approved.EndsHold {
			t.Errorf("the approved retention is %v, expected revision 2 with 3600 seconds and ends_hold", approved)
		}
		return nil
	})
}

func TestRemovedMemberGetsNoLaterKey(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	listMessagesToRemoved := func() []string { return require.Value(filepath.Glob(filepath.Join(c.exchange, "*.to.c.*"))) }
	earlierMessages := listMessagesToRemoved()
	c.requireNoError(c.removeMembers("a", MembershipOptions{}, "c"))
	c.requireError(c.removeMembers("b", MembershipOptions{}, "c"), "pass --from a")

	// The second command finds the message again, as after a kill.
	backupPath := filepath.Join(c.root, "exchange")
	c.replaceTree(backupPath, c.exchange)
	c.requireNoError(c.removeMembers("b", MembershipOptions{Sender: "a"}, "c"))
	c.replaceTree(c.exchange, backupPath)
	c.requireNoError(c.removeMembers("b", MembershipOptions{Sender: "a"}, "c"))
	c.requireNoError(c.removeMembers("b", MembershipOptions{NeedsNewKey: true}, "c"))
	c.requireNoError(c.removeMembers("a", MembershipOptions{Sender: "b"}, "c"))
	if changes := c.listApprovedChanges("a"); len(changes) != 2 || !slices.Equal(changes, c.listApprovedChanges("b")) {
		t.Errorf("a has %d approvals, expected the same 2 as b", len(changes))
	}

	rotateKey := func(d *Directory) error {
		_, err := d.RotateKeys(c.exchange, []string{"all"})
		return err
	}
	c.requireNoError(c.writeUpdates("first"))
	c.requireError(c.runStep("a", rotateKey), "finish the change")
	c.runSteps("bc", rotateKey)
	if messages := listMessagesToRemoved(); !slices.Equal(messages, earlierMessages) {
		t.Errorf("c has the messages %q", messages)
	}
	c.requireError(c.runStep("b", func(d *Directory) error {
		_, err := d.AcceptKeys(c.exchange, "c")
		return err
	}), "does not share")
}

func TestRecoveryKeepsEveryClosure(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	companyPath, backupPath := filepath.Join(c.root, "a"), filepath.Join(c.root, "backup")
	c.replaceTree(backupPath, companyPath)
	c.requireNoError(c.closeCollection("all"))
	c.requireNoError(c.closeCollection("all", "c"))
	c.runSteps("a", func(d *Directory) error {
		spec := require.Value(specfile.Parse("", []byte("companies: [a, b, c]\nabandoned: [all]\ncollections: ["+allCollections+"]")))
		return errors.Join(d.ReplaceCollections(spec), c.propose(d))
	})
	c.requireNoError(c.writeUpdates("closed"))
	c.requireNoError(errors.Join(c.applyUpdate("closed", firstOrderer), c.applyUpdate("closed", "a-s0-orderer1")))
	c.replaceTree(companyPath, backupPath)
	c.runSteps("a", func(d *Directory) error {
		_, err := d.RecoverState([]string{c.getConfigPath(firstOrderer), c.getConfigPath("a-s0-orderer1")})
		return err
	})
	c.requireNoError(errors.Join(c.writeUpdates("recovered"), c.applyUpdate("recovered", firstOrderer)))
	directory := require.Value(ledger.NewDirectory(c.readConfig(firstOrderer).Directory, crypto.NewSuite()))
	if changes := directory.FindCollection(directory.ComputeCollectionID("all")).ListMembershipChanges(); len(changes) != 3 {
		t.Errorf("the orderer has %d closures, expected 3", len(changes))
	}
}

func TestClosureByHalfNamesTheRiskOfEarlierRelays(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	listWarnings := func(name string, omitted ...string) (warnings string) {
		c.runSteps("a", func(d *Directory) error {
			_, err := d.CloseCollection(MembershipOptions{Collection: name, OmittedMembers: omitted, IsCheckOnly: true})
			warnings = strings.Join(d.ListWarnings(), "\n")
			return err
		})
		return warnings
	}
	if warnings := listWarnings("a+b", "b"); warnings != "" {
		t.Errorf("the warnings in format 5 are %q, expected none", warnings)
	}
	c = startFormat2Ceremony(t)
	c.runSteps("a", approveWithoutStates(ledger.Format4))
	if warnings := listWarnings("a+b", "b"); !strings.Contains(warnings, "can double goods") {
		t.Errorf("the warnings of a closure by half are %q, expected one about earlier relays", warnings)
	}
	if warnings := listWarnings("a+b") + listWarnings("all", "c"); warnings != "" {
		t.Errorf("the warnings of closures by a majority are %q, expected none", warnings)
	}
}
