package scenarios

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
)

var (
	sequenceFirstSeed = flag.Uint64("membership-first-seed", 1, "the first seed of TestRandomMembershipSequences")
	sequenceSeedCount = flag.Uint64("membership-seeds", 36, "its number of seeds")
)

const (
	changesPerSequence = 6
	maxChangeAttempts  = 100_000
	// The seeds from firstSeedWithTransfers on also move lots between collections.
	firstSeedWithTransfers = 17
	// The seeds from firstSeedWithDepartures on also submit departures, and every fifth of them deletes blocks.
	firstSeedWithDepartures = 33
	// sequenceRetention exceeds an outage, after which a client must still get the receipt for its retry.
	sequenceRetention = 30 * time.Second
)

// membershipSequence makes random changes of members, and predicts from them alone which collection can read which.
type membershipSequence struct {
	*scenario
	// members has the remaining members of each shared collection that is open, and the owner of each private one.
	members map[ledger.CollectionID][]ledger.CompanyID
	// seatOwners also has the removed members.
	founders, seatOwners map[ledger.CollectionID][]ledger.CompanyID
	// unclosed has the collections from which a company was removed, and which it has not closed.
	unclosed map[ledger.CompanyID][]ledger.CollectionID
	// closers has the last members of each closed collection.
	closers  map[ledger.CollectionID][]ledger.CompanyID
	channels []*sim.Channel
	// hasDepartures enables relayDepartures. After the change with the index pruningStep, the log retention deletes blocks.
	hasDepartures bool
	pruningStep   int
	// lastChanged is the collection of the last change.
	lastChanged *ledger.Collection
}

func newMembershipSequence(s *scenario) *membershipSequence {
	// scenario.delivered has one chain for each collection, and would mix the copies that removed members continue.
	s.SendObservers = nil
	q := &membershipSequence{
		scenario: s, members: map[ledger.CollectionID][]ledger.CompanyID{}, founders: map[ledger.CollectionID][]ledger.CompanyID{},
		seatOwners: map[ledger.CollectionID][]ledger.CompanyID{}, unclosed: map[ledger.CompanyID][]ledger.CollectionID{},
		closers: map[ledger.CollectionID][]ledger.CompanyID{}, pruningStep: -1,
	}
	for _, c := range s.Collections {
		q.members[c.ID], q.founders[c.ID], q.seatOwners[c.ID] = c.ListMembers(), c.ListMembers(), c.ListMembers()
	}
	return q
}

func containsAll(companies, subset []ledger.CompanyID) bool {
	return !slices.ContainsFunc(subset, func(company ledger.CompanyID) bool { return !slices.Contains(companies, company) })
}

func (q *membershipSequence) listCompanies() (companies []ledger.CompanyID) {
	for index := range q.Topology.Companies {
		companies = append(companies, ledger.CompanyID(index+1))
	}
	return companies
}

func (q *membershipSequence) drawCompany(companies []ledger.CompanyID) ledger.CompanyID {
	return companies[q.Random.IntN(len(companies))]
}

func (q *membershipSequence) findCurrent(company ledger.CompanyID, id ledger.CollectionID) *ledger.Collection {
	return q.GetOperator(company).Member.Directory.FindCollection(id)
}

// isReadable holds if source is open, and has all remaining members of reader and more.
func (q *membershipSequence) isReadable(reader, source *ledger.Collection) bool {
	members := q.members[reader.ID]
	return len(members) > 0 && len(members) < len(q.members[source.ID]) && containsAll(q.members[source.ID], members)
}

// mayAwaitClosure reports whether a member of collection has yet to close one from which it was removed.
// That member cannot tell the blocks that it never gets from late ones, and offers that collection as a dependency.
func (q *membershipSequence) mayAwaitClosure(collection *ledger.Collection) bool {
	return slices.ContainsFunc(q.members[collection.ID], func(company ledger.CompanyID) bool { return len(q.unclosed[company]) > 0 })
}

