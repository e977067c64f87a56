package scenarios

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/ledger/ledgertest"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/wire"
)

// findValue returns an error that names the first file of n that contains value.
func findValue(n *sim.Node, value []byte) error {
	directory := n.CopyDisk().GetFiles()
	for _, name := range require.Value(directory.List("")) {
		file := require.Value(directory.Open(name))
		content := make([]byte, file.GetSize())
		if err := file.ReadAt(content, 0); err != nil {
			return err
		}
		if bytes.Contains(content, value) {
			return fmt.Errorf("%s still has the value", name)
		}
	}
	return nil
}

// The refusal of a reused idempotency key writes the earlier outcome again, with the values that it returned.
func TestErasureIsReportedOnlyAfterCopyOfOutcomeIsGone(t *testing.T) {
	t.Parallel()
	ledgertest.RunFromFormat(t, ledger.Format3, reuseKeyBeforeErasure)
}

func reuseKeyBeforeErasure(t *testing.T, format ledger.Format) {
	t.Parallel()
	const secret = "diagnosis-of-the-patient"
	findValueAfterErasure := func(reusesKey bool) error {
		s := newScenario(t, 0, newTopologyInFormat(format, 1, "a"))
		collection, executor, key := s.FindCollection("a"), s.GetNode(firstCluster.Executor(0)), []byte("patient")
		s.startNodes()
		s.retainVersions(8*time.Second, 1)
		c := s.newRawClient(1, 0)
		send := func(idempotencyKey string, operations ...*wire.Operation) uint64 {
			return c.awaitApplied(c.sendDraft(collection, c.newDraft(idempotencyKey, operations...)), 0).Position
		}
		eraseThrough := func(position uint64) {
			for count := 0; s.getErasedPosition(collection) < position; count++ {
				s.requireTrue(count < 100, "position %d is not erased", position)
				s.passCheckpoints(collection, 1)
				s.runFor(500 * time.Millisecond)
			}
		}
		send("put", &wire.Operation{Kind: &wire.Operation_Put{Put: &wire.Put{Key: key, Value: []byte(secret)}}})
		send("reader", newRead(0, key), newPayment(c.findKey(0)))
		deletedPosition := send("delete", &wire.Operation{Kind: &wire.Operation_Delete{Delete: &wire.Delete{Key: key}}})
		// The next block starts a step of the horizon.
		s.runFor(3 * time.Second)
		if s.passCheckpoints(collection, 1); reusesKey {
			c.awaitOutcome(c.sendDraft(collection, c.newDraft("reader", newPayment(c.findKey(0)))), 0, wire.Verdict_VERDICT_REFUSED, wire.Reason_REASON_IDEMPOTENCY_KEY_REUSED)
		}
		lastPosition := s.getTip(collection).GetLastPosition()
		eraseThrough(deletedPosition)
		violation := findValue(executor, []byte(secret))
		eraseThrough(lastPosition)
		require.NoError(t, findValue(executor, []byte(secret)))
		return violation
	}
	require.NoError(t, findValueAfterErasure(false))
	require.NoError(t, findValueAfterErasure(true))
}
