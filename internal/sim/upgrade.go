package sim

import (
	"math/rand/v2"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// DrawFirstFormat returns the format in which RunSeed starts: format 2 for a third of the seeds, and formats 3 and 4 for a sixth each.
// Half of the nodes then start with the oldest wire version.
func DrawFirstFormat(seed uint64) ledger.Format {
	switch random := rand.New(rand.NewPCG(seed, 30)); {
	case random.IntN(3) == 0:
		return ledger.Format2
	case random.IntN(4) == 0:
		return ledger.Format3
	case random.IntN(6) < 2:
		return ledger.Format4
	default:
		return ledger.CurrentFormat
	}
}

// HasUpgrade reports whether RunSeed starts in an earlier format.
func HasUpgrade(seed uint64) bool { return DrawFirstFormat(seed) < ledger.CurrentFormat }

// SetWireVersion installs a program whose newest wire version is version. It restarts a running node.
func (n *Node) SetWireVersion(version wire.ProtocolVersion) {
	if n.wireVersion = version; n.IsRunning() {
		n.Crash(KillProcess)
		n.Restart()
	}
}

// UpgradeNodes starts to install the current program on the company's nodes, one at a time. It rolls some back first.
func (o *Operator) UpgradeNodes() {
	w := o.world
	var repeated []*Node
	addInstallation := func(n *Node, version wire.ProtocolVersion) { o.addStep(func() { n.SetWireVersion(version) }) }
	for _, index := range w.Random.Perm(len(w.Nodes)) {
		if n := w.Nodes[index]; n.ID.Cluster().Company == o.Member.GetID() && n.wireVersion != wire.CurrentVersion {
			if addInstallation(n, wire.CurrentVersion); w.Random.IntN(8) == 0 {
				addInstallation(n, n.wireVersion)
				repeated = append(repeated, n)
			}
		}
	}
	for _, n := range repeated {
		addInstallation(n, wire.CurrentVersion)
	}
}

// ApproveFormat approves ledger.CurrentFormat in each of the company's collections, and starts to update its nodes.
func (o *Operator) ApproveFormat() { o.ApproveFormatsThrough(ledger.CurrentFormat) }

// ApproveFormatsThrough is ApproveFormat for the changes up to format.
func (o *Operator) ApproveFormatsThrough(format ledger.Format) {
	o.world.Tracef("company %d approves format %d", o.Member.GetID(), format)
	o.ApproveChanges(o.Member.ListFormatChanges(format)...)
	o.UpdateNodes(func(*Node) bool { return true })
}

// startUpgrade makes each company install the current program and then approve its format, at times of its own.
// A company may end the run before either step. The returned function stops that, and completes the updates at once.
func (w *World) startUpgrade() (stop func()) {
	if !w.hasUpgrade {
		return func() {}
	}
	isStopped, hasApproved := false, map[*Operator]bool{}
	var runOnceIdle func(o *Operator, step func())
	runOnceIdle = func(o *Operator, step func()) {
		w.Network.Schedule(w.drawDuration(10*time.Millisecond, time.Second), func() {
			switch {
			case isStopped:
			case o.IsIdle():
				step()
			default:
				runOnceIdle(o, step)
			}
		})
	}
	for _, o := range w.operators {
		runOnceIdle(o, func() {
			o.UpgradeNodes()
			runOnceIdle(o, func() {
				hasApproved[o] = true
				o.ApproveFormat()
			})
		})
	}
	return func() {
		isStopped = true
		for _, o := range w.operators {
			if o.completeUpdates(); len(hasApproved) > 0 && !hasApproved[o] {
				w.lateApprovers = append(w.lateApprovers, o)
			}
		}
	}
}

// completeFormatApprovals requires convergence with a partial approval, and then makes the other companies approve.
// Orderers repeat their offer until then, so the world cannot become quiescent earlier.
func (w *World) completeFormatApprovals() error {
	if len(w.lateApprovers) == 0 {
		return nil
	}
	if err := w.awaitEqualHeights(); err != nil {
		return err
	}
	for _, o := range w.lateApprovers {
		o.UpgradeNodes()
		o.completeUpdates()
		o.ApproveFormat()
		o.completeUpdates()
	}
	w.lateApprovers = nil
	return nil
}
