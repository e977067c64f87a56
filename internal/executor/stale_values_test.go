package executor

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/wire"
)

// The sibling is honest again when the block arrives, and another executor of its shard is down.
func TestEarlierLieOfSiblingDoesNotStallExchange(t *testing.T) {
	for _, isReplanned := range []bool{false, true} {
		w := newWorld(t, getFixture(), 1, maker)
		victim := getExecutorID(0, 0)
		lie := &wire.SliceValues{Height: 1, Values: []byte("wrong"), Replanned: isReplanned}
		w.network.FindHost(victim).GetMachine().HandleMessage(getExecutorID(1, 0), &wire.Message{
			Collection: uint64(w.all.collection.ID),
			Body:       &wire.Message_Executor{Executor: &wire.ExecutorMessage{Body: &wire.ExecutorMessage_SliceValues{SliceValues: lie}}},
		})
		w.network.FindHost(getExecutorID(1, 2)).Crash()
		w.commitBlock(w.all, w.all.newRequest(newTransfer(1, formatKeyOnShard(w, 1, 0), formatKeyOnShard(w, 0, 0))))
		w.network.RunFor(20 * time.Second)
		if status := w.getStatus(victim, "all"); status.Height != 1 {
			t.Errorf("after a lie with Replanned=%t, the executor waits for %s", isReplanned, status.WaitingFor)
		}
	}
}
