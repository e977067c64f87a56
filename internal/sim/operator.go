package sim

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/storage/kv/memorykv"
	"pinegate.example/cordon/internal/wire"
)

// Operator changes one company's configuration, and updates its nodes one at a time, from the executors outward.
type Operator struct {
	// Member is the configuration that the next call of UpdateNodes hands out.
	Member      *provision.Member
	Environment provision.Environment

	world *World
	// steps holds what remains of the updates, in order.
	steps []func()
	// firstTrustedEpoch is the authority epoch at the last call of RetireAuthority.
	firstTrustedEpoch uint32
}

func newOperators(w *World) (operators []*Operator) {
	for _, member := range w.Consortium.Members {
		random := rand.NewChaCha8(sha256.Sum256(fmt.Append(nil, "operator", member.GetID())))
		env := provision.Environment{Random: random, Now: simnet.StartTime, Suite: member.Directory.Suite}
		// Concurrent worlds share the consortium, and a scenario may set the company's fields.
		member = new(*member)
		member.Company = new(*member.Company)
		operators = append(operators, &Operator{Member: member, Environment: env, world: w})
	}
	return operators
}

// GetOperator returns the operator of company.
func (w *World) GetOperator(company ledger.CompanyID) *Operator { return w.operators[company-1] }

// IsIdle reports whether every node has the last update.
func (o *Operator) IsIdle() bool { return len(o.steps) == 0 }

func (o *Operator) setMember(member *provision.Member, err error) {
	if err != nil {
		o.world.ReportViolation("change the configuration: %w", err)
		return
	}
	o.Member = member
}

// ApproveChanges adds approvals to Member.
func (o *Operator) ApproveChanges(changes ...*wire.Change) {
	for _, change := range changes {
		o.setMember(o.Member.ApproveChange(o.Environment, change))
	}
}

// MoveSeat starts to move the company's seat in collection to shard, and reports whether that is a change.
func (o *Operator) MoveSeat(collection *ledger.Collection, shard int) bool {
	change := o.Member.BuildSeatChange(collection, shard)
	if change != nil {
		o.world.Tracef("%s: company %d moves its seat to shard %d", collection.Name, o.Member.GetID(), shard)
		o.ApproveChanges(change)
		o.UpdateNodes(func(n *Node) bool { return n.ID.Role() == ledger.RoleOrderer })
	}
	return change != nil
}

// ReplaceOrderer starts to give an orderer a new key and usually an empty disk, if the fault budget allows it.
// Its old machine runs until the other nodes are updated, and that of a Byzantine one for good.
func (o *Operator) ReplaceOrderer(replaced *Node) bool {
	if !replaced.CanBecomeFaulty() || replaced.isRetiring {
		return false
	}
	o.world.Tracef("%s: key retired", replaced.ID)
	replaced.isRetiring, replaced.hasRetiredKey = true, true
	o.setMember(o.Member.ReplaceOrdererKey(o.Environment, replaced.ID))
	o.ApproveChanges(o.Member.ListSeatChanges()...)
	o.UpdateNodes(func(n *Node) bool { return n != replaced })
	if member := o.Member; !replaced.isByzantine {
		o.addStep(func() {
			// A machine that keeps its disk still counts against f until it is ready with its new key.
			replaced.diskLoss = max(replaced.diskLoss, diskEmpty)
			if o.world.Random.IntN(3) != 0 {
				replaced.replaceDisk(memorykv.New(), diskEmpty)
			}
			o.updateNode(replaced, member)
			replaced.isRetiring = false
			replaced.Restart()
		})
	}
	return true
}

// RefuseRetiredKeys starts the update that completes the replacements of orderers.
func (o *Operator) RefuseRetiredKeys() {
	o.setMember(o.Member.RefuseRetiredKeys(o.Environment))
	o.UpdateNodes(func(*Node) bool { return true })
}

// UpdateNodes starts to give Member's configuration to the company's nodes for which isSelected holds.
func (o *Operator) UpdateNodes(isSelected func(*Node) bool) {
	member := o.Member
	for _, n := range o.listUpdateOrder(isSelected) {
		o.addStep(func() { o.updateNode(n, member) })
	}
}

func (o *Operator) listUpdateOrder(isSelected func(*Node) bool) []*Node {
	w, member := o.world, o.Member
	nodes := w.ListNodes(func(n *Node) bool {
		return n.ID.Cluster().Company == member.GetID() && isSelected(n) && (!n.isRetiring || !n.isByzantine)
	})
	w.Random.Shuffle(len(nodes), func(a, b int) { nodes[a], nodes[b] = nodes[b], nodes[a] })
	slices.SortStableFunc(nodes, func(a, b *Node) int { return w.Parameters.GetDepth(b.ID) - w.Parameters.GetDepth(a.ID) })
	return nodes
}

func (o *Operator) updateNode(n *Node, member *provision.Member) {
	config, err := member.BuildNodeConfig(o.Environment, n.ID, getUnusedAddress)
	if err != nil {
		o.world.ReportViolation("update %s: %w", n.ID, err)
		return
	}
	if n.Config, n.Directory = config, member.Directory; n.IsRunning() {
		n.Crash(KillProcess)
		n.Restart()
	}
}

func (o *Operator) addStep(step func()) {
	if o.steps = append(o.steps, step); len(o.steps) == 1 {
		o.scheduleStep()
	}
}

func (o *Operator) scheduleStep() {
	o.world.Network.Schedule(o.world.drawDuration(time.Millisecond, 200*time.Millisecond), func() {
		if !o.IsIdle() {
			o.runStep()
		}
		if !o.IsIdle() {
			o.scheduleStep()
		}
	})
}

func (o *Operator) completeUpdates() {
	for !o.IsIdle() {
		o.runStep()
	}
}

func (o *Operator) runStep() {
	step := o.steps[0]
	o.steps = o.steps[1:]
	step()
}

// isReportOfRetiredKey excuses a replaced orderer for the signatures of its old machine.
func (w *World) isReportOfRetiredKey(report simnet.Misbehavior) bool {
	n := w.GetNode(report.Peer)
	return n != nil && n.hasRetiredKey && strings.HasSuffix(report.Cause.Error(), "invalid signature of "+n.ID.String())
}
