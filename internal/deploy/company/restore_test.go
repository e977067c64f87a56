package company

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/deploy/restoreplan"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

// restoreInput describes the reports of an orderer's and an executor's backup of the company a, which hold no block.
type restoreInput struct {
	age time.Duration
	// modifyReport may be nil. It returns false to omit the collection.
	modifyReport func(role ledger.Role, report *wire.CollectionReport) bool
	skippedNames []string
	isSurvivor   bool
}

func (c ceremony) planRestore(d *Directory, input restoreInput) ([]*restoreplan.Plan, error) {
	var paths []string
	cluster := ledger.ClusterID{Company: d.company.GetID()}
	for _, node := range []ledger.NodeID{cluster.Orderer(0), cluster.Executor(0)} {
		report := &wire.StoreReport{Node: uint32(node), AuthorityKey: d.company.Manifest.AuthorityKey, TimeNs: time.Now().Add(-input.age).UnixNano()}
		report.IsSurvivor = input.isSurvivor
		for _, collection := range require.Value(d.join()).Directory.Collections {
			held := &wire.CollectionReport{Collection: uint64(collection.ID), Name: collection.Name}
			if node.Role() == ledger.RoleOrderer && len(collection.Committee) == 1 {
				held.RequiredHeights, held.PendingHeights = []uint64{0}, []uint64{0}
			}
			if input.modifyReport == nil || input.modifyReport(node.Role(), held) {
				report.Collections = append(report.Collections, held)
			}
		}
		paths = append(paths, filepath.Join(c.TempDir(), "report.json"))
		c.requireNoError(config.SaveStoreReport(paths[len(paths)-1], report))
	}
	return d.PlanRestore(paths, input.skippedNames)
}

// requireRestoreLine requires that the plan's line of collection contains expected.
func (c ceremony) requireRestoreLine(input restoreInput, collection, expected string) {
	c.Helper()
	c.requireNoError(c.runStep("a", func(d *Directory) error {
		plans, err := c.planRestore(d, input)
		description := restoreplan.Describe(plans, time.Now())
		for line := range strings.Lines(description) {
			if strings.HasPrefix(line, collection+": ") && strings.Contains(line, expected) && (expected == "nothing is lost" || !strings.Contains(line, "nothing is lost")) {
				return nil
			}
		}
		return fmt.Errorf("the plan is %q with the error %w, expected %q for %s", description, err, expected, collection)
	}))
}

func TestRestoreNamesImportedRecordsThatNoStoreHas(t *testing.T) {
	t.Parallel()
	c := startCeremony(t)
	c.requireNoError(c.importRecord("ab", "a+b", "value"))
	c.runSteps("abc", c.propose, c.sign, c.accept)
	c.requireRestoreLine(restoreInput{}, "a+b", "nothing is lost")
	withoutExecutors := restoreInput{modifyReport: func(role ledger.Role, _ *wire.CollectionReport) bool { return role == ledger.RoleOrderer }}
	c.requireRestoreLine(withoutExecutors, "a+b", "Supplying imported records")
	c.requireRestoreLine(withoutExecutors, "all", "nothing is lost")
}

func TestRestoreNamesBackupsOlderThanTheLogRetention(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	c.runSteps("a", func(d *Directory) error {
		_, err := d.Retain("a+b", Retention{Log: new(2 * time.Hour)})
		return err
	})
	c.requireRestoreLine(restoreInput{age: time.Hour}, "a+b", "nothing is lost")
	c.requireRestoreLine(restoreInput{age: 3 * time.Hour}, "a+b", "younger than the log retention")
	c.requireRestoreLine(restoreInput{age: 3 * time.Hour}, "all", "nothing is lost")
}

func TestOneCollectionsProblemDoesNotRefuseTheOthers(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	input := restoreInput{modifyReport: func(role ledger.Role, report *wire.CollectionReport) bool {
		if role == ledger.RoleOrderer && report.Name == "a+b" {
			report.Horizon = 40
		}
		return true
	}}
	planRestore := func(d *Directory) error {
		_, err := c.planRestore(d, input)
		return err
	}
	c.requireError(c.runStep("a", planRestore), "--skip-collection a+b")
	input.skippedNames = []string{"a+c"}
	c.requireError(c.runStep("a", planRestore), `no collection "a+c"`)
	input.skippedNames = []string{"a+b"}
	c.requireRestoreLine(input, "all", "nothing is lost")
}

