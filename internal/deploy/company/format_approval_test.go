package company

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/deploy/nodestate"
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/deploy/specfile"
	"pinegate.example/cordon/internal/deploy/wiring"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
)

// proposeWithoutFormat sends the offers of v0.2.0.
func (c ceremony) proposeWithoutFormat(d *Directory) error {
	c.requireNoError(c.propose(d))
	for _, collection := range d.state.Collections {
		collection.Offer.Format = 0
	}
	return c.propose(d)
}

// startFormat2Ceremony founds the consortium in format 2, and bundles company a.
func startFormat2Ceremony(t *testing.T) ceremony {
	require.SkipIfShort(t)
	c := startCeremony(t)
	c.runSteps("abc", c.proposeWithoutFormat, c.sign, c.accept)
	c.runSteps("a", c.writeAllBundles)
	return c
}

func (c ceremony) listNodes() (names []string) {
	for _, path := range c.listPaths("bundles/a/*") {
		names = append(names, filepath.Base(path))
	}
	return names
}

// confirmRunningNodes confirms that nodes run this program, apart from the changes of alterState, which may be nil.
func (c ceremony) confirmRunningNodes(alterState func(*nodestate.State), nodes ...string) {
	c.Helper()
	for _, node := range nodes {
		state, nodeConfig := c.buildState(node), c.readConfig(node)
		state.NewestFormat, state.IsRunning, state.Revision = ledger.CurrentFormat, true, nodeConfig.Revision
		if alterState != nil {
			alterState(&state)
		}
		c.requireNoError(c.confirmSignedState(state, nodeConfig.Tls))
	}
}

func approveFormat(d *Directory) error {
	_, err := d.ApproveFormat(FormatOptions{})
	return err
}

// requireFormats compares the format of a collection's descriptor, and its approved one, in the configuration of node.
func (c ceremony) requireFormats(node, name string, expectedStart, expectedApproved ledger.Format) {
	c.Helper()
	directory := require.Value(ledger.NewDirectory(c.readConfig(node).Directory, crypto.NewSuite()))
	if collection := directory.FindCollection(directory.ComputeCollectionID(name)); collection.Format != expectedStart || collection.GetApprovedFormat() != expectedApproved {
		c.Errorf("at %s, %s starts in format %d and has format %d approved, expected %d and %d",
			node, name, collection.Format, collection.GetApprovedFormat(), expectedStart, expectedApproved)
	}
}

func TestFormatNeedsCurrentStateOfEveryNode(t *testing.T) {
	t.Parallel()
	const filter = "a-s0-row1-filter1"
	c := startFormat2Ceremony(t)
	c.updateNodes("routine", c.listNodes()...)
	c.confirmRunningNodes(nil, slices.DeleteFunc(c.listNodes(), func(node string) bool { return node == filter })...)
	c.requireError(c.runStep("a", approveFormat), "no confirmed state: "+filter)
	c.confirmRunningNodes(func(s *nodestate.State) { s.Revision = 0 }, filter)
	c.requireError(c.runStep("a", approveFormat), "not at revision 1: "+filter)
	c.confirmRunningNodes(func(s *nodestate.State) { s.NewestFormat = ledger.Format2 }, filter)
	c.requireError(c.runStep("a", approveFormat), "not restarted with the new program: "+filter)
	c.confirmCurrentStates(filter)
	c.requireError(c.runStep("a", approveFormat), "not running: "+filter)
	c.requireError(c.runStep("a", func(d *Directory) error {
		d.env.Now = d.env.Now.Add(maxStateAge)
		return approveFormat(d)
	}), "confirmed over 24 hours ago")
	// The node may have been rolled back since it wrote this state.
	c.confirmRunningNodes(func(s *nodestate.State) { s.WrittenAt = time.Now().Add(-2 * maxStateAge).Unix() }, filter)
	c.requireError(c.runStep("a", approveFormat), "by the node's clock: "+filter)

	for _, expected := range []ledger.Format{ledger.Format2, ledger.CurrentFormat} {
		c.confirmRunningNodes(nil, c.listNodes()...)
		options := FormatOptions{IsCheckOnly: expected == ledger.Format2}
		c.runSteps("a", func(d *Directory) error {
			names, err := d.ApproveFormat(options)
			if len(names) != 3 {
				t.Errorf("ApproveFormat(%+v) names %q, expected 3 collections", options, names)
			}
			return err
		})
		c.updateNodes(fmt.Sprint("format-", expected), c.listNodes()...)
		for _, node := range []string{firstExecutor, filter, firstOrderer} {
			c.requireFormats(node, "all", ledger.Format2, expected)
		}
	}
	c.requireApprovedEpochs(firstOrderer)
	c.runSteps("a", approveFormat, func(d *Directory) error {
		profile, err := require.Value(d.join()).BuildClientProfile(d.env, provision.ClientSpec{Name: "app"}, d.findOrdererAddress)
		if len(profile.GetDirectory().GetApprovals()) > 0 {
			t.Error("the client profile has an approval, which v0.2.0 cannot decode")
		}
		return err
	})
}

