package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/submission"
)

// HasMembershipChanges reports whether RunSeed ends with RunMembershipChanges, as it does for a quarter of the seeds.
func HasMembershipChanges(seed uint64) bool { return rand.New(rand.NewPCG(seed, 36)).IntN(4) == 0 }

// membershipChangeKind starts a change that concerns company. It returns nil if that is impossible, and otherwise its last step.
type membershipChangeKind struct {
	name  string
	start func(w *World, c *chain, company ledger.CompanyID) (finishChange func() error)
}

var membershipChangeKinds = []membershipChangeKind{
	{"member added", (*World).startAddition}, {"member removed", (*World).startRemoval}, {"collection closed", (*World).startClosure},
}

// RunMembershipChanges makes up to changeCount random changes of members, each under load and faults, and repeats the
// checks of replicas and history after each. No transaction may be pending.
func (w *World) RunMembershipChanges(changeCount int) error {
	for attempt := 0; changeCount > 0 && attempt < 64; attempt++ {
		kind, c := membershipChangeKinds[drawWeighted(w.Random, 16, 2, 1)], drawElement(w.Random, w.monitor.chains)
		company := drawElement(w.Random, w.operators).Member.GetID()
		if c.getTip().HasOneSeat() {
			continue
		}
		finishChange := kind.start(w, c, company)
		if finishChange == nil {
			continue
		}
		w.Tracef("%s: %s, company %d", c.collection.Name, kind.name, company)
		w.Counters["change/"+kind.name]++
		changeCount--
		if err := w.completeMembershipChange(finishChange); err != nil {
			return fmt.Errorf("%s in %s, company %d: %w", kind.name, c.collection.Name, company, err)
		}
	}
	// No event follows a skipped change, so nothing else would return its violation.
	return w.violation
}

func (w *World) completeMembershipChange(finishChange func() error) error {
	runLoad := func() error { return w.runLoad(20) }
	for _, runStep := range []func() error{
		w.runUpdatesWithFaults, finishChange, w.runUpdatesWithFaults, w.AwaitReceipts, w.AwaitConvergence,
		w.issueProfilesToAddedMembers, runLoad, w.runUpdatesWithFaults, w.AwaitReceipts, w.readBack, w.AwaitConvergence, w.checkReplicas, w.checkHistory,
	} {
		if err := runStep(); err != nil {
			return err
		}
	}
	return nil
}

// runUpdatesWithFaults ends with every node updated and running.
func (w *World) runUpdatesWithFaults() error {
	stopLoad, stopFaults := w.StartLoad(time.Second), w.StartFaults()
	err := w.RunFor(w.drawDuration(100*time.Millisecond, 3*time.Second))
	stopLoad()
	stopFaults()
	for _, o := range w.operators {
		o.completeUpdates()
	}
	w.Network.Heal()
	w.Network.ClearConditions()
	w.restartNodes()
	return err
}

func (w *World) startAddition(c *chain, company ledger.CompanyID) func() error {
	if c.hasMember(company) || !c.getTip().GetRules().HasMembershipChanges || w.GetOperator(company).Member.GetApprovedFormat() < ledger.Format3 {
		return nil
	}
	if w.mustRefuseInvitation(c, company) {
		return nil
	}
	// ApproveAddition reports an unexpected refusal as a violation.
	joinCollection, _ := w.ApproveAddition(c.collection, company)
	return joinCollection
}

// mustRefuseInvitation reports whether company has left a quorum behind in a dependency of c, and would leave one in c too.
func (w *World) mustRefuseInvitation(c *chain, company ledger.CompanyID) bool {
	hasQuorumWithout := func(memberCount int) bool { return consensus.CountQuorumClusters(memberCount) < memberCount }
	dependent := w.GetOperator(c.owner).Member.Directory.FindCollection(c.collection.ID)
	return hasQuorumWithout(dependent.CountMembers()+1) && slices.ContainsFunc(w.monitor.chains, func(dependency *chain) bool {
		return dependent.HasSuperset(dependency.collection.ID) && slices.Contains(dependency.excluded, company) &&
			hasQuorumWithout(dependency.collection.CountMembers()+len(dependency.added))
	})
}

