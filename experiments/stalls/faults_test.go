package stalls

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

// fault affects one node of each of roles in every cluster. The orderers have the index of the private collection's leader.
type fault struct {
	name       string
	roles      []ledger.Role
	start, end func(*sim.World, *sim.Node)
}

func delayMessages(w *sim.World, n *sim.Node) {
	for _, peer := range w.Network.ListHosts() {
		if w.Parameters.IsPathAllowed(n.ID, peer.GetID()) && peer != n.Host {
			w.Network.SetConditions(n.Host, peer, simnet.Conditions{MinDelay: 41 * time.Millisecond, MaxDelay: 42 * time.Millisecond})
		}
	}
}

func clearDelays(w *sim.World, _ *sim.Node) { w.Network.ClearConditions() }

var allRoles = []ledger.Role{ledger.RoleOrderer, ledger.RoleFilter, ledger.RoleExecutor}

var faults = []fault{
	{"kill", allRoles, func(_ *sim.World, n *sim.Node) { n.Crash(sim.KillProcess) }, func(_ *sim.World, n *sim.Node) { n.Restart() }},
	{"pause", allRoles, func(_ *sim.World, n *sim.Node) { n.Host.Pause() }, func(_ *sim.World, n *sim.Node) { n.Host.Resume() }},
	{"slow-orderer", []ledger.Role{ledger.RoleOrderer}, delayMessages, clearDelays},
	{"slow-filter", []ledger.Role{ledger.RoleFilter}, delayMessages, clearDelays},
}

// BenchmarkFaults reports the latencies of four windows: before a fault, at its start, during it, and after its end.
func BenchmarkFaults(b *testing.B) {
	const windowDuration = 3 * time.Second
	for _, injected := range faults {
		b.Run(injected.name, func(b *testing.B) {
			w, leaderIndex := startWorld(b, 2, 0), 0
			w.SendObservers = append(w.SendObservers, func(from, _ ledger.NodeID, message *wire.Message) {
				if message.GetProposal() != nil && ledger.CollectionID(message.Collection) == w.FindCollection("a").ID {
					leaderIndex = from.Index()
				}
			})
			runPhase(b, w, windowDuration)
			windows := [][][]*sim.Transaction{runPhase(b, w, windowDuration)}
			affected := w.ListNodes(func(n *sim.Node) bool {
				cluster := n.ID.Cluster()
				return slices.Contains(injected.roles, n.ID.Role()) &&
					slices.Contains([]ledger.NodeID{cluster.Orderer(leaderIndex), cluster.Filter(0, 0), cluster.Executor(0)}, n.ID)
			})
			// The simulated clients have no failover by latency.
			for _, n := range affected {
				w.AvoidedOrderers = append(w.AvoidedOrderers, n.ID)
			}
			runPhase(b, w, windowDuration/10)
			for _, act := range []func(*sim.World, *sim.Node){injected.start, func(*sim.World, *sim.Node) {}, injected.end} {
				for _, n := range affected {
					act(w, n)
				}
				windows = append(windows, runPhase(b, w, windowDuration))
			}
			require.NoError(b, w.RunFor(5*time.Second))
			for windowIndex, window := range windows {
				for index, collection := range w.Collections {
					reportLatencies(b, fmt.Sprintf("%s-window%d", collection.Name, windowIndex), window[index], 50, 99)
				}
			}
		})
	}
}
