package sim

import (
	"errors"
	"time"

	"pinegate.example/cordon/internal/daemon"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/orderer"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/kv/memorykv"
	"pinegate.example/cordon/internal/wire"
)

// ErrInjected is the storage error to inject. A node may stop with it.
var ErrInjected = errors.New("injected storage error")

// CrashMode is how a node stops.
type CrashMode uint8

// The crash modes.
const (
	// KillProcess closes the connections. Unsynced writes stay readable, and unsynced.
	KillProcess CrashMode = iota
	// ResetMachine closes the connections and keeps a random prefix of the unsynced writes.
	ResetMachine
	// LosePower is ResetMachine without notice to the peers.
	LosePower
)

// Node is one orderer, filter or executor.
type Node struct {
	ID ledger.NodeID
	// Config and Directory are what the node loads at its next start. They are read-only, and an update replaces them.
	Config    *wire.NodeConfig
	Directory *ledger.Directory
	// Factory builds the machine at each start. A wrapper that keeps the node
	// honest may be assigned directly; any other goes through MakeByzantine.
	Factory daemon.MachineFactory
	// Host is nil before World.Start.
	Host *simnet.Host
	// Store is nil for a filter.
	Store *memorykv.Store

	world       *World
	isByzantine bool
	// isReserved counts the node against its tier's bound for a benign fault.
	isReserved bool
	diskLoss   diskLoss
	// isRetiring is set from the retirement of an orderer's key until its new machine starts. hasRetiredKey stays set.
	isRetiring, hasRetiredKey bool
	// startedAt is the virtual time of the last start.
	startedAt time.Duration
	// wireVersion is the newest that the node supports from its next start.
	wireVersion wire.ProtocolVersion
}

// newMachine is the factory of an honest node.
func (w *World) newMachine(env node.Env, config *wire.NodeConfig, directory *ledger.Directory, store kv.Store) (node.Machine, error) {
	machine, err := daemon.NewMachine(env, config, directory, store)
	if o, isOrderer := machine.(*orderer.Orderer); isOrderer {
		o.SetBusyBytesPerSecond(w.BusyBytesPerSecond)
	}
	return machine, err
}

func (n *Node) buildMachine(env node.Env) (node.Machine, error) {
	w := n.world
	n.startedAt = w.Network.GetElapsed()
	w.Network.FindHost(n.ID).SetWireVersion(n.wireVersion)
	var store kv.Store
	if n.ID.Role() == ledger.RoleOrderer {
		store = &observedStore{Store: n.Store, node: n}
	} else if n.Store != nil {
		store = n.Store
	}
	config, directory := n.Config, n.Directory
	if restart := w.Network.FindHost(n.ID).RequestedRestart; restart != nil {
		config, directory = restart.Config, restart.Directory
	}
	machine, err := n.Factory(env, config, directory, store)
	if err == nil {
		w.monitor.readiness.observeStart(n, machine.GetStatus())
	}
	return machine, err
}

// IsRunning reports whether the node has a machine, which may be paused.
func (n *Node) IsRunning() bool { return n.Host != nil && n.Host.IsRunning() }

// GetStatus returns the machine's status, or the zero Status if the node is stopped.
func (n *Node) GetStatus() node.Status {
	if !n.IsRunning() {
		return node.Status{}
	}
	return n.Host.GetMachine().GetStatus()
}

// Crash stops the node. On a stopped node it still acts on the disk.
func (n *Node) Crash(mode CrashMode) {
	w := n.world
	w.Tracef("%s: crash, mode %d", n.ID, mode)
	if mode == LosePower {
		n.Host.CrashSilently()
	} else {
		n.Host.Crash()
	}
	if n.Store == nil || mode == KillProcess {
		return
	}
	unsyncedCount := n.Store.CountUnsyncedBatches()
	keptCount := w.Random.IntN(unsyncedCount + 1)
	w.Counters["event/unsynced batch lost"] += unsyncedCount - keptCount
	n.Store.Crash(keptCount)
}

// Restart starts the node if it is stopped, without any injected storage error.
func (n *Node) Restart() {
	if !n.IsRunning() {
		n.world.Tracef("%s: restart", n.ID)
		n.clearStorageErrors()
		n.Host.Restart()
	}
}

func (n *Node) clearStorageErrors() {
	if n.Store != nil {
		n.Store.SetWriteError(nil)
		n.Store.SetSyncError(nil)
	}
}

// CopyDisk returns the synced content of the node's disk, for RestoreDisk.
func (n *Node) CopyDisk() *memorykv.Store {
	backup := n.Store.Clone()
	backup.Crash(0)
	return backup
}

// EraseDisk stops the node and gives it an empty disk. It does nothing and
// returns false if the fault budget does not allow that.
func (n *Node) EraseDisk() bool { return n.replaceDisk(memorykv.New(), diskEmpty) }

// RestoreDisk is EraseDisk with a result of CopyDisk. The node is not told that its disk is old.
func (n *Node) RestoreDisk(backup *memorykv.Store) bool {
	return n.replaceDisk(backup.Clone(), diskOld)
}

func (n *Node) replaceDisk(store *memorykv.Store, loss diskLoss) bool {
	if !n.CanBecomeFaulty() {
		return false
	}
	n.world.Tracef("%s: disk replaced, empty=%v", n.ID, loss == diskEmpty)
	n.Host.Crash()
	n.Store, n.diskLoss = store, max(n.diskLoss, loss)
	if loss == diskOld {
		n.world.monitor.votes.exemptPastTerms(n.ID)
	}
	return true
}
