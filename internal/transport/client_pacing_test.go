package transport_test

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/transport/transporttest"
)

func TestPacedMessageLeavesAfterItsIntervalOrWithAnUnpacedOne(t *testing.T) {
	const writeInterval = 50 * time.Millisecond
	consortium := transporttest.NewConsortium(t)
	orderer := startNode(t, consortium, maker.Orderer(0))
	client, _ := dialClient(consortium, orderer)
	startedAt := time.Now()
	// An idle connection does not wait.
	requireNoError(t, client.SendPaced(buildAck(consortium.Shared, 1), time.Hour))
	orderer.expectAck(1)

	requireNoError(t, client.SendPaced(buildAck(consortium.Shared, 2), time.Hour))
	requireNoError(t, client.SendPaced(buildAck(consortium.Shared, 3), writeInterval))
	requireNoError(t, client.SendPaced(buildAck(consortium.Shared, 4), time.Hour))
	orderer.expectAck(2)
	if elapsed := time.Since(startedAt); elapsed < writeInterval {
		t.Errorf("the second write followed the first after %v, expected at least %v", elapsed, writeInterval)
	}
	orderer.expectAck(3)
	orderer.expectAck(4)

	requireNoError(t, client.SendPaced(buildAck(consortium.Shared, 5), time.Hour))
	requireNoError(t, client.Send(buildAck(consortium.Shared, 6)))
	orderer.expectAck(5)
	orderer.expectAck(6)
}
