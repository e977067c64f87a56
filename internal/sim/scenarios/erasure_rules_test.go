package scenarios

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/ledger/ledgertest"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/wire"
)

var erasedValue = []byte("diagnosis-of-the-patient")

func newTopologyInFormat(format ledger.Format, shardCount int, collections ...string) sim.Topology {
	topology := newTopology(shardCount, collections...)
	topology.Format = format
	return topology
}

// allowPurges gives collection a version retention of 8 s, and returns a client of company 1 that may purge.
func (s *scenario) allowPurges(collection *ledger.Collection) *rawClient {
	s.approvePurges(collection, collection.ListMembers()...)
	s.runUntil("the retention", func() bool { return s.getTip(collection).VersionRetention != nil })
	return s.newPurger()
}

func (s *scenario) approvePurges(collection *ledger.Collection, companies ...ledger.CompanyID) {
	for _, company := range companies {
		o := s.GetOperator(company)
		o.ApproveChanges(ledger.NewRetentionChange(collection.ID, &wire.VersionRetention{Revision: 1, Seconds: 8, PurgingCompanies: []uint32{1}}))
		o.UpdateNodes(func(n *sim.Node) bool { return n.ID.Role() == ledger.RoleOrderer })
		s.runUntil("the updates", o.IsIdle)
	}
}

// newPurger returns a client of company 1.
func (s *scenario) newPurger() *rawClient {
	c, member := s.newRawClient(1, 0), s.Consortium.GetMember(1)
	env := provision.Environment{Random: rand.NewChaCha8([32]byte{}), Now: s.Network.Now(), Suite: member.Directory.Suite}
	spec := provision.ClientSpec{Name: "purger", Roles: []string{"purger"}}
	profile := require.Value(member.BuildClientProfile(env, spec, func(_, _ ledger.NodeID) string { return "" }))
	c.identity = require.Value(submission.NewIdentity(env.Suite, profile.SigningSeed, profile.Credentials))
	return c
}

func (c *rawClient) applyOperations(collection *ledger.Collection, idempotencyKey string, operations ...*wire.Operation) uint64 {
	return c.awaitApplied(c.sendDraft(collection, c.newDraft(idempotencyKey, operations...)), 0).Position
}

// applyEach returns the position of the last of transactions.
func (c *rawClient) applyEach(collection *ledger.Collection, transactions ...*contract.Transaction) (position uint64) {
	for _, transaction := range transactions {
		draft := c.newDraft("replaced", newRead(0, c.findKey(0)))
		draft.Transactions[0] = transaction
		draft.Cluster.Shard, draft.IsCrossShard = transaction.Locate(c.Parameters.ShardCount)
		position = c.awaitApplied(c.sendDraft(collection, draft), 0).Position
	}
	return position
}

func newPutOf(key, value []byte) *wire.Operation {
	return &wire.Operation{Kind: &wire.Operation_Put{Put: &wire.Put{Key: key, Value: value}}}
}

// runUntilErased calls produceBlocks until executor reports the erasure of position, and then searches its files.
func (s *scenario) runUntilErased(executor ledger.NodeID, collection *ledger.Collection, position uint64, produceBlocks func()) {
	s.t.Helper()
	for count := 0; s.getStatus(executor, collection).ErasedPosition < position; count++ {
		s.requireTrue(count < 150, "position %d is not erased, and the status is %+v", position, s.getStatus(executor, collection))
		produceBlocks()
		s.runFor(500 * time.Millisecond)
	}
	s.requireNoError(findValue(s.GetNode(executor), erasedValue))
}

// stageWithClaim returns the staged form of puts of value on both shards, and a claim that the shard without its outcome stores.
func (c *rawClient) stageWithClaim(name string, value []byte) (staged, claim *contract.Transaction) {
	value = bytes.Repeat(value, 20_000/len(value))
	for ; ; name += "x" {
		staged = c.newDraft(name, newPutOf(c.findKey(0), value), newPutOf(c.findKey(1), value)).Transactions[0].Stage()
		homeShard, _ := staged.Locate(2)
		claim = require.Value(contract.Parse(wire.Encode(&wire.KeyClaim{IdempotencyKey: []byte(name), Digest: staged.GetClaimDigest(), HomeShard: uint32(homeShard)})))
		if keyShard, _ := claim.Locate(2); keyShard != homeShard {
			return staged, claim
		}
	}
}

