package orderer

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

// The orderer has not run since the plan with the restart after block 2. The plan that has replaced that one needs no restart.
func TestPlanWithoutRestartDeletesBlocksThatAnEarlierOneAbandoned(t *testing.T) {
	c := startCluster(t)
	for range 4 {
		c.submit(firstClient, privateName, c.encodeSubmission(privateName, 1, nil))
		c.RunFor(time.Second)
	}
	self, id := c.subject.self, c.subject.collection.ID
	c.checkPosition(4)
	encoded := getConsortium().GetMember(1).EncodeOrdererDirectory()
	encoded.Restarts = []*wire.Restart{{Collection: uint64(id), Height: 2, LastPosition: 2, NextPosition: 2e14}}
	directory, host := require.Value(ledger.NewDirectory(encoded, c.Suite)), c.FindHost(self)
	for index := range c.orderers {
		c.FindHost(ownCluster.Orderer(index)).Crash()
	}
	require.NoError(t, ApplyRestorePlan(c.stores[self.Index()], directory, self, &wire.CollectionPlan{Collection: uint64(id)}))
	c.directories[self.Index()] = directory
	host.Restart()
	c.RunFor(time.Second)
	require.NoError(t, c.CheckFailures())
	if height := c.orderers[self.Index()].findLog(privateName).history.committed.Height; height != 2 {
		t.Errorf("the committed height is %d, expected 2", height)
	}
}
