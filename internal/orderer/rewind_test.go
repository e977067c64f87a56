package orderer

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

// buildRestartHeader returns the restart after parent, with an unsigned change.
func (c *testCluster) buildRestartHeader(parent *ledger.Header) *ledger.Header {
	seat := ledger.BuildSeat(getConsortium().GetMember(1).Manifest, 0)
	seat.Revision = uint32(len(parent.Restarts)) + 1
	change := &wire.SignedChange{Change: wire.Encode(&wire.Change{Collection: parent.Collection, Seat: seat})}
	return require.Value(c.NewRestartHeader(parent, consensus.GetRestartTerm(parent), change, 0, time.Unix(1, 0)))
}

// The orderer has 4 blocks, and has not run since the plan with the restart after block 2.
func TestPlanDeletesBlocksThatAnEarlierOneAbandoned(t *testing.T) {
	for name, hasRestart := range map[string]bool{"without a restart": false, "with a second restart": true} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			for range 4 {
				c.submit(firstClient, privateName, c.encodeSubmission(privateName, 1, nil))
				c.RunFor(time.Second)
			}
			c.checkPosition(4)
			self, restart := c.subject.self, c.buildRestartHeader(c.subject.history.getHeader(2))
			plan := &wire.CollectionPlan{Collection: restart.Collection, MinHeight: 3}
			if hasRestart {
				restart = c.buildRestartHeader(restart)
				plan.Restart = &wire.Block{Header: restart.Encoded}
			}
			encoded := getConsortium().GetMember(1).EncodeOrdererDirectory()
			encoded.Restarts = restart.Restarts
			directory, store := require.Value(ledger.NewDirectory(encoded, c.Suite)), c.stores[self.Index()]
			for index := range c.orderers {
				c.FindHost(ownCluster.Orderer(index)).Crash()
			}
			checkError(t, CheckRestorePlan(store, directory, self, plan), "ends at block 2")
			require.NoError(t, ApplyRestorePlan(store, directory, self, plan))
			c.directories[self.Index()] = directory
			c.FindHost(self).Restart()
			c.RunFor(time.Second)
			require.NoError(t, c.CheckFailures())
			if height := c.orderers[self.Index()].findLog(privateName).history.committed.Height; height != 2 {
				t.Errorf("the committed height is %d, expected 2", height)
			}
		})
	}
}
