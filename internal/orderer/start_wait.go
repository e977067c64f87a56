package orderer

import (
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
)

const (
	startCheckPeriod = 500 * time.Millisecond
	// startTimeout is how long after an orderer's start an unstarted collection withholds its readiness.
	startTimeout = 15 * time.Second
	// unstartedReportLifetime keeps an orderer that is cut off from relying on earlier answers.
	unstartedReportLifetime = 5 * time.Second
)

// startWait detects a shared collection whose committee has never formed a quorum with this company's seat, as
// after a member has abandoned it. The company then has no block or vote of it that a further lost disk could lose.
type startWait struct {
	log   *collectionLog
	timer node.Timer
	// hasStarted is also true for a private collection.
	hasStarted bool
	// elapsed counts the timer's periods, and reportedAt has its value at each voter's last CatchUpAnswer.IsUnstarted.
	elapsed    time.Duration
	reportedAt map[ledger.NodeID]time.Duration
}

func loadStartWait(log *collectionLog) (*startWait, error) {
	_, isRecorded, err := log.store.disk.GetRecord(log.store.buildKey(keyStarted), 0)
	w := &startWait{log: log, hasStarted: isRecorded || len(log.collection.Committee) == 1, reportedAt: map[ledger.NodeID]time.Duration{}}
	w.timer = log.env.NewTimer(w.handleTimer)
	return w, err
}

func (w *startWait) isActive() bool {
	return !w.hasStarted && w.log.history.committed.Height < w.log.collection.GetFirstHeight()
}

func (w *startWait) scheduleCheck() {
	if w.isActive() {
		w.timer.Reset(startCheckPeriod)
	}
}

func (w *startWait) handleTimer() {
	log := w.log
	switch w.elapsed += startCheckPeriod; {
	case !w.isActive():
	case !w.isUnstartedLocally():
		w.hasStarted = true
		log.disk.SetRecord(log.store.buildKey(keyStarted), 0, []byte{})
		log.store.Sync(func() {})
	case log.voter != nil && w.elapsed >= startTimeout:
		log.catchUp.sendRequest(log.catchUp.checkpoints.GetRoundNonce(), log.clusterPeers...)
	}
	w.scheduleCheck()
}

func (w *startWait) isUnstartedLocally() bool {
	return w.isActive() && !w.log.catchUp.isCaughtUp() && (w.log.voter == nil || w.log.voter.replica.IsUnstarted())
}

func (w *startWait) recordAnswer(from ledger.NodeID, isUnstarted bool) {
	if delete(w.reportedAt, from); isUnstarted {
		w.reportedAt[from] = w.elapsed
	}
}

// isUnstarted needs the reports of 2f+1 voters of the seat. Any 2f+1 that have voted include an honest one of those.
func (w *startWait) isUnstarted() bool {
	if w.elapsed < startTimeout || !w.isUnstartedLocally() {
		return false
	}
	log, reportCount := w.log, 0
	for _, voter := range log.directory.ListOrderers(log.committee.GetCluster(log.self.Cluster().Company)) {
		if reportedAt, found := w.reportedAt[voter]; voter == log.self || found && w.elapsed-reportedAt < unstartedReportLifetime {
			reportCount++
		}
	}
	return reportCount > 2*log.directory.OrdererFaults
}
