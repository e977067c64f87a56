package statesync

import (
	"slices"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
)

const (
	// A snapshot waits up to maxCostWait for the other collections' costs, and checks them each costPollPeriod.
	// Without a bound, a collection that no peer can supply would stop the recovery of all others.
	costPollPeriod, maxCostWait = 20 * time.Millisecond, 4 * time.Second
	reserveUpdatePeriod         = 100 * time.Millisecond
)

// transferCost is what a running FetchState has to write, according to the certified record of its checkpoint.
type transferCost struct {
	logCost, snapshotCost uint64
	// initialLogBytes is the size of the value log before the transfer.
	initialLogBytes uint64
	// isCertified is false for a transfer from a base, whose cost is not counted.
	isCertified bool
}

// storeReports holds the senders of the store costs that one FetchState has received, and those beside whose cost the snapshot fits.
type storeReports struct{ senders, fittingSenders []ledger.NodeID }

func (r *storeReports) addReport(sender ledger.NodeID, isFitting bool) {
	if r.senders = append(r.senders, sender); isFitting && !slices.Contains(r.fittingSenders, sender) {
		r.fittingSenders = append(r.fittingSenders, sender)
	}
}

// countRequiredReports returns how many peers must report a store cost that fits. Where only those reports bound the
// missing data, one of them must be honest. Otherwise one report suffices, so that a faulty peer cannot prevent a snapshot.
func (s *Service) countRequiredReports() int {
	if s.store.HasLimitedSpace() && slices.ContainsFunc(s.replicas, (*Replica).mayLackUncertifiedData) {
		return len(s.peers)/2 + 1
	}
	return 1
}

// mayLackUncertifiedData reports whether the collection may lack more than measureMissingCost counts.
func (r *Replica) mayLackUncertifiedData() bool {
	if r.scope.collection.Format == ledger.Format1 && (r.isFetching || r.history.transfer != nil) {
		return true // No checkpoint certifies the size of the replies in its records.
	}
	if r.transferCost != nil {
		return !r.transferCost.isCertified
	}
	return r.isFetching || r.readiness.isActive && !r.readiness.answers.HasQuorum()
}

// measureMissingCost returns the certified cost of what the running transfers and the history gaps of all collections still lack.
// writtenBytes is what the running transfers have added to the value logs. Their indexes may not be written or compacted yet.
func (s *Service) measureMissingCost() (logCost, snapshotCost, writtenBytes uint64) {
	for _, r := range s.replicas {
		if cost := r.transferCost; cost != nil {
			end, logBytes := cost.initialLogBytes+cost.logCost, s.store.MeasureLogBytes(r.scope.getID())
			snapshotCost += cost.snapshotCost
			logCost += end - min(end, logBytes)
			writtenBytes += logBytes - min(logBytes, cost.initialLogBytes)
		}
		if r.history.transfer != nil {
			logCost += r.snapshots.logCost - min(r.snapshots.logCost, s.store.MeasureLogBytes(r.scope.getID()))
		}
	}
	return logCost, snapshotCost, writtenBytes
}

// isCostUnknown reports whether the collection may lack data that measureMissingCost does not count yet.
func (r *Replica) isCostUnknown() bool {
	return r.transferCost == nil && (r.isFetching || r.readiness.isAwaitingFirstReports())
}

// awaitMissingCost calls then once measureMissingCost covers every collection, or after maxCostWait.
func (s *Service) awaitMissingCost(then func()) {
	var timer node.Timer
	var waited time.Duration
	checkCosts := func() {
		if waited < maxCostWait && s.store.HasLimitedSpace() && slices.ContainsFunc(s.replicas, (*Replica).isCostUnknown) {
			waited += costPollPeriod
			timer.Reset(costPollPeriod)
		} else {
			then()
		}
	}
	timer = s.env.NewTimer(checkCosts)
	checkCosts()
}

// hasSnapshot reports whether the collection fetches a snapshot, or the history before one.
func (r *Replica) hasSnapshot() bool {
	return r.history.transfer != nil || r.transferCost != nil && r.transferCost.snapshotCost > 0
}

// startReservingSpace keeps the disk space of all missing block records from other programs, while any collection has a snapshot.
func (s *Service) startReservingSpace() {
	if !s.isReservingSpace && s.store.HasLimitedSpace() {
		s.isReservingSpace = true
		s.updateReserve()
	}
}

func (s *Service) updateReserve() {
	var missingCost uint64
	if slices.ContainsFunc(s.replicas, (*Replica).hasSnapshot) {
		missingCost, _, _ = s.measureMissingCost()
	}
	var err error
	s.env.RunAsync(func() { err = s.store.ReserveHistorySpace(missingCost) }, func() {
		if err != nil {
			s.env.Logger().Debug("cannot reserve the disk space for the history", "cause", err)
		}
		if s.isReservingSpace = missingCost > 0 || slices.ContainsFunc(s.replicas, (*Replica).hasSnapshot); s.isReservingSpace {
			s.env.NewTimer(s.updateReserve).Reset(reserveUpdatePeriod)
		}
	})
}
