package orderer

import (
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
}

func (l *collectionLog) loadStartedMembers() error {
	l.started = startedMembers{map[ledger.ClusterID]uint32{}, map[ledger.CompanyID]bool{l.self.Cluster().Company: true}}
	return l.store.scanRecords(keyStartedMember, nil, func(entry kv.Entry) (bool, error) {
		l.started.isSaved[ledger.CompanyID(entry.Version)] = true
		return true, nil
	})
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
	if source.VersionRetention.GetSeconds() == 0 || l.voter == nil && !hasPassedSeat || !slices.Contains(committed.Dependencies, dependency.collection.ID) {
		return 0, false
	}
	l.saveStartedMembers()
	for _, company := range l.committee.Members {
		if _, hasStarted := l.started.isSaved[company]; !hasStarted && source.HasMember(company) {
			return company, true
		}
	}
	return 0, false
}

// FindUnprotectedSeat returns the seat of a late member while dependency cannot hold its versions for that member, as in format 3.
func (a logAdapter) FindUnprotectedSeat(id ledger.CollectionID) (_ ledger.ClusterID, found bool) {
	dependency := a.log.logByID[id]
	if dependency.history.committed.GetRules().HasVersionHolds {
		return ledger.ClusterID{}, false
	}
	company, found := a.log.findLateMember(dependency)
	return a.log.committee.GetCluster(company), found
}
