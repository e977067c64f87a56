package transport_test

import (
	"testing"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/transport"
	"pinegate.example/cordon/internal/transport/transporttest"
)

func TestStalledConnectionIsReplaced(t *testing.T) {
	consortium := transporttest.NewConsortium(t)
	a, b := startNode(t, consortium, maker.Orderer(0)), startNode(t, consortium, supplier.Orderer(1))
	connectNodes(a, b, consortium.Shared)
	var err error
	a.runOnLoop(func() { err = a.network.DropInput(b.id) })
	requireNoError(t, err)
	a.sendMessages(b.id, buildAck(consortium.Shared, 2))
	a.expectEvent(linkDownEvent)
	a.expectEvent(linkUpEvent)
	b.sendMessages(a.id, buildAck(consortium.Shared, 3))
	a.expectAck(3)
}

func TestStalledClientConnectionFails(t *testing.T) {
	consortium := transporttest.NewConsortium(t)
	client, _ := dialClient(consortium, startNode(t, consortium, maker.Orderer(0)))
	requireNoError(t, client.DropInput())
	requireNoError(t, client.Send(buildAck(consortium.Shared, 1)))
	failures := make(chan error, 1)
	go func() {
		_, err := client.Receive()
		failures <- err
	}()
	require.ErrorIs(t, transporttest.ReceiveValue(t, failures), transport.ErrStalled)
}