func TestErasureIsReportedOnlyAfterStagedValuesOfRetryAreGone(t *testing.T) {
	t.Parallel()
	for name, claimCount := range map[string]int{"no claim": 0, "one claim": 1, "repeated claim": 2} {
		t.Run(name, func(t *testing.T) {
			ledgertest.RunFromFormat(t, ledger.Format3, func(t *testing.T, format ledger.Format) { retryStagedValues(t, format, claimCount) })
		})
	}
}

func retryStagedValues(t *testing.T, format ledger.Format, claimCount int) {
	t.Parallel()
	s := newScenario(t, 0, newTopologyInFormat(format, 2, "a"))
	collection := s.FindCollection("a")
	s.startNodes()
	c := s.allowPurges(collection)
	staged, claim := c.stageWithClaim("admission", erasedValue)
	keyShard, _ := claim.Locate(2)
	executor := ledger.ClusterID{Company: 1, Shard: keyShard}.Executor(0)
	applyStaged := func(hasClaim bool) uint64 {
		if hasClaim {
			c.applyEach(collection, claim)
		}
		return c.applyEach(collection, append(staged.BuildStagedValues(2), staged)...)
	}
	firstPosition := applyStaged(claimCount > 0)
	purgePosition := c.applyOperations(collection, "purge", contract.NewPurge(c.findKey(0)), contract.NewPurge(c.findKey(1)))
	// The next block starts a step of the horizon.
	s.runFor(3 * time.Second)
	s.passCheckpoints(collection, 1)
	s.requireTrue(applyStaged(claimCount > 1) == firstPosition, "the retry did not get the first receipt")
	retryPosition := s.getTip(collection).GetLastPosition()

	// A restart must not forget the copy.
	s.runUntilErased(executor, collection, purgePosition, func() {
		if s.passCheckpoints(collection, 1); s.Random.IntN(4) == 0 {
			s.GetNode(executor).Crash(sim.KillProcess)
			s.GetNode(executor).Restart()
		}
	})
	if isDelayed := s.getStatus(executor, collection).ErasedPosition >= retryPosition; isDelayed != (format == ledger.Format3) {
		t.Errorf("the erasure waited for the retry: %t", isDelayed)
	}
}

func TestStagedValuesInFlightWithdrawNoErasureReport(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 0, newTopologyInFormat(ledger.Format3, 2, "a"))
	collection := s.FindCollection("a")
	s.startNodes()
	c := s.allowPurges(collection)
	purged, _ := c.stageWithClaim("purged", erasedValue)
	later, claim := c.stageWithClaim("later", []byte("other"))
	keyShard, _ := claim.Locate(2)
	executor := ledger.ClusterID{Company: 1, Shard: keyShard}.Executor(0)
	c.applyEach(collection, append(purged.BuildStagedValues(2), purged)...)
	purgePosition := c.applyOperations(collection, "purge", contract.NewPurge(c.findKey(0)), contract.NewPurge(c.findKey(1)))
	s.runUntilErased(executor, collection, purgePosition, func() { s.passCheckpoints(collection, 1) })
	requireReport := func(expected bool, step string) {
		s.runFor(time.Second)
		position := s.getStatus(executor, collection).ErasedPosition
		s.requireTrue(position >= purgePosition == expected, "after %s, the erased position is %d", step, position)
	}
	c.applyEach(collection, claim)
	c.applyEach(collection, later.BuildStagedValues(2)...)
	requireReport(true, "staging")
	c.applyEach(collection, later)
	requireReport(true, "the transaction")

	c.applyEach(collection, purged.BuildStagedValues(2)...)
	draft := c.newDraft("replaced", newPutOf(c.findKey(0), nil), newPutOf(c.findKey(1), nil))
	draft.Transactions[0] = purged
	draft.Cluster.Shard, _ = purged.Locate(2)
	c.awaitNotExecuted(c.sendDraft(collection, draft), 0, wire.Reason_REASON_HISTORY_PRUNED)
	requireReport(false, "a retry of the purged values")
}

