package company

import (
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
)

func TestRecoveryDuringRotationKeepsDirectorysOwnState(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	nodes := slices.Concat(allExecutors, allOrderers)
	c.retainLog(2 * time.Hour)
	c.updateNodes("all", nodes...)
	c.retainLog(5 * time.Hour)
	c.requireNoError(c.rotateKeys("a", "a"))
	c.updateNodes("shares", allExecutors...)
	restore := c.backUpDirectory()
	c.requireError(c.recoverFromNodes(nodes...), "update the orderers first")
	c.confirmCurrentStates(allExecutors...)
	c.updateNodes("approval", allExecutors...)
	keyCount := len(c.readConfig(firstExecutor).CollectionSecrets)

	restore()
	c.requireNoError(c.recoverFromNodes(nodes...))
	c.updateNodes("recovered", nodes...)
	c.requireLogRetention(firstOrderer, 5*time.Hour)
	if count := len(c.readConfig(firstExecutor).CollectionSecrets); count != keyCount {
		t.Errorf("the executor has %d keys, expected %d", count, keyCount)
	}
	c.requireRotationAndResharing()
}

func TestRecoveryRefusesOwnStateThatOrderersNeverHad(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	restore := c.backUpDirectory()
	c.updateNodes("lost1", allOrderers...)
	c.updateNodes("lost2")
	c.updateNodes("lost3", allExecutors...)
	restore()
	c.updateNodes("stale1")
	c.updateNodes("stale2")
	c.requireError(c.recoverFromNodes(slices.Concat(allExecutors, allOrderers)...), "restore it again")
}

func TestRecoveryFromOwnStateApprovesNoUnissuedKey(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	c.updateNodes("executors", allExecutors...)
	c.runSteps("ac", c.proposePair, c.sign, c.accept)
	c.requireNoError(c.rotateKeys("a", "a"))
	restore := c.backUpDirectory()
	c.updateNodes("lost", firstExecutor)
	restore()
	c.requireError(c.confirmStates("lost"), "cordon company recover")
	c.requireError(c.recoverFromNodes(allOrderers...), "update the orderers first")
	c.requireNoError(c.recoverFromNodes(append([]string{firstExecutor}, allOrderers...)...))
	c.updateNodes("recovered", firstExecutor)
	for _, node := range slices.Concat(allExecutors[1:], allOrderers) {
		c.requireNoError(c.applyAfterLoss("recovered", node))
	}
	for _, approval := range c.readConfig(firstOrderer).Directory.Approvals {
		if keyEpoch := require.Value(ledger.ParseChange(approval.Change)).KeyEpoch; keyEpoch != 0 {
			t.Errorf("the orderer has an approval of key epoch %d, which only one executor has", keyEpoch)
		}
	}
}
