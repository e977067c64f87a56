package sim

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/wire"
)

// commitKeyTag and a collection ID form the key under which an orderer stores
// each committed header, with the height as its version.
const commitKeyTag = 'c'

// chain is the blocks of one collection that honest orderers have committed.
type chain struct {
	collection *ledger.Collection
	// owner is the member whose log the chain follows once the collection is closed. The logs of excluded are not checked.
	owner           ledger.CompanyID
	excluded, added []ledger.CompanyID
	isClosing       bool
	// committee orders the block after the tip.
	committee *consensus.Committee
	// pastCommittees is indexed by epoch.
	pastCommittees []*consensus.Committee
	// headers is indexed by height.
	headers []*ledger.Header
	// proposedAt holds the time of the first proposal of each encoded header.
	proposedAt map[string]time.Duration
}

func (c *chain) getTip() *ledger.Header { return c.headers[len(c.headers)-1] }

func (c *chain) hasSeat(cluster ledger.ClusterID) bool {
	return c.committee.GetCluster(cluster.Company) == cluster
}

type releaseKey struct {
	cluster              ledger.ClusterID
	collection, sequence uint64
}

// monitor checks the safety invariants on what honest nodes send, store and report.
type monitor struct {
	world     *World
	chains    []*chain
	votes     *voteMonitor
	readiness *readinessMonitor
	// statements holds the first statement that an honest node sent for each release.
	statements map[releaseKey][]byte
	// lastMessage skips the further destinations of one Send.
	lastMessage *wire.Message
	// The numbers of failures and misbehavior reports that have been checked.
	failureCount, misbehaviorCount int
}

func newMonitor(w *World) *monitor {
	m := &monitor{world: w, votes: newVoteMonitor(w), statements: map[releaseKey][]byte{}}
	m.readiness = &readinessMonitor{world: w, starts: map[*Node]*nodeStart{}}
	for _, collection := range w.Collections {
		m.chains = append(m.chains, &chain{
			collection: collection, owner: collection.Committee[0].Company, committee: consensus.NewCommittee(w.Parameters, collection),
			headers: []*ledger.Header{ledger.NewGenesisHeader(collection)}, proposedAt: map[string]time.Duration{},
		})
	}
	return m
}

// ListHeaders returns the committed headers of collection by height, from its genesis.
func (w *World) ListHeaders(collection *ledger.Collection) []*ledger.Header {
	return slices.Clip(w.monitor.findChain(collection.ID).headers)
}

// GetCommittee returns the committee that orders the next block of collection.
func (w *World) GetCommittee(collection *ledger.Collection) *consensus.Committee {
	return w.monitor.findChain(collection.ID).committee
}

func (m *monitor) findChain(id ledger.CollectionID) *chain {
	for _, c := range m.chains {
		if c.collection.ID == id {
			return c
		}
	}
	return nil
}

// isHonest reports whether id is a node that is not Byzantine, or one of World.Clients.
func (w *World) isHonest(id ledger.NodeID) bool {
	if n := w.GetNode(id); n != nil {
		return !n.isByzantine
	}
	return slices.ContainsFunc(w.Clients, func(c *Client) bool { return c.Host != nil && c.Host.GetID() == id })
}

// checkReports checks the calls of Env.Fail and Env.ReportMisbehavior since the last check.
func (m *monitor) checkReports() {
	w := m.world
	for ; m.failureCount < len(w.Network.Failures); m.failureCount++ {
		failure := w.Network.Failures[m.failureCount]
		if errors.Is(failure.Cause, ErrInjected) {
			w.Counters["event/node stopped by a storage error"]++
		} else if id := failure.Host.GetID(); w.isHonest(id) {
			w.ReportViolation("honest node %s failed: %w", id, failure.Cause)
		}
	}
	for ; m.misbehaviorCount < len(w.Network.Misbehaviors); m.misbehaviorCount++ {
		report := w.Network.Misbehaviors[m.misbehaviorCount]
		if reporter := report.Reporter.GetID(); w.isHonest(reporter) && w.isHonest(report.Peer) && !w.isReportOfRetiredKey(report) && !m.isReportBeforeJoining(report) {
			w.ReportViolation("%s reported the honest node %s: %w", reporter, report.Peer, report.Cause)
		}
		w.Counters["event/misbehavior report"]++
	}
}