// restoreOrderer writes a restore with the key backup lost, and returns the configuration that the orderer's new machine gets.
func (c ceremony) restoreOrderer(output string, lost *wire.NodeConfig) *wire.NodeConfig {
	c.Helper()
	c.requireNoError(c.runStep("a", func(d *Directory) error {
		plans, err := c.planRestore(d, restoreInput{})
		c.requireNoError(err)
		return d.WriteRestore(plans, RestoreOptions{
			UpdateOptions: UpdateOptions{OutputDirectory: filepath.Join(c.root, output)}, AcceptedLoss: "a:0", LostConfigs: []*wire.NodeConfig{lost},
		})
	}))
	return require.Value(config.ReadNodeConfig(filepath.Join(c.root, output, "a-s0-orderer0", provision.ConfigName)))
}

func TestReportedPositionUsesUpNoPositions(t *testing.T) {
	t.Parallel()
	const falsePosition = 1<<53 - 1
	c := startBundledCeremony(t)
	c.requireNoError(c.runStep("a", func(d *Directory) error {
		claimPosition := func(claimant ledger.Role) restoreInput {
			return restoreInput{modifyReport: func(role ledger.Role, report *wire.CollectionReport) bool {
				if role == claimant {
					report.Position = falsePosition
				}
				return true
			}}
		}
		if _, err := c.planRestore(d, claimPosition(ledger.RoleOrderer)); err == nil || !strings.Contains(err.Error(), "do not match its header") {
			t.Errorf("the plan with an orderer's false position has the error %v, expected a refusal", err)
		}
		plans, err := c.planRestore(d, claimPosition(ledger.RoleExecutor))
		c.requireNoError(err)
		c.requireNoError(d.WriteRestore(plans, RestoreOptions{UpdateOptions: UpdateOptions{OutputDirectory: filepath.Join(c.root, "restore")}, AcceptedLoss: "a:0"}))
		if position := ledger.Restarts(d.state.Collections["a"].Agreement.Restarts).GetPosition(); position == 0 || position > falsePosition/2 {
			t.Errorf("the log continues at position %d, expected one that is independent of the reported %d", position, uint64(falsePosition))
		}
		return nil
	}))
}

func TestSecondRestoreListsNoRestartThatItSupersedes(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	lost := c.readConfig("a-s0-orderer0")
	c.restoreOrderer("first", lost)
	c.requireNoError(c.runStep("a", func(d *Directory) error {
		lost.Directory.Restarts = d.state.Collections["a"].Agreement.Restarts
		return nil
	}))
	if restarts := c.restoreOrderer("second", lost).Directory.Restarts; len(lost.Directory.Restarts) != 1 || len(restarts) > 0 {
		t.Errorf("the key backup has the restarts %v, and the new machine gets %v", lost.Directory.Restarts, restarts)
	}
}

func TestRestoreAcceptsAnExpiredCertificateInAKeyBackup(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	lost := c.readConfig("a-s0-orderer0")
	c.requireNoError(c.runStep("a", func(d *Directory) error {
		authority := *d.company.TLSAuthority
		authority.Lifetime = time.Hour
		lost.Tls = require.Value(authority.IssueNode(d.env.Random, ledger.NodeID(lost.Node), 0, d.env.Now.Add(-48*time.Hour)))
		return nil
	}))
	c.restoreOrderer("restore", lost)
}

