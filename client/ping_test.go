package client

import (
	"context"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/submission/submissiontest"
	"pinegate.example/cordon/internal/wire"
)

func TestSlowOrdererIsAvoidedUntilItRecovers(t *testing.T) {
	require.SkipIfShort(t)
	stopPeriodically := func(period time.Duration) func(time.Duration) time.Duration {
		return func(elapsed time.Duration) time.Duration { return max(period*9/10-elapsed%period, 0) }
	}
	for name, getDelay := range map[string]func(elapsed time.Duration) time.Duration{
		"40 ms late":                func(time.Duration) time.Duration { return 40 * time.Millisecond },
		"stopped for 90% of 110 ms": stopPeriodically(110 * time.Millisecond),
		"stopped for 90% of 1 s":    stopPeriodically(time.Second),
		"stopped":                   func(time.Duration) time.Duration { return 10 * time.Second },
	} {
		t.Run(name, func(t *testing.T) {
			runSimulated(t, func(t *testing.T, c *simulatedCluster) {
				c.runLoad(t, time.Second)
				faultStartedAt := time.Now()
				c.runLocked(func() {
					c.getDelay = func(ordererIndex int) time.Duration {
						return [4]time.Duration{getDelay(time.Since(faultStartedAt))}[ordererIndex]
					}
				})
				if maxLatency, _ := c.runLoad(t, 2*time.Second); maxLatency > 600*time.Millisecond {
					t.Errorf("a transaction took %s when the fault began", maxLatency)
				}
				if maxLatency, counts := c.runLoad(t, 3*time.Second); maxLatency > simulatedLatency*5/4 {
					t.Errorf("a transaction took %s, and the orderers got %v submissions", maxLatency, counts)
				}
				if name != "40 ms late" {
					return
				}
				c.runLocked(func() { c.getDelay = func(int) time.Duration { return 0 } })
				if _, counts := c.runLoad(t, 15*time.Second); counts[0] == 0 {
					t.Error("the preferred orderer is not used again")
				}
			})
		})
	}
}

func TestOneFastOrdererDoesNotAttractEveryClient(t *testing.T) {
	runSimulated(t, func(t *testing.T, c *simulatedCluster) {
		const remote = 60 * time.Millisecond
		c.getDelay = func(ordererIndex int) time.Duration { return [4]time.Duration{remote, 0, remote, remote}[ordererIndex] }
		if _, counts := c.runLoad(t, 2*time.Second); counts[1]+counts[2]+counts[3] > 0 {
			t.Errorf("the orderers got %v submissions, expected all at the preferred one", counts)
		}
	})
}

func TestLoneTransactionUsesOneSubmissionAndNoPing(t *testing.T) {
	runSimulated(t, func(t *testing.T, c *simulatedCluster) {
		c.runLoad(t, simulatedArrival)
		time.Sleep(time.Minute)
		c.runLocked(func() {
			if c.pingCount > 0 || c.submissionCounts != [4]int{1} {
				t.Errorf("%d pings and the submission counts %v", c.pingCount, c.submissionCounts)
			}
		})
	})
}

func TestReturnedOrdererIsAvoidedAtFirst(t *testing.T) {
	runSimulated(t, func(t *testing.T, c *simulatedCluster) {
		c.runLoad(t, simulatedArrival)
		c.setDown(true, 0)
		time.Sleep(time.Second)
		c.setDown(false, 0)
		time.Sleep(5 * time.Second)
		_, earlyCounts := c.runLoad(t, simulatedArrival)
		time.Sleep(20 * time.Second)
		if _, lateCounts := c.runLoad(t, simulatedArrival); earlyCounts[0] != 0 || lateCounts[0] != 1 {
			t.Errorf("the orderers got %v submissions after 5 s, and %v after 25 s", earlyCounts, lateCounts)
		}
	})
}

func TestServiceResumesPromptlyAfterPartition(t *testing.T) {
	runSimulated(t, func(t *testing.T, c *simulatedCluster) {
		for range 20 {
			c.setDown(true, 0, 1, 2, 3)
			pending := submitAsync(t.Context(), c.client, increment)
			time.Sleep(10 * time.Second)
			c.setDown(false, 0, 1, 2, 3)
			healedAt := time.Now()
			if requireStatus(t, pending, StatusApplied); time.Since(healedAt) > 400*time.Millisecond {
				t.Errorf("the receipt came %s after the partition healed", time.Since(healedAt))
			}
		}
	})
}

func TestRetryIsNotBlockedByWindowOfLostSubmissions(t *testing.T) {
	t.Run("shared submissions", func(t *testing.T) { checkRetryOfLostSubmissions(t, time.Microsecond) })
	t.Run("separate submissions", func(t *testing.T) { checkRetryOfLostSubmissions(t, 2*minFlushInterval) })
}

func checkRetryOfLostSubmissions(t *testing.T, arrivalInterval time.Duration) {
	runSimulated(t, func(t *testing.T, c *simulatedCluster) {
		loseSubmission := func(*submissiontest.Orderer, *ledger.Submission) *wire.Message { return nil }
		c.SetBehavior(loseSubmission)
		var pending []<-chan Result
		for range 200 {
			pending = append(pending, submitAsync(t.Context(), c.client, increment))
			time.Sleep(arrivalInterval)
		}
		// The rejection shrinks the window below the number of lost submissions.
		c.SetBehavior(submissiontest.RejectWith(wire.RejectionReason_REJECTION_REASON_OVERLOADED))
		pending = append(pending, submitAsync(t.Context(), c.client, increment))
		time.Sleep(10 * simulatedRoundTrip)
		c.SetBehavior(loseSubmission)
		time.Sleep(maxResendAge + time.Second)
		c.SetBehavior(submissiontest.AnswerCorrectly)
		recoveredAt := time.Now()
		for _, results := range pending {
			requireStatus(t, results, StatusApplied)
		}
		if elapsed := time.Since(recoveredAt); elapsed > 3*time.Second {
			t.Errorf("the last receipt came %s after the cluster had recovered", elapsed)
		}
	})
}

func TestSilentConnectionsAreReplaced(t *testing.T) {
	runSimulated(t, func(t *testing.T, c *simulatedCluster) {
		c.runLoad(t, time.Second)
		c.runLocked(func() {
			for _, connection := range c.connections {
				connection.isSilent = true
			}
		})
		ctx, cancel := context.WithTimeout(t.Context(), 2*silentConnectionTimeout)
		defer cancel()
		requireStatus(t, submitAsync(ctx, c.client, increment), StatusApplied)
	})
}

// A transaction passes its origin's event loop several times, so stalls of a few milliseconds add up.
func TestOrdererWithShortStallsIsAvoided(t *testing.T) {
	runSimulated(t, func(t *testing.T, c *simulatedCluster) {
		startedAt := time.Now()
		c.getDelay = func(ordererIndex int) time.Duration {
			return [4]time.Duration{max(13*time.Millisecond-time.Since(startedAt)%(17*time.Millisecond), 0)}[ordererIndex]
		}
		c.runLoad(t, 3*time.Second)
		if _, counts := c.runLoad(t, 2*time.Second); counts[0] > 0 {
			t.Errorf("the orderers got %v submissions, expected none at the first", counts)
		}
	})
}