func (m *monitor) observeMessage(from, to ledger.NodeID, message *wire.Message) {
	w, c := m.world, m.findChain(ledger.CollectionID(message.Collection))
	if proposal := message.GetProposal(); proposal != nil && c != nil {
		if _, isKnown := c.proposedAt[string(proposal.Header)]; !isKnown {
			c.proposedAt[string(proposal.Header)] = w.Network.GetElapsed()
		}
	}
	if c == nil || !c.hasMember(to.Cluster().Company) {
		// A rejection or an empty anchor repeats the collection ID that its receiver sent.
		isEcho := message.GetRejection() != nil || message.GetAnchor() != nil && message.GetAnchor().SizeVT() == 0
		if !isEcho && w.isHonest(from) {
			w.ReportViolation("%s sent %T of collection %d to the non-member %s", from, message.Body, message.Collection, to)
		}
		return
	}
	if message == m.lastMessage {
		return
	}
	m.lastMessage = message
	if log := w.contracts.deliveries; log != nil && log.collection.ID == c.collection.ID {
		log.observeMessage(from, to, message)
	}
	switch body := message.Body.(type) {
	case *wire.Message_Votes:
		m.votes.observeVotes(from, c.collection, body.Votes)
	case *wire.Message_Lane:
		if body.Lane.GetReport() != nil {
			w.Counters["event/lane report"]++
		} else if _, isUnreported := body.Lane.GetBody().(*wire.LaneMessage_UnreportedBatch); isUnreported || body.Lane.GetMissedBatch() {
			w.Counters["event/lane batch fetched by a voter"]++
		}
	case *wire.Message_TermStart:
		m.votes.observeReport(from, c.collection, body.TermStart.GetReport())
	case *wire.Message_Proposal:
		for _, report := range body.Proposal.Reports {
			m.votes.observeReport(from, c.collection, report)
		}
	case *wire.Message_Release:
		if w.isHonest(from) {
			m.observeRelease(from, body.Release)
		}
	case *wire.Message_Executor:
		if request := body.Executor.GetPartRequest(); request != nil && request.Part == 0 && request.Height == 0 {
			w.Counters["event/genesis transfer request"]++
		} else if body.Executor.GetRecordPage() != nil {
			w.Counters["event/state transfer page"]++
		} else if blocks := body.Executor.GetRecentBlocks().GetBlocks(); len(blocks) > 0 {
			w.Counters["event/recent block copied"] += len(blocks)
		} else if body.Executor.GetSliceRequest() != nil {
			w.Counters["event/slice request"]++
		}
	case *wire.Message_HistoryPage:
		w.Counters["event/block backfilled"] += len(body.HistoryPage.GetBlocks())
	case *wire.Message_Blocks:
		w.Counters["event/block fetched"] += len(body.Blocks.Blocks)
	}
}

// observeRelease requires that all honest executors and filters of a cluster send the same sequence.
func (m *monitor) observeRelease(from ledger.NodeID, release *wire.Release) {
	var statement wire.Statement
	if err := statement.UnmarshalVTUnsafe(release.Statement); err != nil {
		m.world.ReportViolation("%s sent an invalid statement: %w", from, err)
	}
	key := releaseKey{from.Cluster(), statement.Collection, statement.Sequence}
	if first, isKnown := m.statements[key]; !isKnown {
		m.statements[key] = bytes.Clone(release.Statement)
		if statement.ReplyCount == 0 {
			m.world.Counters["event/checkpoint"]++
		}
	} else if !bytes.Equal(first, release.Statement) {
		m.world.ReportViolation("release %d of %s differs from that of another honest node", statement.Sequence, from)
	}
}

