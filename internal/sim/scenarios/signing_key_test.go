package scenarios

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// A faulty executor learns a client's certification, so it can build any submission of that client except for
// the signature. Orderer Z offers such a forgery, which executors would not detect. Later the client is revoked,
// and uses the short-lived key that the executors have cached.
func TestShortLivedKeyCannotBeForgedOrOutliveRevocation(t *testing.T) {
	for _, name := range []string{"a", "a+b"} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newTopology(2, name), func(s *scenario) {
				collection := s.FindCollection(name)
				var faulty []*faultyNode
				for shard := range 2 {
					faulty = append(faulty, s.makeFaulty(ledger.ClusterID{Company: 1, Shard: shard}.Orderer(3)))
				}
				s.startNodes()
				c, operator := s.newRawClient(1, 0), s.newRawClientWithKey(1, 1, 0)
				keys := [][]byte{c.findKey(0), c.findKey(1)}
				c.awaitApplied(c.sendDraft(collection, c.newDraft("genuine", newPayment(keys[0]), newPayment(keys[1]))), 0)

				for shard, z := range faulty {
					for _, otherKey := range keys {
						forged := c.sealDraft(collection, c.newDraft("forged", newPayment(keys[shard]), newPayment(otherKey))).Encoded
						forged[len(forged)-64] ^= 1
						z.InjectSubmission(collection, forged)
						message := &wire.Message{Collection: uint64(collection.ID), Body: &wire.Message_Submission{Submission: forged}}
						c.script.Env.Send(message, z.ID.Cluster().Orderer(0))
						s.runFor(time.Second)
					}
				}

				operator.awaitApplied(operator.sendDraft(collection, operator.newRevocationDraft(c)), 0)
				late := c.sendDraft(collection, c.newDraft("late", newPayment(keys[0]), newPayment(keys[1])))
				c.awaitNotExecuted(late, 0, wire.Reason_REASON_UNAUTHORIZED)
				for _, key := range keys {
					operator.requireValue(collection, key, "1")
				}
			})
		})
	}
}