// submitReads lets a random member other than absent write and read in each open collection.
func (q *membershipSequence) submitReads(absent ledger.CompanyID) (required []*sim.Transaction) {
	for _, reader := range q.Collections {
		senders := slices.DeleteFunc(slices.Clone(q.members[reader.ID]), func(company ledger.CompanyID) bool { return company == absent })
		if len(senders) == 0 {
			continue
		}
		required = append(required, q.submitAdd(q.drawCompany(senders), reader, 0))
		for _, source := range q.Collections {
			if !q.isReadable(reader, source) {
				continue
			}
			read := q.submitCopy(q.drawCompany(senders), reader, source)
			if !q.mayAwaitClosure(reader) || q.ListHeaders(source)[len(q.ListHeaders(source))-1].GetLastAddedMember() == nil {
				required = append(required, read)
			}
		}
	}
	return required
}

// changeMembershipUnderLoad starts transfers at random times during the approvers' updates.
func (q *membershipSequence) changeMembershipUnderLoad(collection *ledger.Collection, change *ledger.MembershipChange) {
	q.ChangeMembership(collection, change)
	for range q.channels {
		q.runFor(time.Duration(q.Random.IntN(600)) * time.Millisecond)
		q.startTransfers()
	}
}

// removeMember may find company stopped since before the last reads, which its other collections then name.
func (q *membershipSequence) removeMember(collection *ledger.Collection, company ledger.CompanyID) bool {
	remaining := slices.DeleteFunc(slices.Clone(q.members[collection.ID]), func(member ledger.CompanyID) bool { return member == company })
	first := q.GetOperator(remaining[0]).Member
	removal, err := first.BuildMembershipChange(q.findCurrent(remaining[0], collection.ID), []ledger.CompanyID{company}, false)
	if err != nil {
		return false
	}
	if q.Random.IntN(2) == 0 {
		q.stopCompany(company)
		for range 2 {
			q.submitReads(company)
			q.runFor(2 * time.Second)
		}
	}
	q.changeMembershipUnderLoad(collection, removal)
	q.members[collection.ID], q.unclosed[company] = remaining, append(q.unclosed[company], collection.ID)
	q.waitForHeader(collection, func(tip *ledger.Header) bool { return tip.HasRemoved(company) })
	return true
}

func (q *membershipSequence) closeCollection(collection *ledger.Collection) bool {
	members := q.members[collection.ID]
	closure, err := q.GetOperator(members[0]).Member.BuildMembershipChange(q.findCurrent(members[0], collection.ID), nil, true)
	if err != nil {
		return false
	}
	q.changeMembershipUnderLoad(collection, closure)
	q.closers[collection.ID] = members
	delete(q.members, collection.ID)
	q.waitForHeader(collection, (*ledger.Header).IsClosed)
	return true
}

// hasLeftSuperset predicts that company refuses to join collection, whose quorum could read one that it has left.
func (q *membershipSequence) hasLeftSuperset(company ledger.CompanyID, collection *ledger.Collection) bool {
	ownerCount := len(q.seatOwners[collection.ID]) + 1
	return consensus.CountQuorumClusters(ownerCount) < ownerCount && slices.ContainsFunc(q.GetOperator(company).Member.Directory.Collections, func(other *ledger.Collection) bool {
		change := provision.FindLastMembershipChange(other)
		return change != nil && change.Closes && len(change.Approvers) == 1 && (containsAll(q.seatOwners[other.ID], q.founders[collection.ID]) ||
			q.findCurrent(q.members[collection.ID][0], collection.ID).HasSuperset(other.ID))
	})
}

func (q *membershipSequence) addCompany(collection *ledger.Collection, company ledger.CompanyID) bool {
	if slices.Contains(q.seatOwners[collection.ID], company) || q.hasLeftSuperset(company, collection) {
		return false
	}
	joinCollection, err := q.ApproveAddition(collection, company)
	if err != nil {
		return false
	}
	q.startTransfers()
	q.runWithOutage()
	q.requireNoError(joinCollection())
	q.members[collection.ID] = slices.Sorted(slices.Values(append(q.members[collection.ID], company)))
	q.seatOwners[collection.ID] = append(q.seatOwners[collection.ID], company)
	return true
}

