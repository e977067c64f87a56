package admission

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/fetch/fetchtest"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/orderer/flowcontrol"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

// stalledLog finds every dependency stalled.
type stalledLog struct {
	Log
	stalledAt  time.Time
	checkCount int
}

func (l *stalledLog) GetCongestion() Congestion { return CongestionNone }

func (l *stalledLog) FindStall(ledger.CollectionID, int, bool) (time.Time, bool) {
	l.checkCount++
	return l.stalledAt, true
}

// orderingLog keeps the callback of the last batch.
type orderingLog struct {
	stalledLog
	onDelivered func(height uint64)
}

func (l *orderingLog) SubmitBatch(_ []*ledger.Submission, onDelivered func(uint64)) {
	l.onDelivered = onDelivered
}

func TestReadThatIsOrderedAfterItsStallIsAnswered(t *testing.T) {
	for height, expectedCount := range []int{0, 1} {
		parameters, self := ledger.Parameters{ShardCount: 1}, ledger.ClusterID{Company: 1}.Orderer(0)
		env := fetchtest.AddNode(simnet.New(1, parameters), parameters, self).Env
		log := &orderingLog{stalledLog: stalledLog{stalledAt: env.Now().Add(-MinimumTimeout)}}
		in := NewIntake(env, Config{Self: self, Directory: &ledger.Directory{Parameters: parameters}, Collection: &ledger.Collection{}}, log, 0)
		read := &ledger.Submission{Envelope: wire.Envelope{Minimums: []*wire.MinimumPosition{{Collection: 1}}}}
		admitted := &waiter{Ticket: flowcontrol.Ticket{Connection: self}, id: ledger.SubmissionID{1}, usage: usage{1, 1}}
		in.waiters.add(admitted)
		idleShare := in.queue.ComputeShare(self)
		admitted.Credits = 1
		in.queue.TryAdmit(&admitted.Ticket)
		in.submitIfVerified(&pendingBatch{
			submissions: []*ledger.Submission{read}, waiters: []*waiter{admitted}, minimums: read.Envelope.Minimums, verdicts: []bool{true}, isClosed: true,
		})
		if in.recheckDeferred(); in.HasWaiters() {
			t.Fatal("the stalled read still counts towards its client's share")
		}
		log.onDelivered(uint64(height))
		if clients := in.RemoveWaiters(admitted.id, 1); len(clients) != expectedCount || in.queue.ComputeShare(self) != idleShare {
			t.Errorf("at height %d, the replies go to %v, expected %d clients, and the share is %d", height, clients, expectedCount, in.queue.ComputeShare(self))
		}
	}
}

func TestAnnouncementsRecheckDeferredSubmissionsAtBoundedRate(t *testing.T) {
	const announcementCount, maxCheckCount = 400, 12_000
	for submissionCount, minPassCount := range map[int]int{4: announcementCount, 1000: 5} {
		parameters, self := ledger.Parameters{ShardCount: 1}, ledger.ClusterID{Company: 1}.Orderer(0)
		network := simnet.New(1, parameters)
		env := fetchtest.AddNode(network, parameters, self).Env
		log := &stalledLog{stalledAt: env.Now()}
		in := NewIntake(env, Config{Self: self, Directory: &ledger.Directory{Parameters: parameters}, Collection: &ledger.Collection{}}, log, 0)
		read := &ledger.Submission{Envelope: wire.Envelope{Minimums: []*wire.MinimumPosition{{Collection: 1}}}}
		for range submissionCount {
			in.addOrDefer(deferredSubmission{read, &waiter{isRemoved: true}, env.Now()})
		}
		log.checkCount = 0
		for range announcementCount {
			in.RetryDeferred()
			network.RunFor(time.Millisecond)
		}
		if minCheckCount := minPassCount * submissionCount; log.checkCount < minCheckCount || log.checkCount > maxCheckCount {
			t.Errorf("%d submissions had %d checks, expected %d to %d", submissionCount, log.checkCount, minCheckCount, maxCheckCount)
		}
		if network.RunFor(MinimumTimeout / 2); len(in.awaitingDependency) > 0 {
			t.Errorf("%d of %d submissions have outlasted MinimumTimeout", len(in.awaitingDependency), submissionCount)
		}
	}
}