// In format 3, staged values without their transaction may be a retry's, so the report waits for a base after the last ones.
func TestAbandonedStagingsDelayNoErasureFromFormat4(t *testing.T) {
	t.Parallel()
	ledgertest.RunFromFormat(t, ledger.Format3, func(t *testing.T, format ledger.Format) {
		t.Parallel()
		s := newScenario(t, 0, newTopologyInFormat(format, 2, "a"))
		collection, executor := s.FindCollection("a"), firstCluster.Executor(0)
		s.startNodes()
		c := s.allowPurges(collection)
		c.applyOperations(collection, "put", newPutOf(c.findKey(0), erasedValue))
		purgePosition, stagingCount := c.applyOperations(collection, "purge", contract.NewPurge(c.findKey(0))), 0
		abandonStaging := func() {
			stagingCount++
			staged, claim := c.stageWithClaim(fmt.Sprint("abandoned", stagingCount), []byte("other"))
			c.applyEach(collection, claim)
			c.applyEach(collection, staged.BuildStagedValues(2)...)
			s.passCheckpoints(collection, 1)
			s.runFor(2 * time.Second)
		}
		if format > ledger.Format3 {
			s.runUntilErased(executor, collection, purgePosition, abandonStaging)
			return
		}
		for range 10 {
			abandonStaging()
		}
		s.requireTrue(s.getStatus(executor, collection).ErasedPosition < purgePosition, "the erasure is reported before the staged values are decided")
		s.runUntilErased(executor, collection, purgePosition, func() { s.passCheckpoints(collection, 1) })
	})
}

func TestRepeatedReuseOfKeyDoesNotPreventErasure(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 0, newTopology(1, "a"))
	collection, key := s.FindCollection("a"), []byte("patient")
	s.startNodes()
	c := s.allowPurges(collection)
	c.applyOperations(collection, "put", newPutOf(key, erasedValue))
	c.applyOperations(collection, "reader", newRead(0, key), newPayment(c.findKey(0)))
	s.runUntilErased(firstCluster.Executor(0), collection, c.applyOperations(collection, "purge", contract.NewPurge(key)), func() {
		s.passCheckpoints(collection, 1)
		reuse := c.sendDraft(collection, c.newDraft("reader", newPayment(c.findKey(0))))
		c.awaitOutcome(reuse, 0, wire.Verdict_VERDICT_REFUSED, wire.Reason_REASON_IDEMPOTENCY_KEY_REUSED)
	})
}

// Company 1 needs no other member for the change to format 4, once it has closed the collection.
func TestPurgeCompletesInClosedCollection(t *testing.T) {
	t.Parallel()
	for name, changes := range map[string][]*ledger.MembershipChange{
		"closure": {newClosure(1, 2, 3)}, "removal": {newRemoval(2, 3), newClosure(1)},
	} {
		t.Run(name, func(t *testing.T) {
			ledgertest.RunFromFormat(t, ledger.Format3, func(t *testing.T, format ledger.Format) {
				t.Parallel()
				s := newScenario(t, 0, newTopologyInFormat(format, 1, "a+b+c"))
				collection, key := s.FindCollection("a+b+c"), []byte("patient")
				s.startNodes()
				c := s.allowPurges(collection)
				c.applyOperations(collection, "put", newPutOf(key, erasedValue))
				purgePosition := c.applyOperations(collection, "purge", contract.NewPurge(key))
				for _, change := range changes {
					s.ChangeMembership(collection, change)
					s.awaitMembershipChange(collection, change)
				}
				needsFormat := func() bool { return s.getStatus(firstCluster.Orderer(0), collection).NeedsFormatToErase }
				s.requireTrue(needsFormat() == (format == ledger.Format3), "the status reports a missing format: %t", needsFormat())
				s.GetOperator(1).ApproveFormat()
				s.runUntil("the format", func() bool { return s.GetOperator(1).IsIdle() && !needsFormat() })
				padding := bytes.Repeat([]byte("p"), ledger.MaxKeyBytes)
				s.runUntilErased(firstCluster.Executor(0), collection, purgePosition, func() {
					for range 4 {
						c.sendDraft(collection, c.newDraft("advance", newRead(0, padding)))
					}
				})
			})
		})
	}
}

