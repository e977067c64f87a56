package client

import (
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/submission/submissiontest"
	"pinegate.example/cordon/internal/wire"
)

// Orderers admit every submission, but a block has the budget for only some of their results.
func TestWindowFollowsTheBudgetOfBlocks(t *testing.T) {
	const transactionCount, resultsPerBlock = 1200, 32
	runSimulated(t, func(t *testing.T, c *simulatedCluster) {
		startedAt, resultCounts := time.Now(), map[time.Duration]int{}
		c.Intercept = func(*submission.Opened) wire.Reason {
			block := time.Since(startedAt) / simulatedLatency
			if resultCounts[block]++; resultCounts[block] > resultsPerBlock {
				return wire.Reason_REASON_RESULT_TOO_LARGE
			}
			return wire.Reason_REASON_UNSPECIFIED
		}
		var pending []<-chan Result
		for range transactionCount {
			client := copyClient(c.client, c.client.accounts)
			pending = append(pending, submitAsync(t.Context(), client, increment))
			time.Sleep(simulatedLatency / (3 * resultsPerBlock))
		}
		for _, results := range pending {
			requireStatus(t, results, StatusApplied)
		}
		c.runLocked(func() {
			elapsed, copyCount := time.Since(startedAt), c.submissionCounts[0]
			t.Logf("%d copies in %s", copyCount, elapsed)
			if minElapsed := simulatedLatency * transactionCount / resultsPerBlock; copyCount > transactionCount*5/4 || elapsed > minElapsed*5/4 {
				t.Errorf("%d transactions took %d copies and %s, where %s suffice", transactionCount, copyCount, elapsed, minElapsed)
			}
		})
	})
}

// Transactions arrive twice as fast as they are executed. As in v0.4.0, the orderers reject everything while the oldest
// unanswered submission has waited too long. With stated shares, the route never lets it come to that.
func TestWindowFollowsTheExecutors(t *testing.T) {
	share := uint64(ledger.ComputeCredits(150, 0))
	t.Run("stated shares", func(t *testing.T) { checkWindowFollowsExecutors(t, [4]uint64{share, share, share, share}, 102, false) })
	t.Run("the preferred orderer states too little", func(t *testing.T) {
		checkWindowFollowsExecutors(t, [4]uint64{1, share, share, share}, 102, false)
	})
	t.Run("orderers of v0.4.0", func(t *testing.T) { checkWindowFollowsExecutors(t, [4]uint64{}, 111, true) })
}

func checkWindowFollowsExecutors(t *testing.T, shares [4]uint64, maxPercent time.Duration, allowsRejections bool) {
	const executionTime, pipelineDelay = 250 * time.Microsecond, 100 * time.Millisecond
	transactionCount, maxBacklogAge := 30_000, 500*time.Millisecond
	if allowsRejections {
		transactionCount, maxBacklogAge = 60_000, 300*time.Millisecond
	}
	runSimulated(t, func(t *testing.T, c *simulatedCluster) {
		type admission struct{ admittedAt, answeredAt time.Time }
		var backlog []admission
		var idleAt time.Time
		var answerDelay time.Duration
		var rejectionCount int
		c.runLocked(func() {
			c.getDelay = func(int) (delay time.Duration) {
				delay, answerDelay = answerDelay, 0
				return delay
			}
		})
		c.SetBehavior(func(orderer *submissiontest.Orderer, received *ledger.Submission) *wire.Message {
			now := time.Now()
			backlog = slices.DeleteFunc(backlog, func(each admission) bool { return !each.answeredAt.After(now) })
			if len(backlog) > 0 && now.Sub(backlog[0].admittedAt) > maxBacklogAge {
				rejectionCount++
				return submissiontest.RejectWith(wire.RejectionReason_REJECTION_REASON_OVERLOADED)(orderer, received)
			}
			idleAt = now.Add(max(idleAt.Sub(now), 0) + time.Duration(received.Envelope.TransactionCount)*executionTime)
			backlog = append(backlog, admission{now, idleAt.Add(pipelineDelay)})
			answerDelay = idleAt.Sub(now) + pipelineDelay - simulatedLatency
			answer := submissiontest.AnswerCorrectly(orderer, received)
			answer.CreditShare = shares[slices.Index(c.Orderers, orderer)]
			return answer
		})
		startedAt, pending := time.Now(), make([]<-chan Result, transactionCount)
		for index := range pending {
			if pending[index] = submitAsync(t.Context(), c.client, increment); index%200 == 0 {
				time.Sleep(100 * executionTime)
			}
		}
		for _, results := range pending {
			requireStatus(t, results, StatusApplied)
		}
		elapsed, minElapsed := time.Since(startedAt), time.Duration(transactionCount)*executionTime
		if t.Log(elapsed); elapsed > minElapsed*maxPercent/100 || rejectionCount > 0 != allowsRejections {
			t.Errorf("%d transactions took %s and %d rejections, where %s suffice", transactionCount, elapsed, rejectionCount, minElapsed)
		}
	})
}

func TestBurstOfManyIdentitiesSharesSignaturesWhileUnanswered(t *testing.T) {
	const roundCount, identityCount = 5, 1024
	runSimulated(t, func(t *testing.T, c *simulatedCluster) {
		requireReceipt(t, c.client, StatusApplied, "maker", Add("counter", 1))
		c.runLocked(func() { c.getDelay = func(int) time.Duration { return 200 * time.Millisecond } })
		var pending []<-chan Result
		identities := c.newIdentities(identityCount)
		for range roundCount {
			for _, identity := range identities {
				pending = append(pending, submitAsync(t.Context(), identity, increment))
			}
			time.Sleep(30 * time.Millisecond)
		}
		for _, results := range pending {
			requireStatus(t, results, StatusApplied)
		}
		c.runLocked(func() {
			if count := c.submissionCounts[0] + c.submissionCounts[1] + c.submissionCounts[2]; count > 3*identityCount {
				t.Errorf("%d transactions took %d submissions, expected at most %d", len(pending), count, 3*identityCount)
			}
		})
	})
}
