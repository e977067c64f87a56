package client

import (
	"context"
	"sync"
	"testing"
	"time"

	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/wire"
)

// RunUnderRandomFaults repeats each of steps concurrently under the simulator's random faults, and once more after them.
// The steps share a client and the collection of all companies in the topology of seed, which has the contract installed.
// Each has its own stepIndex, from 0. Goroutines run the SDK, so a seed does not repeat its events.
func RunUnderRandomFaults(t *testing.T, seed uint64, installed Contract, steps ...func(t *testing.T, c *Client, collection string, stepIndex int)) {
	const faultDuration = 20 * time.Second
	topology := sim.DrawTopology(seed)
	world := require.Value(sim.NewWorld(seed, topology, sim.Options{UsesRealCrypto: true}))
	world.BusyBytesPerSecond = int(seed % 2)
	runWorld(t, world, func(t *testing.T, l *simulatedLedger) {
		chain, collection := &supplyChain{simulatedLedger: l}, topology.Collections[0].Name
		for index := range topology.Companies {
			approver := chain.openCompanyProfile(ledger.CompanyID(index+1), provision.ClientSpec{Name: "approver", AdministersContracts: true})
			require.Value(approver.ApproveContract(t.Context(), collection, installed))
			require.NoError(t, approver.Close())
		}
		c := l.openProfileWithDialer(provision.ClientSpec{Name: "application"}, l.dialUnreliably)
		var stopFaults func()
		l.runLocked(func() { stopFaults = world.StartFaults() })
		faults, cancel := context.WithCancel(t.Context())
		var workers sync.WaitGroup
		for _, runStep := range steps {
			workers.Go(func() {
				for stepIndex, isLast := 0, false; !isLast && !t.Failed(); stepIndex++ {
					isLast = faults.Err() != nil
					runStep(t, c, collection, stepIndex)
					time.Sleep(time.Second)
				}
			})
		}
		time.Sleep(faultDuration)
		l.runLocked(stopFaults)
		cancel()
		workers.Wait()
	})
}

// dialUnreliably returns a connection that ends with its link.
func (l *simulatedLedger) dialUnreliably(ctx context.Context, profile *wire.ClientProfile, directory *ledger.Directory, orderer ledger.NodeID) (connection, error) {
	dialed, err := l.dial(ctx, profile, directory, orderer)
	c := dialed.(*ledgerConnection)
	l.runLocked(func() { c.script.OnLinkDown = func(ledger.NodeID) { c.cancel() } })
	return c, err
}