func (q *membershipSequence) waitForHeader(collection *ledger.Collection, isReached func(*ledger.Header) bool) {
	q.t.Helper()
	q.requireNoError(q.RunUntil(sim.ConvergenceTimeout, "the change of "+collection.Name, func() bool {
		headers := q.ListHeaders(collection)
		return isReached(headers[len(headers)-1])
	}))
}

// runWithOutage stops a random company for a while, during whatever updates are running, and calls for every status.
func (q *membershipSequence) runWithOutage() {
	q.runFor(time.Duration(q.Random.IntN(1000)) * time.Millisecond)
	q.stopCompany(q.drawCompany(q.listCompanies()))
	for range q.Random.IntN(4) {
		q.runFor(time.Second)
		q.DescribeState()
	}
	q.restartNodes()
}

// applyRandomChange does nothing once every shared collection is closed.
func (q *membershipSequence) applyRandomChange() {
	for range maxChangeAttempts {
		collection, company := q.Collections[q.Random.IntN(len(q.Collections))], q.drawCompany(q.listCompanies())
		members, kind, isApplied := q.members[collection.ID], "closure", false
		switch {
		case len(members) < 2:
		case q.Random.IntN(16) == 0:
			isApplied = q.closeCollection(collection)
		case slices.Contains(members, company):
			kind, isApplied = "removal", q.removeMember(collection, company)
		default:
			kind, isApplied = "addition", q.addCompany(collection, company)
		}
		if isApplied {
			q.lastChanged = collection
			q.t.Logf("at %v: %s in %s, company %d", q.Network.GetElapsed(), kind, collection.Name, company)
			return
		}
	}
}

// closeLostCollections lets the removed companies close their copies, where no dependent keeps them from it.
func (q *membershipSequence) closeLostCollections() {
	for _, company := range q.listCompanies() {
		others := slices.DeleteFunc(q.listCompanies(), func(other ledger.CompanyID) bool { return other == company })
		// Lost collections that read each other are closed one after the other here, and in one step by the command.
		lost, isCycleClosing := slices.Clone(q.unclosed[company]), false
		isKept := func(other *ledger.Collection) bool { return !slices.Contains(lost, other.ID) }
		q.unclosed[company] = slices.DeleteFunc(q.unclosed[company], func(id ledger.CollectionID) bool {
			member, collection := q.GetOperator(company).Member, q.findCurrent(company, id)
			closure, err := member.BuildMembershipChange(collection, others, true)
			if err != nil {
				return false
			}
			cycle := member.ListOpenCycle(collection, closure)
			if slices.ContainsFunc(cycle, isKept) || !isCycleClosing && q.Random.IntN(3) == 0 {
				return false
			}
			isCycleClosing = isCycleClosing || len(cycle) > 0
			q.t.Logf("company %d closes %s", company, collection.Name)
			q.ChangeMembership(collection, closure)
			return true
		})
	}
}

// findViolation requires that every node of a remaining member is at the last block, and has no pending approval.
func (q *membershipSequence) findViolation() error {
	for _, collection := range q.Collections {
		headers := q.ListHeaders(collection)
		for _, n := range q.listCompanyNodes(q.members[collection.ID]...) {
			status := q.getStatus(n.ID, collection)
			if status.Height+1 != uint64(len(headers)) || status.PendingChangeCount > 0 && !q.mayAwaitClosure(collection) {
				return fmt.Errorf("%s has the status %+v, expected height %d and no pending change", n.ID, status, len(headers)-1)
			}
		}
	}
	return nil
}

