package sim

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"pinegate.example/cordon/internal/executor/export"
	"pinegate.example/cordon/internal/orderer"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"

	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/ledger"
)

// ChangeMembership starts the updates with which the approvers of change approve it. The first change of a collection
// selects the logs that the monitor compares: those of its approvers.
func (w *World) ChangeMembership(collection *ledger.Collection, change *ledger.MembershipChange) {
	if c := w.monitor.findChain(collection.ID); !slices.Contains(c.excluded, change.Approvers[0]) {
		c.owner = change.Approvers[0]
		c.excluded = slices.DeleteFunc(append(c.collection.ListMembers(), c.added...), change.HasApprover)
	}
	first := w.GetOperator(change.Approvers[0])
	secret, err := provision.GenerateKeySecret(first.Environment, first.Member.Directory.FindCollection(collection.ID))
	if err != nil {
		w.ReportViolation("generate a key: %w", err)
		return
	}
	for _, company := range change.Approvers {
		o := w.GetOperator(company)
		if change.Closes {
			o.ApproveChanges(change.EncodeChange(collection.ID, nil))
		} else {
			o.setMember(o.Member.ApproveRemoval(o.Environment, change, secret))
		}
		o.UpdateNodes(func(*Node) bool { return true })
	}
}

// isFollowedBy reports whether company's block at height must be the chain's.
func (c *chain) isFollowedBy(company ledger.CompanyID, height uint64) bool {
	return !slices.Contains(c.excluded, company) && c.headers[min(height-1, c.getTip().Height)].IsSharedWith(c.owner, company)
}

// hasMember reports whether company was ever a member, or its addition is approved.
func (c *chain) hasMember(company ledger.CompanyID) bool {
	return c.collection.HasMember(company) || slices.Contains(c.added, company)
}

// ApproveAddition starts the updates with which the members of collection add company. The returned function waits
// for the join block at their executors, and starts the updates with which company joins.
func (w *World) ApproveAddition(collection *ledger.Collection, company ledger.CompanyID) (joinCollection func() error, _ error) {
	c, newcomer := w.monitor.findChain(collection.ID), w.GetOperator(company)
	first := w.GetOperator(c.owner)
	collection = first.Member.Directory.FindCollection(collection.ID)
	addition, err := first.Member.BuildAddition(collection, newcomer.Member.Manifest)
	secret, secretErr := provision.GenerateKeySecret(first.Environment, collection)
	if err = errors.Join(err, secretErr); err != nil {
		return nil, err
	}
	approvedMembers := make([]*provision.Member, len(addition.Approvers))
	var approvalErr error
	for index, approver := range addition.Approvers {
		o := w.GetOperator(approver)
		approvedMembers[index], err = o.Member.ApproveAddition(o.Environment, addition, newcomer.Member.Manifest, secret)
		if err != nil && (!errors.Is(err, provision.ErrOpenDependent) || !w.isExcludedFromDependency(approver, collection.ID)) {
			w.ReportViolation("company %d refused to add company %d to %s: %w", approver, company, collection.Name, err)
		}
		approvalErr = errors.Join(approvalErr, err)
	}
	if approvalErr != nil {
		return nil, approvalErr
	}
	c.added = append(c.added, company)
	var manifests []*wire.Company
	for index, approver := range addition.Approvers {
		o := w.GetOperator(approver)
		o.Member = approvedMembers[index]
		o.UpdateNodes(func(*Node) bool { return true })
		manifests = append(manifests, o.Member.Manifest)
	}
	return func() error {
		if err := w.RunUntil(ConvergenceTimeout, "the join block", func() bool { return c.getTip().FindJoinHeight(company) > 0 }); err != nil {
			return err
		}
		joinBlock := c.headers[c.getTip().FindJoinHeight(company)]
		states, roots, err := w.exportStates(collection.ID, joinBlock)
		if err != nil {
			return err
		}
		invitation := provision.Invitation{Descriptor: first.Member.GetAgreement(collection.ID).Descriptor, JoinBlock: joinBlock.Encoded, StateRoots: roots}
		if newcomer.Member, err = newcomer.Member.AcceptInvitation(newcomer.Environment, invitation, secret, manifests); err != nil {
			return err
		}
		newcomer.installCollection(newcomer.Member.Directory.FindCollection(collection.ID), states)
		return nil
	}, nil
}

