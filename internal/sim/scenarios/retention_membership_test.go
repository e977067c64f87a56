package scenarios

import (
	"bytes"
	"testing"
	"time"

	"pinegate.example/cordon/internal/bench/workload"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"
)

// advanceUntilErased does what "cordon retention advance" does at company 1, until its first executor has erased the collection's tip.
// It reads the collection in dependent only if isReadable is set.
func (s *scenario) advanceUntilErased(collection, dependent *ledger.Collection, isReadable bool) {
	s.t.Helper()
	position, executor := s.getTip(collection).GetLastPosition(), firstCluster.Executor(0)
	for deadline := s.Network.GetElapsed() + 3*time.Minute; s.getStatus(executor, collection).ErasedPosition < position; s.runFor(10 * time.Second) {
		s.requireTrue(s.Network.GetElapsed() < deadline, "position %d is not erased, and the status is %+v", position, s.getStatus(executor, collection))
		s.passCheckpoints(collection, 1)
		if isReadable {
			s.awaitReceipt(s.submitCopy(1, dependent, collection))
		}
		for height := s.getStatus(executor, dependent).CheckpointHeight; s.getStatus(executor, dependent).CheckpointHeight == height; {
			s.awaitReceipt(s.getClient(1).Submit(s.newArrival(workload.Get, dependent, workload.NewBalanceKey(s.findRecord(0))))[0])
			s.runFor(10 * time.Millisecond)
		}
	}
}

// The vector of a dependent that cannot read the collection never advances again.
func TestChangeOfMembersDoesNotBlockErasure(t *testing.T) {
	for name, test := range map[string]struct {
		changeMembers func(s *scenario, all, dependent *ledger.Collection)
		isReadable    bool
	}{
		"member is removed from the collection": {changeMembers: func(s *scenario, all, _ *ledger.Collection) {
			s.ChangeMembership(all, newRemoval(1, 2))
			s.awaitMembershipChange(all, newRemoval(1, 2))
		}},
		"member is added to the dependent": {changeMembers: func(s *scenario, _, dependent *ledger.Collection) {
			s.addMember(dependent, 4)
		}},
		"dependent is closed": {isReadable: true, changeMembers: func(s *scenario, _, dependent *ledger.Collection) {
			s.ChangeMembership(dependent, newClosure(1, 3))
			s.awaitMembershipChange(dependent, newClosure(1, 3))
		}},
		"member is removed and the dependent is closed": {isReadable: true, changeMembers: func(s *scenario, all, dependent *ledger.Collection) {
			s.ChangeMembership(all, newRemoval(1, 2))
			s.awaitMembershipChange(all, newRemoval(1, 2))
			s.ChangeMembership(dependent, newClosure(1))
			s.awaitMembershipChange(dependent, newClosure(1))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newScenario(t, 0, sim.NewTopology(1, 0, 1, 0, "a+b+c", "a+c", "d"))
			all, dependent := s.FindCollection("a+b+c"), s.FindCollection("a+c")
			s.startNodes()
			s.retainVersions(2*time.Second, 1, 2, 3)
			s.awaitReceipt(s.submitCopy(1, dependent, all))
			test.changeMembers(s, all, dependent)
			s.awaitReceipt(s.submitAdd(1, all, 0))
			s.advanceUntilErased(all, dependent, test.isReadable)
		})
	}
}

// The export comes from executors that have a base, and the new member's own base replaces that export.
func TestAddedMemberInstallsAndFetchesBases(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 0, sim.NewTopology(1, 0, 1, 0, "a+b", "c+d"))
	collection, added := s.FindCollection("a+b"), ledger.ClusterID{Company: 3}
	s.startNodes()
	s.retainVersions(2*time.Second, 1, 2)
	eraseNewWrite := func() {
		s.awaitReceipt(s.submitAdd(1, collection, 0))
		for position, count := s.getTip(collection).GetLastPosition(), 0; s.getErasedPosition(s.GetOperator(1).Member.Directory.FindCollection(collection.ID)) < position; count++ {
			s.requireTrue(count < 40, "position %d is not erased", position)
			s.passCheckpoints(collection, 1)
			s.runFor(time.Second)
		}
	}
	eraseNewWrite()
	s.addMember(collection, 3)
	eraseNewWrite()
	s.eraseDisksInTurn(s.Parameters.ListExecutors(added)...)
	eraseNewWrite()
	s.requireNoError(s.Finish())
}

// The simulator requires equal exports from all executors. One of them has fetched its base, which has reduced outcomes.
func TestExecutorWithAFetchedBaseExportsTheSameRecords(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 0, sim.NewTopology(1, 0, 1, 0, "a+b", "c+d"))
	collection, rebuilt := s.FindCollection("a+b"), firstCluster.Executor(0)
	s.startNodes()
	s.retainVersions(4*time.Second, 1, 2)
	for s.getStatus(rebuilt, collection).ErasedPosition == 0 {
		s.awaitReceipt(s.submitAdd(1, collection, 0))
		s.passCheckpoints(collection, 1)
		s.runFor(time.Second)
	}
	s.eraseDisksInTurn(rebuilt)
	store := records.NewStore(s.GetNode(rebuilt).Store.Clone())
	s.requireNoError(store.Sync(uint64(collection.ID)))
	s.requireTrue(store.GetBase(uint64(collection.ID)) != nil, "%s has fetched no base", rebuilt)
	s.commitBlocks(collection, 3)
	s.addMember(collection, 3)
}

// The new member has approved no retention, and learns from its join block that the collection allows purges.
func TestAddedMemberKeepsNoBodyInItsDatabase(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 0, sim.NewTopology(1, 1, 0, 0, "a+b", "c+d"))
	collection := s.FindCollection("a+b")
	s.startNodes()
	for _, company := range collection.ListMembers() {
		o := s.GetOperator(company)
		o.ApproveChanges(ledger.NewRetentionChange(collection.ID, &wire.VersionRetention{Revision: 1, Seconds: 3600, PurgingCompanies: []uint32{1}}))
		o.UpdateNodes(func(*sim.Node) bool { return true })
		s.runUntil("the updates", o.IsIdle)
	}
	s.runUntil("the retention", func() bool { return s.getTip(collection).VersionRetention != nil })
	s.addMember(collection, 3)
	var submission []byte
	s.SendObservers = append(s.SendObservers, func(_, _ ledger.NodeID, message *wire.Message) {
		if message.GetSubmission() != nil {
			submission = message.GetSubmission()
		}
	})
	// The first body of a segment never has a copy.
	for range 3 {
		s.awaitReceipt(s.submitAdd(1, collection, 0))
	}
	for _, n := range s.ListNodes(func(n *sim.Node) bool { return n.ID.Role() == ledger.RoleOrderer }) {
		s.requireNoError(n.Store.Scan(nil, nil, func(entry kv.Entry) bool {
			s.requireTrue(!bytes.Contains(entry.Value, submission), "%s has a submission under the key %q", n.ID, entry.Key)
			return true
		}))
	}
}
