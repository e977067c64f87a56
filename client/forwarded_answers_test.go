package client

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/wire"
)

func TestForgedUnverifiedAnswerCausesNoFailover(t *testing.T) {
	runSimulated(t, func(t *testing.T, cluster *simulatedCluster) {
		cluster.editAnswer = func(answer *wire.Message) {
			if answer.GetReceipts() == nil {
				return
			}
			verified, connection := proto.CloneOf(answer), cluster.connections[0]
			answer.GetReceipts().IsUnverified = true
			answer.GetReceipts().Signature[20] ^= 1
			// The verified answer arrives while the client checks the forged one.
			time.AfterFunc(simulatedLatency/2, func() {
				connection.outbound <- answer
				connection.outbound <- verified
			})
		}
		result := requireStatus(t, submitAsync(t.Context(), cluster.client, increment), StatusApplied)
		if elapsed, count := time.Since(result.SentAt), cluster.client.CountInvalidReceipts(); elapsed > simulatedLatency || count != 0 {
			t.Errorf("the call took %v and counted %d invalid receipts, expected at most %v and 0", elapsed, count, simulatedLatency)
		}
	})
}
