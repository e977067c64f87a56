package client

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"
)

// keyContender is one of several transactions with the same idempotency key.
type keyContender struct {
	transaction Transaction
	// statuses is the set of each Status that an attempt has returned.
	statuses sync.Map
}

func drawContenders(random *rand.Rand, key string) []*keyContender {
	drawShard := func() int { return random.IntN(ledgerShardCount) }
	return []*keyContender{
		{transaction: newPaymentCall(key, "")},
		{transaction: newPayment(key, drawShard(), Put(findKeyOnShard("note", drawShard()), nil))},
		{transaction: newPayment(key, drawShard(), Add(findKeyOnShard("fee", drawShard()), 1))},
	}
}

// requireOneWinner retries each of contenders until it has a receipt.
func (l *simulatedLedger) requireOneWinner(c *Client, contenders []*keyContender) {
	appliedCount := 0
	for _, contender := range contenders {
		result, excludedStatus := l.submitPayment(c, contender.transaction), StatusApplied
		if result.GetStatus() == StatusApplied {
			appliedCount, excludedStatus = appliedCount+1, StatusRefused
		}
		if _, found := contender.statuses.Load(excludedStatus); found || result.Err != nil {
			l.t.Errorf("%+v was both applied and refused, or has the error %v", contender.transaction, result.Err)
		}
	}
	if appliedCount != 1 {
		l.t.Errorf("%d transactions with the key %q have applied, expected 1", appliedCount, contenders[0].transaction.IdempotencyKey)
	}
}

func TestRandomUsesOfKeyDuringUpgradesExecuteOnce(t *testing.T) {
	const roundCount, keyCount, attemptCount = 5, 8, 6
	runWithOwnedKeys(t, func(t *testing.T, l *simulatedLedger) {
		random, clients := rand.New(rand.NewPCG(1, 2)), []*Client{l.openClient(), l.openClient(), l.openClient()}
		l.installPayer(0)
		for round := range roundCount {
			var group sync.WaitGroup
			var contenders [keyCount][]*keyContender
			for keyIndex := range contenders {
				contenders[keyIndex] = drawContenders(random, fmt.Sprint(round, "-", keyIndex))
				for range attemptCount {
					// Most attempts are of the call.
					contender, c := contenders[keyIndex][max(0, random.IntN(6)-3)], clients[random.IntN(len(clients))]
					delay, timeout := time.Duration(random.IntN(80))*time.Millisecond, 5*time.Millisecond<<random.IntN(8)
					group.Go(func() {
						time.Sleep(delay)
						ctx, cancel := context.WithTimeout(t.Context(), timeout)
						defer cancel()
						contender.statuses.Store((<-submitAsync(ctx, c, contender.transaction)).GetStatus(), true)
					})
				}
			}
			l.installPayer((round + 1) % ledgerShardCount)
			group.Wait()
			for keyIndex := range contenders {
				l.requireOneWinner(clients[keyIndex%len(clients)], contenders[keyIndex])
			}
		}
		l.requirePaymentCount(roundCount * keyCount)
	})
}