// isExcludedFromDependency reports whether the monitor has recorded company's removal from a dependency of the collection with id.
// Only such a company may refuse an addition to that collection, whose other members could then form a quorum without it.
func (w *World) isExcludedFromDependency(company ledger.CompanyID, id ledger.CollectionID) bool {
	dependent := w.GetOperator(company).Member.Directory.FindCollection(id)
	return slices.ContainsFunc(w.monitor.chains, func(c *chain) bool {
		return dependent.HasSuperset(c.collection.ID) && slices.Contains(c.excluded, company)
	})
}

// exportStates returns each shard's records after joinBlock, and requires that all honest executors export the same ones.
func (w *World) exportStates(id ledger.CollectionID, joinBlock *ledger.Header) ([][]records.GenesisRecord, []ledger.Hash, error) {
	states, roots := make([][]records.GenesisRecord, w.Parameters.ShardCount), make([]ledger.Hash, w.Parameters.ShardCount)
	addition := joinBlock.Change.GetAddition()
	for _, n := range w.ListNodes(func(n *Node) bool {
		return n.ID.Role() == ledger.RoleExecutor && !n.isByzantine && slices.Contains(addition.Approvers, n.ID.Cluster().Company)
	}) {
		for deadline := w.Network.GetElapsed() + ConvergenceTimeout; ; {
			_, err := export.FindJoinBlock(records.NewStore(n.Store.Clone()), n.Directory, n.Directory.FindCollection(id), addition.GetCompany())
			if err == nil {
				break
			}
			if violation := w.RunFor(convergencePollPeriod); violation != nil || w.Network.GetElapsed() > deadline {
				return nil, nil, cmp.Or(violation, fmt.Errorf("%s: %w\n%s", n.ID, err, w.DescribeState()))
			}
		}
		state, root, err := n.exportState(id, joinBlock)
		shard := n.ID.Cluster().Shard
		if err != nil || roots[shard] != (ledger.Hash{}) && roots[shard] != root {
			return nil, nil, fmt.Errorf("the export of %s: %w", n.ID, cmp.Or(err, errors.New("another executor has other records")))
		}
		states[shard], roots[shard] = state, root
	}
	return states, roots, nil
}

func (n *Node) exportState(id ledger.CollectionID, header *ledger.Header) (state []records.GenesisRecord, root ledger.Hash, err error) {
	if err = export.VisitRecords(records.NewStore(n.Store.Clone()), n.Directory.FindCollection(id), header, func(record records.GenesisRecord) error {
		record.Key, record.Value = bytes.Clone(record.Key), bytes.Clone(record.Value)
		state = append(state, record)
		return nil
	}); err == nil {
		root, err = records.ComputeGenesisRoot(state)
	}
	return state, root, err
}

// installCollection is UpdateNodes for the first update with collection. states is its genesis, by shard.
func (o *Operator) installCollection(collection *ledger.Collection, states [][]records.GenesisRecord) {
	member := o.Member
	for _, n := range o.listUpdateOrder(func(*Node) bool { return true }) {
		o.addStep(func() {
			wasRunning := n.IsRunning()
			n.Crash(KillProcess)
			n.clearStorageErrors()
			var err error
			if role := n.ID.Role(); role == ledger.RoleOrderer {
				err = orderer.InitializeCollections(n.Store, []ledger.CollectionID{collection.ID})
			} else if role == ledger.RoleExecutor {
				_, err = records.NewStore(n.Store).InstallGenesisRecords(uint64(collection.ID), states[n.ID.Cluster().Shard])
			}
			if err != nil {
				o.world.ReportViolation("install %s at %s: %w", collection.Name, n.ID, err)
			}
			if o.updateNode(n, member); wasRunning {
				n.Restart()
			}
		})
	}
}

// isReportBeforeJoining excuses the messages that an added member's node gets before its update with the collection.
func (m *monitor) isReportBeforeJoining(report simnet.Misbehavior) bool {
	n := m.world.GetNode(report.Reporter.GetID())
	return strings.Contains(report.Cause.Error(), "collection") && slices.ContainsFunc(m.chains, func(c *chain) bool {
		return slices.Contains(c.added, n.ID.Cluster().Company) && n.Directory.FindCollection(c.collection.ID) == nil
	})
}
