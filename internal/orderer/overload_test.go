package orderer

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/ledger/ledgertest"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

// executorModel stands for everything behind the firewall. It executes the subject's
// delivered blocks in order, at a fixed cost per submission, and releases their bundles.
type executorModel struct {
	cluster          *testCluster
	cost, blockCost  time.Duration
	height, sequence uint64
	idleAt           time.Duration
}

func (m *executorModel) scheduleDelivered() {
	c := m.cluster
	for m.height < c.subject.history.delivered.Height {
		m.height++
		var submissions [][]byte
		for _, batch := range c.subject.history.loadBatches(m.height, 0) {
			for _, submission := range batch.Submissions {
				submissions = append(submissions, submission.Encoded)
			}
		}
		m.sequence++
		m.idleAt = max(m.idleAt, c.GetElapsed()) + m.blockCost + time.Duration(len(submissions))*m.cost
		body := &wire.Message_Release{Release: c.buildBundleRelease(m.sequence, m.height, submissions...)}
		c.Schedule(m.idleAt-c.GetElapsed(), func() {
			for _, o := range c.orderers {
				for _, filter := range c.ListInnerNeighbors(o.self) {
					o.HandleMessage(filter, &wire.Message{Collection: uint64(c.subject.collection.ID), Body: body})
				}
			}
		})
	}
}

// For 10 s, 100 clients offer ten times what the executors can do, in transactions of 5 ms each.
func TestBurstOfExpensiveTransactionsKeepsOrderingNearExecution(t *testing.T) {
	const cost, burstDuration, arrivalPeriod = 5 * time.Millisecond, 10 * time.Second, 500 * time.Microsecond
	c := startCluster(t)
	model := &executorModel{cluster: c, cost: cost}
	var receiptCount, lightRejectionCount int
	c.OnSend = func(_ *simnet.Host, to ledger.NodeID, message *wire.Message) {
		if message.GetReceipts() != nil {
			receiptCount++
		} else if shared := message.GetBundleReceipts(); shared != nil {
			receiptCount += len(shared.Answers)
		} else if to == firstClient {
			lightRejectionCount++
		}
	}
	submit := func(index int, client ledger.NodeID, byteCount int) {
		body := &wire.Message_Submission{Submission: c.encodeSubmission(privateName, byteCount, nil)}
		c.orderers[index%len(c.orderers)].HandleMessage(client, &wire.Message{Collection: uint64(c.subject.collection.ID), Body: body})
	}
	var maxLag time.Duration
	for step := range int(burstDuration / arrivalPeriod) {
		submit(step, ledger.NewClientID(1, uint32(100+step%100)), 2<<10)
		if step%8000 == 4000 {
			submit(0, firstClient, 200)
		}
		c.RunFor(arrivalPeriod)
		model.scheduleDelivered()
		maxLag = max(maxLag, model.idleAt-c.GetElapsed())
	}
	t.Logf("%d receipts, at most %v of unexecuted work, %d rejections of the light client", receiptCount, maxLag, lightRejectionCount)
	if capacity := int(burstDuration / cost); receiptCount < capacity*8/10 || maxLag > 5*time.Second || lightRejectionCount > 0 {
		t.Errorf("expected 80%% of %d receipts, at most 5 s of unexecuted work, and no rejection of the light client", capacity)
	}
}

// Execution lags by 500 ms throughout, and 200 clients keep sending small submissions.
func TestLargeSubmissionIsAdmittedDuringLastingOverload(t *testing.T) {
	c := startCluster(t)
	model := &executorModel{cluster: c}
	var receiptCount int
	var isPending bool
	c.OnSend = func(_ *simnet.Host, to ledger.NodeID, message *wire.Message) {
		isPending = isPending && to != firstClient
		if to == firstClient && message.GetReceipts() != nil {
			receiptCount++
		}
	}
	for step := range 10_000 {
		client, byteCount := ledger.NewClientID(1, uint32(100+step/4%200)), 200
		if step > 1000 && step%101 == 0 && !isPending {
			client, byteCount, isPending = firstClient, 512<<10, true
		}
		body := &wire.Message_Submission{Submission: c.encodeSubmission(privateName, byteCount, nil)}
		c.orderers[step%len(c.orderers)].HandleMessage(client, &wire.Message{Collection: uint64(c.subject.collection.ID), Body: body})
		c.RunFor(time.Millisecond)
		model.idleAt = c.GetElapsed() + 500*time.Millisecond
		model.scheduleDelivered()
	}
	if receiptCount == 0 {
		t.Error("no submission of 512 KiB got a receipt in 9 s")
	}
}

