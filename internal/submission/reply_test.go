package submission_test

import (
	"bytes"
	"crypto/subtle"
	"testing"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

// Two executors that run different program versions may compute different results for one position.
func TestDifferentResultsAtOnePositionShareNoKeystream(t *testing.T) {
	f := newFixture(t)
	opener := f.Openers[f.private.ID]
	opened := opener.Open(require.Value(ledger.ParseSubmission(f.private, f.sealTransactions(buildRead(0)).Encoded)))
	encryptValue := func(character byte) []byte {
		value := &wire.Value{Exists: true, Data: bytes.Repeat([]byte{character}, 32)}
		outcome := &wire.Outcome{Position: 1, Result: &wire.Result{Verdict: wire.Verdict_VERDICT_APPLIED, Values: []*wire.Value{value}}}
		var reply wire.Reply
		require.NoError(t, reply.UnmarshalVT(opener.NewReplySealer(newHeader()).SealReply(opened, 0, 1, outcome)))
		return reply.Ciphertext
	}
	first, second := encryptValue('a'), encryptValue('b')
	if !bytes.Equal(first, encryptValue('a')) {
		t.Error("equal results have different ciphertexts")
	}
	subtle.XORBytes(first, first, second)
	if bytes.Contains(first, bytes.Repeat([]byte{'a' ^ 'b'}, 8)) {
		t.Error("the XOR of the ciphertexts contains the XOR of the values")
	}
}