func TestRestoreNeedsRecoveryFromLaterKeyBackups(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	restore := c.backUpDirectory()
	c.runSteps("a", (*Directory).RevokeOperators)
	c.updateNodes("lost", allOrderers[:2]...)
	lostConfigs := []*wire.NodeConfig{c.readConfig(allOrderers[0]), c.readConfig(allOrderers[1])}
	restore()
	writeRestore := func(d *Directory) error {
		return d.WriteRestore(require.Value(c.planRestore(d, restoreInput{})), RestoreOptions{
			UpdateOptions: UpdateOptions{OutputDirectory: filepath.Join(c.root, "restore")}, AcceptedLoss: "a:0", LostConfigs: lostConfigs,
		})
	}
	c.requireError(c.runStep("a", writeRestore), "cordon company recover")
	c.updateNodes("same-revision")
	c.requireError(c.runStep("a", writeRestore), "cordon company recover")

	recoverState := func(sources ...*wire.NodeConfig) error {
		return c.runStep("a", func(d *Directory) error {
			_, err := d.RecoverState(nil, sources...)
			return err
		})
	}
	forged := c.readConfig(allOrderers[1])
	forged.Tls = lostConfigs[0].Tls
	c.requireError(recoverState(lostConfigs[0], forged), "keys of "+allOrderers[1])
	c.requireNoError(recoverState(c.readConfig(allOrderers[0]), c.readConfig(allOrderers[1])))
	c.runSteps("a", writeRestore)
	c.requireNoError(c.applyUpdate("restore", firstOrderer))
}

func TestNodeWithEarlierKeyBackupRecoversInLaterCollection(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	lostNodes := []string{firstOrderer, allOrderers[1], firstExecutor}
	c.runSteps("ac", c.proposePair, c.sign, c.accept)
	c.updateNodes("skipped")
	c.runSteps("a", func(d *Directory) error {
		options := RestoreOptions{UpdateOptions: UpdateOptions{OutputDirectory: filepath.Join(c.root, "restore")}, AcceptedLoss: "a:0"}
		for _, node := range lostNodes {
			options.LostConfigs = append(options.LostConfigs, c.readConfig(node))
		}
		return d.WriteRestore(require.Value(c.planRestore(d, restoreInput{})), options)
	})
	for _, node := range lostNodes {
		incomingCount, apply := c.countIncoming(node, ""), c.applyUpdate
		if node == allOrderers[1] {
			apply = c.applyAfterLoss
		}
		if c.requireNoError(apply("restore", node)); c.countIncoming(node, "") != incomingCount {
			t.Errorf("%s assumes that it has never run the collection", node)
		}
	}
	// A survivor has never voted in the collection, and need not recover.
	c.requireError(c.applyUpdate("restore", allOrderers[2]), `run "cordon node apply --after-loss"`)
}

func TestRestoreOfClosedSourceNeedsAnAcceptedLoss(t *testing.T) {
	for _, test := range []struct {
		format                  ledger.Format
		isClosedForAll, mayLose bool
	}{{ledger.Format4, true, true}, {ledger.Format4, false, false}, {ledger.Format3, true, false}} {
		collection := &ledger.Collection{Name: "a+b", Format: test.format}
		closed := &restoreplan.Plan{Collection: collection, Tip: ledger.NewGenesisHeader(collection), NeedsRestart: true}
		closed.Tip.Membership = &wire.Membership{Closed: true, ClosedForAll: test.isClosedForAll}
		private := &restoreplan.Plan{Collection: &ledger.Collection{Name: "a"}, Tip: ledger.NewGenesisHeader(collection), NeedsRestart: true}
		plans := []*restoreplan.Plan{private, closed}
		require.NoError(t, checkAcceptedLoss(plans, "a:0,a+b:0"))
		isComplete := strings.Contains(restoreplan.Describe(plans, time.Now()), "all of its records are recovered")
		if err := checkAcceptedLoss(plans, "a:0"); (err != nil) != test.mayLose || isComplete == test.mayLose {
			t.Errorf("%+v: the error is %v, and the plan reports every record: %t", test, err, isComplete)
		}
	}
}

// Over f retired keys of the first seat could commit no block after a restart either.
func TestRestoreRestartsNoCollectionThatCanNeverStart(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	c.runSteps("ac", c.proposePair, c.sign)
	c.acceptAndAbandonPair()
	input := restoreInput{modifyReport: func(role ledger.Role, report *wire.CollectionReport) bool {
		if role == ledger.RoleOrderer && report.Name == "a+c" {
			report.RequiredHeights, report.PendingHeights = []uint64{0}, []uint64{0}
		}
		return true
	}}
	c.replaceOrderers(allOrderers[0])
	c.requireRestoreLine(input, "a+c", "this company's copy is closed after position 0")
	c.replaceOrderers(allOrderers[1])
	c.requireRestoreLine(input, "a+c", "which precedes its closure. It may not answer again")
}
