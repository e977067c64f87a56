package client

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// Plain puts need no value of another shard, so only staging would wait for it.
func TestLargePutsApplyWhileAnotherShardIsSilent(t *testing.T) {
	runLedger(t, ledger.Format3, func(t *testing.T, l *simulatedLedger) {
		c, value := l.openClient(), make([]byte, 20<<10)
		pallet := Transaction{Collection: "a", Operations: []Operation{Put(findKeyOnShard("item", 0), value), Put(findKeyOnShard("item", 1), value)}}
		before := l.requireApplied(c, newPayment("", 0))
		if staged := l.requireApplied(c, pallet); staged.ID.Position < before.ID.Position+3 {
			t.Errorf("the transaction has position %d after %d, expected two staged parts between them", staged.ID.Position, before.ID.Position)
		}
		l.setExecutorsPaused(1, true)
		l.requireApplied(c, pallet)
		l.setExecutorsPaused(1, false)
		l.requireApplied(c, Transaction{Collection: "a", Operations: []Operation{RequireEquals(findKeyOnShard("item", 1), value)}})
	})
}

// countingConnection adds the size of each submission to sentBytes.
type countingConnection struct {
	connection
	sentBytes *atomic.Int64
}

func (c countingConnection) SendPaced(message *wire.Message, delay time.Duration) error {
	c.sentBytes.Add(int64(len(message.GetSubmission())))
	return c.connection.SendPaced(message, delay)
}

func TestSilentShardDoesNotMultiplyStagedTraffic(t *testing.T) {
	const transactionCount, valueBytes = 100, 50 << 10
	for name, shards := range map[string][2]int{"home shard": {1, 0}, "other shard": {0, 1}} {
		t.Run(name, func(t *testing.T) {
			runLedger(t, ledger.CurrentFormat, func(t *testing.T, l *simulatedLedger) {
				var homeBytes atomic.Int64
				dial := func(ctx context.Context, _ *wire.ClientProfile, _ *ledger.Directory, orderer ledger.NodeID) (connection, error) {
					dialed, err := l.dial(ctx, nil, nil, orderer)
					if orderer.Cluster().Shard == shards[0] {
						return countingConnection{dialed, &homeBytes}, err
					}
					return dialed, err
				}
				c := l.openProfileWithDialer(provision.ClientSpec{Name: "application"}, dial)
				l.requireApplied(c, newPayment("", 0))
				l.setExecutorsPaused(1, true)
				var pending []<-chan Result
				for index := range transactionCount {
					// The home shard's value is small, so its orderers receive many bytes only with a complete transaction.
					small, large := fmt.Appendf(make([]byte, 200), "%d", index), fmt.Appendf(make([]byte, valueBytes), "%d", index)
					operations := []Operation{Put(findKeyOnShard("item", shards[0]), small), Put(findKeyOnShard("item", shards[1]), large)}
					pending = append(pending, submitAsync(t.Context(), c, Transaction{Collection: "a", Operations: operations}))
				}
				time.Sleep(maxStagingSilence + time.Second)
				l.setExecutorsPaused(1, false)
				for _, results := range pending {
					requireStatus(t, results, StatusApplied)
				}
				if byteCount := homeBytes.Load(); byteCount > transactionCount*valueBytes/2 {
					t.Errorf("the home shard received %d bytes, expected less than half of the %d of all values", byteCount, transactionCount*valueBytes)
				}
			})
		})
	}
}
