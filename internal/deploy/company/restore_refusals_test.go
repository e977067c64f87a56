package company

import (
	"path/filepath"
	"testing"

	"pinegate.example/cordon/internal/deploy/wiring"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

func (c ceremony) writeRestoreWith(lostConfigs ...*wire.NodeConfig) error {
	return c.runStep("a", func(d *Directory) error {
		return d.WriteRestore(require.Value(c.planRestore(d, restoreInput{})), RestoreOptions{
			UpdateOptions: UpdateOptions{OutputDirectory: filepath.Join(c.root, "restore")}, AcceptedLoss: "a:0", LostConfigs: lostConfigs,
		})
	})
}

func TestRestoreRefusesKeyBackupOfReplacedNode(t *testing.T) {
	t.Parallel()
	for _, node := range []string{allOrderers[2], allExecutors[2]} {
		c := startBundledCeremony(t)
		// The first executor's backup predates a resharing too, but it recovers its share from the transcript.
		retired, unreplaced := c.readConfig(node), c.readConfig(firstExecutor)
		c.replaceMachine(node, &wiring.Inventory{})
		c.requireError(c.writeRestoreWith(unreplaced, retired), node+" would refuse its update")
		c.requireNoError(c.writeRestoreWith(unreplaced, c.readConfig(node)))
	}
}

func TestRestoreNeedsRecoveryFromLaterSurvivor(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	restore := c.backUpDirectory()
	c.runSteps("a", (*Directory).RevokeOperators)
	c.updateNodes("lost", firstExecutor)
	restore()
	c.requireError(c.confirmStates("lost"), "cordon company recover")
	lostConfigs := []*wire.NodeConfig{c.readConfig(allOrderers[0]), c.readConfig(allOrderers[1])}
	c.requireError(c.writeRestoreWith(lostConfigs...), "config.json\" on each of "+firstExecutor)
	c.runSteps("a", func(d *Directory) error {
		_, err := d.RecoverState([]string{c.getConfigPath(firstExecutor)}, lostConfigs...)
		return err
	})
	c.requireNoError(c.writeRestoreWith(lostConfigs...))
	c.requireNoError(c.applyUpdate("restore", firstExecutor))
}

// An executor's update has an unsigned entry for each key after the first, which is no approval.
func TestRestoreAcceptsKeyBackupOfExecutorAfterKeyChange(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	c.runSteps("a", func(d *Directory) error {
		_, err := d.ChangeMembers(MembershipOptions{Collection: "a+b", AddedMember: "c", ExchangeDirectory: c.exchange})
		return err
	})
	c.updateNodes("added", firstExecutor)
	c.requireNoError(c.writeRestoreWith(c.readConfig(firstExecutor)))
	c.requireNoError(c.applyUpdate("restore", firstExecutor))
}