// The other members have no retention of the log, which no longer matters.
func TestOrderersOfRemovedMemberDeleteBlocks(t *testing.T) {
	t.Parallel()
	require.SkipIfShort(t)
	s := newScenario(t, 0, sim.NewTopology(1, 0, 0, 0, "a+b+c"))
	collection := s.FindCollection("a+b+c")
	s.startNodes()
	s.retainLogs(1)
	c := s.allowPurges(collection)
	s.awaitReceipt(s.submitAdd(1, collection, 0))
	purgePosition := c.applyOperations(collection, "purge", contract.NewPurge([]byte("patient")))
	for _, change := range []*ledger.MembershipChange{newRemoval(2, 3), newClosure(1)} {
		s.ChangeMembership(collection, change)
		s.awaitMembershipChange(collection, change)
	}
	for count := 0; s.getStatus(firstCluster.Orderer(0), collection).ErasedPosition < purgePosition; count++ {
		s.requireTrue(count < 10*prunableHeight, "the orderer's status is %+v", s.getStatus(firstCluster.Orderer(0), collection))
		c.sendDraft(collection, c.newDraft("advance", newRead(0, bytes.Repeat([]byte("p"), ledger.MaxKeyBytes))))
		s.runFor(50 * time.Millisecond)
	}
}

// A restore can undo a purge in a copy that it closes. This one had no purger before its closure.
func TestClosedCollectionAcceptsItsOwnersPurgeFromFormat4(t *testing.T) {
	t.Parallel()
	ledgertest.RunFromFormat(t, ledger.Format3, func(t *testing.T, format ledger.Format) {
		t.Parallel()
		s := newScenario(t, 0, newTopologyInFormat(format, 1, "a+b"))
		collection, key := s.FindCollection("a+b"), []byte("patient")
		s.startNodes()
		c := s.newPurger()
		c.applyOperations(collection, "put", newPutOf(key, erasedValue))
		s.ChangeMembership(collection, newClosure(1))
		s.awaitMembershipChange(collection, newClosure(1))
		requireRefusal := func(name string, reason wire.Reason, operations ...*wire.Operation) {
			c.awaitOutcome(c.sendDraft(collection, c.newDraft(name, operations...)), 0, wire.Verdict_VERDICT_REFUSED, reason)
		}
		if format == ledger.Format3 {
			requireRefusal("in format 3", wire.Reason_REASON_COLLECTION_CLOSED, contract.NewPurge(key))
			s.GetOperator(1).ApproveFormat()
			s.runUntil("the format", func() bool {
				return s.GetOperator(1).IsIdle() && s.getStatus(firstCluster.Executor(0), collection).Format == ledger.CurrentFormat
			})
		}
		requireRefusal("without an approval", wire.Reason_REASON_PURGE_NOT_APPROVED, contract.NewPurge(key))
		s.approvePurges(collection, 1)
		s.runUntil("the retention", func() bool { return s.getStatus(firstCluster.Orderer(0), collection).PendingChangeCount == 0 })
		requireRefusal("with a write", wire.Reason_REASON_COLLECTION_CLOSED, contract.NewPurge(key), newPutOf([]byte("other"), nil))
		position := c.applyOperations(collection, "purge", contract.NewPurge(key))
		s.runUntilErased(firstCluster.Executor(0), collection, position, func() { s.runFor(2 * time.Second) })
	})
}
