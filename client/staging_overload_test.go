package client

import (
	"context"
	"fmt"
	"testing"
	"time"

	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

// slowUplinkConnection passes what the client sends on a ledgerConnection through a slowLink.
type slowUplinkConnection struct {
	*ledgerConnection
	link *slowLink
}

func (c slowUplinkConnection) SendPaced(message *wire.Message, _ time.Duration) error {
	time.AfterFunc(time.Until(c.link.reserveBytes(message.SizeVT())), func() {
		if c.ctx.Err() == nil && c.ledgerConnection.SendPaced(message, 0) != nil {
			c.cancel()
		}
	})
	return nil
}

// checkReceiptsOnOverloadedUplink offers twice what the link carries, in transactions with a value on each of shards.
// It returns an error if the receipts amount to less than half of the link's capacity.
func checkReceiptsOnOverloadedUplink(t *testing.T, l *simulatedLedger, shards ...int) error {
	const transactionBytes, duration, timeout = 50_000, time.Minute, 15 * time.Second
	const capacity = int(duration/time.Second) * slowLinkBytesPerSecond / transactionBytes
	link := &slowLink{}
	dial := func(ctx context.Context, _ *wire.ClientProfile, _ *ledger.Directory, orderer ledger.NodeID) (connection, error) {
		dialed, err := l.dial(ctx, nil, nil, orderer)
		return slowUplinkConnection{dialed.(*ledgerConnection), link}, err
	}
	c := l.openProfileWithDialer(provision.ClientSpec{Name: "application"}, dial)
	pending := make([]<-chan Result, 2*capacity)
	for index := range pending {
		transaction := Transaction{Collection: "a"}
		for keyIndex, shard := range shards {
			value := fmt.Appendf(make([]byte, transactionBytes/len(shards)), "%d", index)
			transaction.Operations = append(transaction.Operations, Put(findKeyOnShard(fmt.Sprint("item", keyIndex), shard), value))
		}
		pending[index] = submitAsync(newTimeoutContext(t, timeout), c, transaction)
		time.Sleep(duration / time.Duration(len(pending)))
	}
	receiptCount := 0
	for index, results := range pending {
		// The first transactions find an empty link.
		if result := <-results; result.Err == nil && index >= len(pending)/2 {
			receiptCount++
		}
	}
	t.Logf("%d receipts", receiptCount)
	if receiptCount < capacity/4 {
		return fmt.Errorf("the second half of the load has %d receipts, and the link carries %d in that time", receiptCount, capacity/2)
	}
	return nil
}

func TestOverloadedUplinkAnswersSingleShardTransactions(t *testing.T) {
	require.SkipIfShort(t)
	runLedger(t, ledger.CurrentFormat, func(t *testing.T, l *simulatedLedger) {
		require.NoError(t, checkReceiptsOnOverloadedUplink(t, l, 0, 0))
	})
}

func TestOverloadedUplinkAnswersStagedTransactions(t *testing.T) {
	require.SkipIfShort(t)
	runLedger(t, ledger.CurrentFormat, func(t *testing.T, l *simulatedLedger) {
		require.NoError(t, checkReceiptsOnOverloadedUplink(t, l, 0, 1, 2))
	})
}
