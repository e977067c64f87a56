package orderer

import (
	"errors"
	"slices"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/kv"
)

// startedMembers records the members whose nodes have the collection. An update reaches a company's executors before
// its orderers, so those executors keep the versions that the collection reads. Only a voter hears from other companies.
type startedMembers struct {
	// senders has a bit for each orderer that has sent a message of the collection, until f+1 of one cluster have.
	senders map[ledger.ClusterID]uint32
	// isSaved has an entry for each started member. It is saved only once a dependency has a retention of versions.
	isSaved map[ledger.CompanyID]bool
	// isLate has the members that were absent when this voter committed their first block, and that it has not heard from since.
	// Any other unknown member may have started before this program or this disk.
	isLate map[ledger.CompanyID]bool
}

func (l *collectionLog) loadStartedMembers() error {
	l.started = startedMembers{map[ledger.ClusterID]uint32{}, map[ledger.CompanyID]bool{l.self.Cluster().Company: true}, map[ledger.CompanyID]bool{}}
	loadCompanies := func(kind byte, companies map[ledger.CompanyID]bool) error {
		return l.store.scanRecords(kind, nil, func(entry kv.Entry) (bool, error) {
			companies[ledger.CompanyID(entry.Version)] = true
			return true, nil
		})
	}
	return errors.Join(loadCompanies(keyStartedMember, l.started.isSaved), loadCompanies(keyLateMember, l.started.isLate))
}

// markLateMembers takes each committed block. A voter that commits an old one does not know who was absent then.
func (l *collectionLog) markLateMembers(header *ledger.Header) {
	if header.Height > 1 && header.Change.GetAddition() == nil || l.voter == nil || header.GetClockOffset(l.env.Now()).Abs() > 2*ledger.MaxClockError {
		return
	}
	for _, company := range header.ListMembers() {
		if _, hasStarted := l.started.isSaved[company]; !hasStarted && (header.Height == 1 || header.FindJoinHeight(company) == header.Height) {
			l.started.isLate[company] = true
			l.disk.SetRecord(l.store.buildKey(keyLateMember), uint64(company), []byte{})
		}
	}
}

// noteSender takes each orderer that sends a message of the collection.
func (l *collectionLog) noteSender(from ledger.NodeID) {
	cluster := from.Cluster()
	if _, hasStarted := l.started.isSaved[cluster.Company]; hasStarted {
		return
	}
	if l.started.senders[cluster] |= 1 << from.Index(); countBits(l.started.senders[cluster]) <= l.directory.OrdererFaults {
		return
	}
	delete(l.started.senders, cluster)
	l.started.isSaved[cluster.Company] = false
	if l.started.isLate[cluster.Company] {
		delete(l.started.isLate, cluster.Company)
		l.disk.DeleteRecord(l.store.buildKey(keyLateMember), uint64(cluster.Company))
		l.store.Sync(func() {})
	}
	l.updateDependencyHolds()
	l.mempool.RetryReads()
}

func (l *collectionLog) saveStartedMembers() {
	hasWritten := false
	for _, company := range l.committee.Members {
		if isSaved, hasStarted := l.started.isSaved[company]; hasStarted && !isSaved {
			l.disk.SetRecord(l.store.buildKey(keyStartedMember), uint64(company), []byte{})
			l.started.isSaved[company], hasWritten = true, true
		}
	}
	if hasWritten {
		l.store.Sync(func() {})
	}
}

// updateDependencyHolds runs when the result of findLateMember may have changed.
func (l *collectionLog) updateDependencyHolds() {
	for _, id := range l.collection.Supersets {
		l.logByID[id].hold.scheduleUpdate()
	}
}

// findLateMember returns a member that may have yet to start this collection, and would lack the versions of dependency that it reads.
func (l *collectionLog) findLateMember(dependency *collectionLog) (_ ledger.CompanyID, found bool) {
	source, committed := dependency.history.committed, l.history.committed
	// A cluster that has just passed on the seat answers for it until the next one has ordered a block.
	hasPassedSeat := len(l.pastEpochs) > 0 && l.pastEpochs[len(l.pastEpochs)-1].archive != nil && committed.Height == l.committee.Genesis.Height
	// A closed copy's hold has no effect on another member's.
	if source.VersionRetention.GetSeconds() == 0 || source.IsClosed() || l.voter == nil && !hasPassedSeat || !slices.Contains(committed.Dependencies, dependency.collection.ID) {
		return 0, false
	}
	l.saveStartedMembers()
	for _, company := range l.committee.Members {
		if _, hasStarted := l.started.isSaved[company]; !hasStarted && source.HasMember(company) && !committed.IsJoining(company) {
			return company, true
		}
	}
	return 0, false
}

// mayOrderWithout reports whether the log has a block since company became a member, or the started members can commit one.
func (l *collectionLog) mayOrderWithout(company ledger.CompanyID) bool {
	committed := l.history.committed
	return committed.Height > committed.FindJoinHeight(company) || l.committee.ContainsQuorum(slices.DeleteFunc(slices.Clone(l.committee.Voters), func(id ledger.NodeID) bool {
		_, hasStarted := l.started.isSaved[id.Cluster().Company]
		return !hasStarted
	}))
}

// FindUnprotectedSeat returns the seat of a member that is known to be late, while dependency does not hold its versions for that
// member. In format 3 it never does. Unlike a hold, this delays reads, so an outage alone must not cause it. It also returns the seat of a
// joining member, which relies on every quorum of three members having checked the blocks that a read names.
func (a logAdapter) FindUnprotectedSeat(id ledger.CollectionID) (_ ledger.ClusterID, found bool) {
	l, source := a.log, a.log.logByID[id].history.committed
	if seat, isJoining := l.committee.FindJoiningSeat(); isJoining {
		return seat, true
	}
	// The first block can have a read, and markLateMembers runs only once it has committed.
	isEmpty := l.history.committed.Height == 0
	if len(l.started.isLate) == 0 && !isEmpty || l.voter == nil || source.HoldsVersions() || source.VersionRetention.GetSeconds() == 0 {
		return ledger.ClusterID{}, false
	}
	for _, company := range l.committee.Members {
		if _, hasStarted := l.started.isSaved[company]; (l.started.isLate[company] || isEmpty && !hasStarted) && source.HasMember(company) {
			return l.committee.GetCluster(company), true
		}
	}
	return ledger.ClusterID{}, false
}
