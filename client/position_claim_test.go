package client

import (
	"testing"

	"pinegate.example/cordon/internal/require"
)

// A probe's reply has no dependency positions, so its position must keep binding reads as a claim does.
func TestProbedPositionReplacesLowerClaims(t *testing.T) {
	runSimulated(t, func(t *testing.T, cluster *simulatedCluster) {
		c := cluster.client
		target, source := c.engine.getCatalog().collections["maker"], c.engine.getCatalog().collections["all"]
		receipt := require.Value(c.Submit(t.Context(), Transaction{Collection: "all", Operations: []Operation{Put("k", nil)}}))
		require.NoError(t, c.ObservePosition("all", receipt.ID.Position+1))
		position := require.Value(c.probePosition(t.Context(), source))
		claims := c.listClaims(target, []*collectionState{source})
		if position <= receipt.ID.Position || len(claims) != 1 || claims[0].position.Load() != position {
			t.Errorf("the probe after position %d has position %d and leaves %d claims, expected a later one as the only claim",
				receipt.ID.Position, position, len(claims))
		}
		if c.getAccount(source).isCheckRunning {
			t.Error("the client checks a claim that the probe has confirmed")
		}
	})
}
