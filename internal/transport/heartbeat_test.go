package transport_test

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/transport"
	"pinegate.example/cordon/internal/transport/transporttest"
)

func TestSilentConnectionIsReplaced(t *testing.T) {
	consortium := transporttest.NewConsortium(t)
	a, b := startNode(t, consortium, maker.Orderer(0)), startNode(t, consortium, supplier.Orderer(0))
	connectNodes(a, b, consortium.Shared)
	// The kernel of a paused peer acknowledges data, like a proxy.
	resume := b.pauseLoop()
	for range transport.MaxSilentIntervals + 1 {
		a.runOnLoop(a.network.CheckActivity)
	}
	a.expectEvent(linkDownEvent)
	resume()
	a.expectEvent(linkUpEvent)
}

func TestHeartbeatsKeepIdleConnection(t *testing.T) {
	consortium := transporttest.NewConsortium(t)
	a, b := startNode(t, consortium, maker.Executor(0)), startNode(t, consortium, maker.Executor(1))
	connectNodes(a, b, consortium.Shared)
	for range 2 * transport.MaxSilentIntervals {
		readCount := a.getStatistics().ReadCount
		for deadline := time.Now().Add(time.Minute); a.getStatistics().ReadCount == readCount && time.Now().Before(deadline); {
			b.sendMessages(a.id) // This waits for the last flush.
			b.runOnLoop(b.network.CheckActivity)
			a.sendMessages(b.id, buildAck(consortium.Shared, 2))
			b.expectAck(2)
		}
		a.runOnLoop(a.network.CheckActivity)
	}
	b.sendMessages(a.id, buildAck(consortium.Shared, 3))
	a.expectAck(3)
}

func TestConnectionIsReplacedAtByteLimitOfItsKeys(t *testing.T) {
	consortium := transporttest.NewConsortium(t)
	a, b := startNode(t, consortium, maker.Executor(0)), startNode(t, consortium, maker.Executor(1))
	connectNodes(a, b, consortium.Shared)
	a.runOnLoop(a.network.ExhaustKeys)
	a.runOnLoop(a.network.CheckActivity)
	a.expectEvent(linkDownEvent)
	a.expectEvent(linkUpEvent)
}
