package company

import (
	"os"
	"strings"
	"testing"
	"time"

	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/deploy/nodestate"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
)

func approveWithoutStates(format ledger.Format) func(*Directory) error {
	return func(d *Directory) error {
		if err := d.ApproveChanges(require.Value(d.join()).ListFormatChanges(format)...); err != nil {
			return err
		}
		return d.saveState()
	}
}

func TestNewMemberMustHaveApprovedTheFormatOfTheAddingCompany(t *testing.T) {
	t.Parallel()
	c := startFormat2Ceremony(t)
	publishManifest := func(d *Directory) error { return d.PublishManifest(c.exchange) }
	checkAddition := func(d *Directory) error {
		_, err := d.ChangeMembers(MembershipOptions{Collection: "a+b", AddedMember: "c", ExchangeDirectory: c.exchange, IsCheckOnly: true})
		return err
	}
	c.runSteps("ac", approveWithoutStates(ledger.Format3), publishManifest)
	c.runSteps("a", checkAddition, approveWithoutStates(ledger.Format4))
	c.requireError(c.runStep("a", checkAddition), "does not show that it has approved format 4")

	path := GetManifestPath(c.exchange, "c")
	forged := strings.Replace(string(require.Value(os.ReadFile(path))), `"approved": 3`, `"approved": 4`, 1)
	c.requireNoError(os.WriteFile(path, []byte(forged), 0o644))
	c.requireError(c.runStep("a", checkAddition), "does not show that it has approved format 4")

	c.runSteps("c", approveWithoutStates(ledger.Format4), publishManifest)
	c.runSteps("a", checkAddition)
}

func TestStatusListsUpdateAfterChangeOfDirectoryWithoutIssuedDigest(t *testing.T) {
	t.Parallel()
	c := startFormat2Ceremony(t)
	deleteDigest := func(d *Directory) error {
		d.state.IssuedDigest = nil
		return d.saveState()
	}
	c.runSteps("a", deleteDigest)
	c.requireNextSteps()
	c.runSteps("a", func(d *Directory) error {
		private := require.Value(d.join()).Directory.FindCollection(d.company.Parameters.ComputeCollectionID("a"))
		d.state.Collections["a"].Agreement.LogRetention = private.BuildLogRetention(time.Hour)
		return d.saveState()
	})
	c.requireNextSteps("a change that no update has")
	// Version 0.3.0 approved its format without storing a digest.
	c.runSteps("a", approveWithoutStates(ledger.Format3), deleteDigest)
	c.requireNextSteps("a change that no update has")
}

// Version 0.3.0 refuses an unknown field of a configuration.
func TestOnlyBundleOfFormat4HasRequiredFormat(t *testing.T) {
	t.Parallel()
	for expected, c := range map[uint32]ceremony{0: startFormat2Ceremony(t), ledger.CurrentFormat.Encode(): startBundledCeremony(t)} {
		if actual := c.readConfig(firstExecutor).RequiredFormat; actual != expected {
			t.Errorf("the configuration has required_format %d, expected %d", actual, expected)
		}
	}
}

func TestNewPurgerNeedsFormat4OrConsent(t *testing.T) {
	t.Parallel()
	c := startFormat2Ceremony(t)
	retain := func(name string, hasConsent bool, purgers ...string) func(*Directory) error {
		return func(d *Directory) error {
			_, err := d.Retain(name, Retention{Log: new(time.Hour), Versions: new(time.Hour), Purgers: purgers, AllowsProtectedPurges: hasConsent})
			return err
		}
	}
	confirmFormat := func(s *nodestate.State) {
		s.Collections = []nodestate.Collection{{ID: require.Value(ledger.NewDirectory(c.readConfig(firstOrderer).Directory, crypto.NewSuite())).ComputeCollectionID("a+b"), Format: ledger.Format4}}
	}
	c.runSteps("a", approveWithoutStates(ledger.Format4), retain("a", false, "a"), retain("all", true, "b"), retain("all", false, "b"))
	c.confirmRunningNodes(confirmFormat, allOrderers[0])
	c.requireError(c.runStep("a", retain("a+b", false, "b")), "--purge-protected")
	c.confirmRunningNodes(confirmFormat, allOrderers[1])
	c.runSteps("a", retain("a+b", false, "b"))
}
