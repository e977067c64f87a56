package client

import (
	"slices"
	"sync"
	"testing"
	"time"
)

func (c *simulatedCluster) newIdentities(count int) []*Client {
	identities := make([]*Client, count)
	for index := range identities {
		identities[index] = copyClient(c.client, c.client.accounts)
	}
	return identities
}

func TestOnlyFrequentSendersWaitToShareSignatures(t *testing.T) {
	const identityCount, roundCount, roundInterval = 32, 80, time.Millisecond
	runSimulated(t, func(t *testing.T, c *simulatedCluster) {
		for range 32 {
			requireReceipt(t, c.client, StatusApplied, "maker", Add("counter", 1))
		}
		var pending sync.WaitGroup
		submit := func(client *Client, maxAddedLatency time.Duration) {
			startedAt := time.Now()
			pending.Add(1)
			client.SubmitAsync(t.Context(), increment, func(result Result) {
				defer pending.Done()
				if added := time.Since(startedAt) - simulatedLatency; result.Err != nil || added > maxAddedLatency {
					t.Errorf("the queue added %v, expected at most %v; error %v", added, maxAddedLatency, result.Err)
				}
			})
		}
		identities := c.newIdentities(identityCount)
		for round := range roundCount {
			if round == roundCount/2 {
				c.runLocked(func() { clear(c.submissionCounts[:]) })
			}
			for _, identity := range identities {
				submit(identity, simulatedLatency/packingIntervalDivisor+time.Millisecond)
			}
			submit(c.newIdentities(1)[0], time.Millisecond)
			time.Sleep(roundInterval)
		}
		pending.Wait()
		c.runLocked(func() {
			if maxCount := identityCount * roundCount / 2 / 4; c.submissionCounts[0] > maxCount {
				t.Errorf("%d submissions, expected at most %d", c.submissionCounts[0], maxCount)
			}
		})
	})
}

func TestBusyRouteSpreadsOverConnectedOrderers(t *testing.T) {
	runSimulated(t, func(t *testing.T, c *simulatedCluster) {
		c.setDown(true, 1)
		if _, counts := c.runLoad(t, time.Second); slices.Max(counts[1:]) > 0 {
			t.Errorf("a light load sent %v submissions, expected all at orderer 0", counts)
		}
		pending := make([]<-chan Result, 3*spreadCount)
		for index := range pending {
			pending[index] = submitAsync(t.Context(), c.client, increment)
		}
		for _, results := range pending {
			requireStatus(t, results, StatusApplied)
		}
		c.runLocked(func() {
			if slices.Min(c.submissionCounts[2:]) == 0 {
				t.Errorf("a burst sent %v submissions, expected some at orderers 2 and 3", c.submissionCounts)
			}
		})
		if _, counts := c.runLoad(t, time.Second); slices.Max(counts[1:]) > 0 {
			t.Errorf("a light load after the burst sent %v submissions, expected all at orderer 0", counts)
		}
	})
}

func TestPackingIntervalFollowsLatencyAndGap(t *testing.T) {
	const senderCount, roundCount, ms = 200, 100, time.Millisecond
	for _, test := range []struct{ latency, gap, expected time.Duration }{
		{60 * ms, 20 * ms, 0},
		{180 * ms, 20 * ms, 30 * ms},
		{900 * ms, 20 * ms, maxPackingInterval},
		{900 * ms, 2 * ms, 10 * ms},
		{900 * ms, 50 * ms, 0},
	} {
		p, now := packer{senders: map[batchKey]*sender{}}, time.Now()
		var interval time.Duration
		for index := range senderCount * roundCount {
			now = now.Add(test.gap / senderCount)
			_, interval = p.recordCall(batchKey{credentialIndex: index % senderCount}, test.latency, now)
		}
		if interval.Round(ms) != test.expected {
			t.Errorf("the interval at latency %v and gap %v is %v, expected %v", test.latency, test.gap, interval, test.expected)
		}
	}
}