func TestFormatWaitsForReplacement(t *testing.T) {
	t.Parallel()
	c := startFormat2Ceremony(t)
	c.confirmRunningNodes(nil, c.listNodes()...)
	c.runSteps("a", func(d *Directory) error {
		return d.ReplaceExecutors(BundleOptions{Inventory: &wiring.Inventory{}, NodeNames: allExecutors[2:], OutputDirectory: filepath.Join(c.root, "new")})
	})
	c.requireError(c.runStep("a", approveFormat), "finish the replacement")
}

func TestNewCollectionStartsInLowestFormatOfItsMembers(t *testing.T) {
	t.Parallel()
	require.SkipIfShort(t)
	c := startCeremony(t)
	c.runSteps("ab", c.propose)
	c.runSteps("c", c.proposeWithoutFormat)
	c.runSteps("abc", c.sign, c.accept)
	c.runSteps("a", c.writeAllBundles)
	c.requireFormats(firstOrderer, "a+b", ledger.CurrentFormat, ledger.CurrentFormat)
	c.requireFormats(firstOrderer, "all", ledger.Format2, ledger.CurrentFormat)

	// Company c now has this program, but has not approved its format.
	c.runSteps("ac", c.proposePair, c.sign, c.accept)
	c.updateNodes("pair", firstOrderer)
	c.requireFormats(firstOrderer, "a+c", ledger.Format2, ledger.CurrentFormat)
}

func TestRepeatedProposalKeepsItsFormat(t *testing.T) {
	t.Parallel()
	c := startFormat2Ceremony(t)
	c.runSteps("c", func(d *Directory) error {
		return errors.Join(d.ApproveChanges(require.Value(d.join()).ListFormatChanges(ledger.CurrentFormat)...), d.saveState())
	})
	c.runSteps("ac", c.proposePair)
	c.runSteps("c", c.sign)
	c.confirmRunningNodes(nil, c.listNodes()...)
	c.runSteps("a", approveFormat, c.propose, c.sign)
	c.runSteps("ac", c.accept)
}

func TestRecoveryKeepsFormatApprovalBesideSeatChange(t *testing.T) {
	t.Parallel()
	c := startFormat2Ceremony(t)
	companyPath, backupPath := filepath.Join(c.root, "a"), filepath.Join(c.root, "backup")
	c.replaceTree(backupPath, companyPath)
	c.replaceMachine(allOrderers[3], &wiring.Inventory{})
	c.updateNodes("seats", c.listNodes()...)
	c.confirmRunningNodes(nil, c.listNodes()...)
	c.runSteps("a", approveFormat)
	c.updateNodes("lost", allOrderers[2])
	c.replaceTree(companyPath, backupPath)
	c.requireNoError(c.recoverFromNodes(allOrderers[:3]...))
	c.confirmCurrentStates(allOrderers[3])
	c.updateNodes("recovered", allOrderers...)
	c.requireFormats(firstOrderer, "all", ledger.Format2, ledger.CurrentFormat)
}

func TestApprovalClosesUnstartedCollectionThatFormat2HasAbandoned(t *testing.T) {
	t.Parallel()
	c := startFormat2Ceremony(t)
	spec := require.Value(specfile.Parse("", []byte("companies: [a, b, c]\nabandoned: [all, a+b]\ncollections: ["+allCollections+"]")))
	abandon := func(d *Directory) error { return errors.Join(d.ReplaceCollections(spec), c.propose(d)) }
	c.runSteps("a", abandon)
	directory := require.Value(ledger.NewDirectory(c.readConfig(firstOrderer).Directory, crypto.NewSuite()))
	c.confirmRunningNodes(func(state *nodestate.State) {
		state.Collections = []nodestate.Collection{{ID: directory.ComputeCollectionID("all"), IsStarted: true}}
	}, c.listNodes()...)
	c.runSteps("a", func(d *Directory) error {
		_, err := d.ApproveFormat(FormatOptions{IsCheckOnly: true})
		if warnings := d.ListWarnings(); len(warnings) != 1 || !strings.Contains(warnings[0], `closes the abandoned collection "a+b"`) {
			t.Errorf("the check has the warnings %q, expected one of the closure", warnings)
		}
		return err
	})
	c.runSteps("a", approveFormat)
	c.requireNextSteps(`the abandoned collections ["all"] are open`, "cordon company update")
	c.runSteps("a", func(d *Directory) error {
		for name, expectedCount := range map[string]int{"all": 0, "a+b": 1} {
			collection := require.Value(d.join()).Directory.FindCollection(directory.ComputeCollectionID(name))
			if count := len(collection.ListMembershipChanges()); count != expectedCount {
				t.Errorf("%s has %d closures, expected %d", name, count, expectedCount)
			}
		}
		return nil
	}, abandon)
	c.requireNextSteps("cordon company update")
}
