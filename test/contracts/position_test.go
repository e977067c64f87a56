package contracts

import (
	"errors"
	"strings"
	"testing"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/require"
)

func (c consortium) testUnreachedPositionLosesNoUpdate(t *testing.T) {
	const unreachedPosition = 987654321
	a := c.openClient(t, "a", 0)
	change := submitOperations(t, c.openClient(t, "b", 0), shared, "", client.Put("order", []byte("changed")))
	for _, collection := range []string{"a", shared} {
		buildUpdate := func(position uint64) client.Transaction {
			return client.Transaction{Collection: collection, Operations: []client.Operation{
				client.RequireUnchangedSince("order", position).From(shared), client.Put("order", []byte("updated")),
			}}
		}
		results := make(chan client.Result, 2)
		a.SubmitAsync(newContext(t), buildUpdate(unreachedPosition), func(result client.Result) { results <- result })
		receipt, err := a.Submit(newContext(t), buildUpdate(unreachedPosition))
		for _, result := range []client.Result{{Receipt: receipt, Err: err}, <-results} {
			isNotSent := errors.Is(result.Err, client.ErrPositionNotReached) && strings.Contains(result.Err.Error(), "987654321")
			isRefused := result.Err == nil && result.Receipt.Reason == client.ReasonPositionNotReached && strings.Contains(result.Receipt.Message, "987654321")
			if !isNotSent && !isRefused {
				t.Fatalf("%s: got the receipt %+v and the error %v, expected the unreached position", collection, result.Receipt, result.Err)
			}
		}
		// A new client has not observed the valid position.
		if receipt := require.Value(c.openClient(t, "a", 0).Submit(newContext(t), buildUpdate(change.ID.Position))); receipt.Status != client.StatusApplied {
			t.Fatalf("%s: a valid position was refused with %s", collection, receipt.Reason)
		}
	}
	_, err := a.ApproveContract(newContext(t), "a", client.Contract{Name: "early", Source: []byte("#"), ReviewedPosition: new(uint64(unreachedPosition))})
	require.ErrorIs(t, err, client.ErrPositionNotReached)
}