// For 4 s, one orderer bypasses its admission and offers batches in another's name. Each submission reserves
// ledger.MaxReservedBytes, whose sessions cost an executor 30 ms. The limit is the one for a burst from clients.
func TestFaultyOrdererCannotOutrunExecution(t *testing.T) {
	const cost, floodDuration, batchPeriod, maxLag = 30 * time.Millisecond, 4 * time.Second, 10 * time.Millisecond, 5 * time.Second
	c := startCluster(t)
	model := &executorModel{cluster: c, cost: cost}
	faulty := c.FindHost(ownCluster.Orderer((c.subject.self.Index() + 1) % len(c.orderers)))
	for range floodDuration / batchPeriod {
		batch := &wire.Batch{Origin: uint32(c.subject.self), BaseHeight: c.subject.history.committed.Height}
		for range ledger.MaxBatchReservedBytes / ledger.MaxReservedBytes {
			batch.Submissions = append(batch.Submissions, c.encodeSubmission(privateName, 32, setResultBytes(ledger.MaxReservedBytes)))
		}
		body := &wire.Message_Batches{Batches: &wire.Batches{Batches: [][]byte{wire.Encode(batch)}}}
		faulty.GetEnv().Send(&wire.Message{Collection: uint64(c.subject.collection.ID), Body: body}, c.subject.getLeader())
		c.RunFor(batchPeriod)
		model.scheduleDelivered()
	}
	if lag := model.idleAt - c.GetElapsed(); lag > maxLag {
		t.Errorf("%v of ordered work is unexecuted after %v, expected at most %v", lag, floodDuration, maxLag)
	}
	if term := c.subject.history.committed.Term; term != 1 {
		t.Errorf("the term is %d, expected no leader change", term)
	}
}

func (c *testCluster) encodeCalls(transactionCount uint32, extraSteps int) []byte {
	envelope := &wire.Envelope{Collection: uint64(c.subject.collection.ID), Company: 1, TransactionCount: transactionCount, Expiry: c.Now().Unix() + 60}
	c.submissionCount++
	return ledgertest.BuildSubmissionWithSteps(c.Suite, envelope, extraSteps, c.submissionCount, make([]byte, 32))
}

// slowestStepCost is the time of the most expensive kind of contract step.
const slowestStepCost = 50 * time.Nanosecond

// One orderer bypasses its admission, and offers calls that use all their steps, at ten times the executors' capacity.
func TestFaultyOrdererCannotOutrunExecutionWithSteps(t *testing.T) {
	const floodDuration, submissionsPerBatch = 150 * time.Second, 2
	for name, flood := range map[string]struct {
		transactionCount uint32
		extraSteps       int
		maxLag           time.Duration
	}{"declared steps": {1, ledger.MaxDeclaredSteps, 25 * time.Second}, "free steps": {256, 0, 45 * time.Second}} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			model := &executorModel{cluster: c, cost: time.Duration(int(flood.transactionCount)*(ledger.FreeSteps+flood.extraSteps)) * slowestStepCost}
			faulty := c.FindHost(ownCluster.Orderer((c.subject.self.Index() + 1) % len(c.orderers)))
			var maxLag time.Duration
			for c.GetElapsed() < floodDuration {
				batch := &wire.Batch{Origin: uint32(c.subject.self), BaseHeight: c.subject.history.committed.Height}
				for range submissionsPerBatch {
					batch.Submissions = append(batch.Submissions, c.encodeCalls(flood.transactionCount, flood.extraSteps))
				}
				body := &wire.Message_Batches{Batches: &wire.Batches{Batches: [][]byte{ledger.EncodeBatch(batch, true)}}}
				faulty.GetEnv().Send(&wire.Message{Collection: uint64(c.subject.collection.ID), Body: body}, c.subject.getLeader())
				c.RunFor(submissionsPerBatch * model.cost / 10)
				model.scheduleDelivered()
				maxLag = max(maxLag, model.idleAt-c.GetElapsed())
			}
			if t.Logf("at most %v of ordered work was unexecuted", maxLag); maxLag > flood.maxLag || maxLag < time.Second {
				t.Errorf("expected between 1 s and %v", flood.maxLag)
			}
		})
	}
}

// Each of 100 keys offers a call at the step limit.
func TestDeclaredStepsOfSeveralKeysShareOneWindow(t *testing.T) {
	c := startCluster(t)
	if count := c.countOrdered(100, 1, func() []byte { return c.encodeCalls(1, ledger.MaxDeclaredSteps) }); count != 2 {
		t.Errorf("%d calls were ordered, expected 2", count)
	}
	c.submit(firstClient, privateName, c.encodeCalls(1, 16384))
	c.RunFor(100 * time.Millisecond)
	c.checkPosition(3)
}

// Each submission is small, but copies large values. No header declares that work.
func TestFaultyOrdererCannotOutrunExecutionWithUndeclaredWork(t *testing.T) {
	const floodDuration, batchPeriod, blockCost, lagLimit = time.Minute, 10 * time.Millisecond, 60 * time.Millisecond, 30 * time.Second
	c := startCluster(t)
	model := &executorModel{cluster: c, blockCost: blockCost}
	faulty := c.FindHost(ownCluster.Orderer((c.subject.self.Index() + 1) % len(c.orderers)))
	var maxLag time.Duration
	for c.GetElapsed() < floodDuration {
		batch := &wire.Batch{Origin: uint32(c.subject.self), BaseHeight: c.subject.history.committed.Height, Submissions: [][]byte{c.encodeCalls(1, 0)}}
		body := &wire.Message_Batches{Batches: &wire.Batches{Batches: [][]byte{wire.Encode(batch)}}}
		faulty.GetEnv().Send(&wire.Message{Collection: uint64(c.subject.collection.ID), Body: body}, c.subject.getLeader())
		c.RunFor(batchPeriod)
		model.scheduleDelivered()
		maxLag = max(maxLag, model.idleAt-c.GetElapsed())
	}
	if t.Logf("at most %v of ordered work was unexecuted", maxLag); maxLag > lagLimit || maxLag < time.Second {
		t.Errorf("expected between 1 s and %v", lagLimit)
	}
	if term := c.subject.history.committed.Term; term != 1 {
		t.Errorf("the term is %d, expected no leader change", term)
	}
}