// observedStore shows the monitor the headers that an orderer commits.
type observedStore struct {
	kv.Store
	node *Node
}

func (s *observedStore) Apply(batch *kv.Batch) error {
	for operation := range batch.All() {
		if key := operation.Key; len(key) == 9 && key[0] == commitKeyTag && operation.Kind == kv.OperationSet && !s.node.isByzantine {
			m := s.node.world.monitor
			c := m.findChain(ledger.CollectionID(binary.BigEndian.Uint64(key[1:])))
			if operation.Version < s.node.Directory.FindCollection(c.collection.ID).GetFirstHeight() {
				m.world.ReportViolation("%s stored block %d of %s, from before it was added", s.node.ID, operation.Version, c.collection.Name)
			}
			if !c.isFollowedBy(s.node.ID.Cluster().Company, operation.Version) {
				continue
			}
			if err := m.observeCommit(c, operation.Version, operation.Value); err != nil {
				m.world.ReportViolation("%s committed block %d of %s: %w", s.node.ID, operation.Version, c.collection.Name, err)
			}
		}
	}
	s.node.world.countClosingBlocks(batch)
	return s.Store.Apply(batch)
}

func (m *monitor) observeCommit(c *chain, height uint64, encoded []byte) error {
	if height < uint64(len(c.headers)) {
		if !bytes.Equal(c.headers[height].Encoded, encoded) {
			return errors.New("an honest orderer committed a different block at that height")
		}
		return nil
	}
	w, parent := m.world, c.getTip()
	directory := w.GetOperator(c.owner).Member.Directory
	header, err := w.Parameters.ParseHeader(directory.FindCollection(c.collection.ID), encoded)
	if err != nil {
		return err
	}
	c.headers = append(c.headers, header)
	if len(c.committee.Voters) == 1 {
		// A lone voter sends no proposal, and commits after two syncs.
		c.proposedAt[string(encoded)] = w.Network.GetElapsed()
	}
	w.Tracef("%s: block %d, term %d, %d transactions", c.collection.Name, height, header.Term, header.CountTransactions())
	w.Counters["event/block"]++
	w.Counters["event/leader change"] += int(header.Term - max(parent.Term, c.committee.GetFirstTerm()))
	if consensus.GetEpoch(header.Term) != c.committee.Epoch {
		return fmt.Errorf("it is of epoch %d, expected %d", consensus.GetEpoch(header.Term), c.committee.Epoch)
	}
	if header.EndsEpoch() {
		w.Counters["event/epoch"]++
		c.pastCommittees = append(c.pastCommittees, c.committee)
		c.committee = c.committee.BuildNext(directory, c.owner, header)
	}
	return errors.Join(w.Parameters.CheckExtends(header, parent), directory.VerifyChange(c.owner, header), m.checkVector(header, parent.ListOrderingMembers(c.owner)))
}

// checkVector requires that a dependency vector names committed blocks and is closed. members have ordered header.
func (m *monitor) checkVector(header *ledger.Header, members []ledger.CompanyID) error {
	for index, id := range header.Dependencies {
		target, height := m.findChain(id), header.DependencyHeights[index]
		if height > target.getTip().Height || target.headers[height].GetLastPosition() != header.DependencyPositions[index] {
			return fmt.Errorf("its vector names block %d of %s, which is uncommitted or ends at another position", height, target.collection.Name)
		}
		if header.GetRules().CopiesUnsharedEntries && !target.headers[height].IsSharedBy(members) {
			continue // A member lacks that block, so the rules do not close the vector over it.
		}
		for namedIndex, namedID := range target.headers[height].Dependencies {
			if ownIndex, found := header.FindDependency(namedID); found && header.DependencyHeights[ownIndex] < target.headers[height].DependencyHeights[namedIndex] {
				return fmt.Errorf("its vector is lower than that of block %d of %s", height, target.collection.Name)
			}
		}
	}
	return nil
}