func (q *membershipSequence) waitForConvergence() {
	q.t.Helper()
	for deadline := q.Network.GetElapsed() + sim.ConvergenceTimeout; ; {
		q.runFor(time.Second)
		err := q.findViolation()
		if err == nil && !slices.ContainsFunc(q.listCompanies(), func(company ledger.CompanyID) bool { return !q.GetOperator(company).IsIdle() }) {
			return
		}
		q.requireTrue(q.Network.GetElapsed() < deadline, "%v\n%s", err, q.DescribeState())
	}
}

// pruneLastChanged extends an open collection until its members have deleted the block of its last change. The company
// that the change has removed may still be stopped, and holds that deletion back until it has the blocks that it needs.
func (q *membershipSequence) pruneLastChanged() {
	collection, members := q.lastChanged, q.members[q.lastChanged.ID]
	if len(members) == 0 {
		return
	}
	q.retainLogs(members...)
	q.requireNoError(q.GetOperator(members[0]).ReissueProfiles())
	changeHeight := uint64(len(q.ListHeaders(collection)) - 1)
	for range prunableHeight {
		q.awaitReceipt(q.submitAdd(members[0], collection, 0))
	}
	q.restartNodes()
	q.requireNoError(q.RunUntil(sim.ConvergenceTimeout, "the deletion of blocks of "+collection.Name, func() bool {
		return !slices.ContainsFunc(members, func(company ledger.CompanyID) bool {
			return q.getStatus(ledger.ClusterID{Company: company}.Orderer(0), collection).FirstHeight <= changeHeight
		})
	}))
}

func (q *membershipSequence) runSteps() {
	for step := range changesPerSequence {
		for _, transaction := range q.submitReads(0) {
			q.requireApplied(transaction)
		}
		q.startTransfers()
		q.applyRandomChange()
		if step == q.pruningStep {
			q.pruneLastChanged()
		}
		q.runWithOutage()
		q.waitForConvergence()
		q.closeLostCollections()
		for _, company := range q.listCompanies() {
			q.GetOperator(company).ApproveDependencies()
			q.requireNoError(q.GetOperator(company).ReissueProfiles())
			q.runFor(time.Duration(q.Random.IntN(500)) * time.Millisecond)
		}
		q.runWithOutage()
		q.waitForConvergence()
	}
	for _, transaction := range q.submitReads(0) {
		q.requireApplied(transaction)
	}
	q.finishTransfers()
	q.waitForConvergence()
}

// The world also fails the run if a node stops, reports an honest peer, or sends a collection's message to a non-member.
func TestRandomMembershipSequences(t *testing.T) {
	require.SkipIfShort(t)
	topologies := []sim.Topology{
		sim.NewTopology(1, 0, 0, 0, "a+b+c+d+e", "a+b+c+d", "a+b+c", "a+b", "c+d", "a", "d", "e"),
		sim.NewTopology(1, 0, 0, 0, "a+b+c", "a+b+d+e", "a+b", "b+c+e", "a+e", "b", "c", "e"),
		sim.NewTopology(2, 0, 0, 0, "a+b+c+d", "a+b+c", "a+b", "a+d", "c", "d"),
		sim.NewTopology(1, 1, 0, 0, "a+b+c+d", "a+b+c", "a+b", "c", "d"),
	}
	for seed := *sequenceFirstSeed; seed < *sequenceFirstSeed+*sequenceSeedCount; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			q := newMembershipSequence(newScenario(t, seed, topologies[seed%uint64(len(topologies))]))
			q.startNodes()
			if seed/uint64(len(topologies))%2 == 1 {
				q.retainVersions(sequenceRetention, q.listCompanies()...)
			}
			if seed >= firstSeedWithTransfers {
				q.createChannels()
			}
			if q.hasDepartures = seed >= firstSeedWithDepartures; q.hasDepartures && seed%5 == 3 {
				q.pruningStep = q.Random.IntN(changesPerSequence)
			}
			t.Cleanup(func() {
				if t.Failed() {
					t.Log(q.Counters)
				}
			})
			q.runSteps()
		})
	}
}