// startRemoval ends with the removed company closing its own log.
func (w *World) startRemoval(c *chain, company ledger.CompanyID) func() error {
	if !c.getTip().HasMember(company) {
		return nil
	}
	removal := w.buildMembershipChange(c, c.owner, false, company)
	if removal == nil {
		return nil
	}
	closure := w.buildMembershipChange(c, company, true, removal.Approvers...)
	// A company that leaves a quorum behind needs all of its own voters.
	if closure == nil || c.committee.CanContinueWithout(closure) && slices.ContainsFunc(w.Nodes, func(n *Node) bool {
		return n.ID.Cluster() == c.committee.GetCluster(company) && n.ID.Role() == ledger.RoleOrderer && n.isByzantine
	}) {
		return nil
	}
	w.ChangeMembership(c.collection, removal)
	return func() error {
		err := w.RunUntil(ConvergenceTimeout, "the removal", func() bool { return c.getTip().HasRemoved(company) })
		w.ChangeMembership(c.collection, closure)
		return err
	}
}

func (w *World) startClosure(c *chain, _ ledger.CompanyID) func() error {
	closure := w.buildMembershipChange(c, c.owner, true)
	if closure == nil {
		return nil
	}
	w.ChangeMembership(c.collection, closure)
	c.isClosing = true
	return func() error {
		return w.RunUntil(ConvergenceTimeout, "the closure", func() bool { return c.getTip().IsClosed() })
	}
}

// buildMembershipChange returns nil if the operator of approver would be refused.
func (w *World) buildMembershipChange(c *chain, approver ledger.CompanyID, closes bool, omitted ...ledger.CompanyID) *ledger.MembershipChange {
	member := w.GetOperator(approver).Member
	collection := member.Directory.FindCollection(c.collection.ID)
	change, err := member.BuildMembershipChange(collection, omitted, closes)
	// "cordon collection close" refuses to close only one collection of a cycle.
	if err != nil || closes && len(member.ListOpenCycle(collection, change)) > 0 {
		return nil
	}
	return change
}

// issueProfilesToAddedMembers leaves the clients of the earlier members with their old profiles.
func (w *World) issueProfilesToAddedMembers() error {
	for _, c := range w.Clients {
		o := w.GetOperator(c.Company)
		if len(c.directory.Collections) == len(o.Member.Directory.Collections) {
			continue
		}
		profile, err := o.Member.BuildClientProfile(o.Environment, provision.ClientSpec{Name: fmt.Sprintf("client%d", c.Index)}, getUnusedAddress)
		if err == nil {
			c.Identity, err = submission.NewIdentity(o.Environment.Suite, profile.SigningSeed, profile.Credentials)
		}
		if err == nil {
			c.directory, err = ledger.NewDirectory(profile.Directory, o.Environment.Suite)
		}
		if err != nil {
			return err
		}
		clear(c.sessions)
	}
	return nil
}

// canSubmitTo excludes the clients whose positions would not be those of the monitor's chain.
func (c *Client) canSubmitTo(collection *ledger.Collection) bool {
	chain := c.world.monitor.findChain(collection.ID)
	return c.directory.FindCollection(collection.ID) != nil && !slices.Contains(chain.excluded, c.Company) && (!chain.isClosing || c.Company == chain.owner)
}

// isReadable reports whether every client of reader has dependency in its profile, and no approved change has closed it to them.
func (w *World) isReadable(reader, dependency *ledger.Collection) bool {
	c, target := w.monitor.findChain(reader.ID), w.monitor.findChain(dependency.ID)
	return !c.isClosing && !target.isClosing && !slices.ContainsFunc(append(reader.ListMembers(), c.added...), func(company ledger.CompanyID) bool {
		return !dependency.HasMember(company) || slices.Contains(target.excluded, company)
	})
}
