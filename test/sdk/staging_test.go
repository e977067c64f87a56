package sdk

import (
	"bytes"
	"fmt"
	"testing"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

// testPalletAppliesOnce uses keys that the replying shard owns and keys that need a claim.
func (c consortium) testPalletAppliesOnce(t *testing.T) {
	writer := c.openClient(t)
	for index := range 4 {
		value := bytes.Repeat([]byte{byte(index)}, 1000)
		pallet := buildTransaction(client.Add("pallet-count", 1))
		pallet.IdempotencyKey = fmt.Sprint("pallet-", index)
		var conditions []client.Operation
		for item := range 128 {
			key := fmt.Sprint("pallet-item/", item)
			pallet.Operations, conditions = append(pallet.Operations, client.Put(key, value)), append(conditions, client.RequireEquals(key, value))
		}
		first, retry := require.Value(writer.Submit(newContext(t), pallet)), require.Value(writer.Submit(newContext(t), pallet))
		if retry.Status != client.StatusApplied || retry.ID.Position != first.ID.Position {
			t.Fatalf("the retry is %s at %s, expected it applied at %s", retry.Status, retry.ID, first.ID)
		}
		proof := retry.BuildProof(client.Disclosure{Request: true, Result: true})
		if !writer.IsProofOf(require.Value(writer.VerifyProof(proof)), pallet) {
			t.Error("the proof does not disclose the complete transaction")
		}
		var decoded wire.ReceiptProof
		require.NoError(t, decoded.UnmarshalVT(proof))
		if digest := contract.ComputeDigest(decoded.Transaction); bytes.Contains(proof, digest[:]) {
			t.Error("the transaction executed without staging")
		}
		pallet.Operations[1] = client.Put("pallet-item/0", []byte("other"))
		if reason := require.Value(writer.Submit(newContext(t), pallet)).Reason; reason != client.ReasonIdempotencyKeyReused {
			t.Errorf("other values under the same key end with %q", reason)
		}
		requireApplied(t, writer, append(conditions, client.RequireEquals("pallet-count", fmt.Append(nil, index+1)))...)
	}
}
