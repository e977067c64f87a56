package submission_test

import (
	"testing"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

func TestEarlierFormatsKnowNoMessageRecord(t *testing.T) {
	f, keys := newFixture(t), [][]byte{[]byte("mo")}
	call := &wire.Call{Contract: "c", Version: 1, Function: "f", Keys: keys, Written: []bool{true}, Collections: []uint64{2}}
	for _, body := range []*wire.Transaction{
		{Operations: []*wire.Operation{{Kind: &wire.Operation_Call{Call: call}}}},
		{Inspection: &wire.Inspection{}, Query: &wire.Query{Shard: uint32(f.newDraft().Cluster.Shard), Kind: &wire.Query_Get{Get: &wire.GetQuery{Keys: keys}}}},
	} {
		body.IdempotencyKey = []byte("k")
		sealed := f.sealTransactions(require.Value(contract.Parse(wire.Encode(body))))
		opened := f.Openers[f.private.ID].Open(require.Value(ledger.ParseSubmission(f.private, sealed.Encoded)))
		for format, expected := range map[ledger.Format]wire.Reason{ledger.Format2: wire.Reason_REASON_MALFORMED, ledger.Format3: 0} {
			header := newHeader()
			header.FormatVersion = format.Encode()
			if actual := opened.Admit(0, header); actual != expected {
				t.Errorf("%v in format %d gets %v, expected %v", body, format, actual, expected)
			}
		}
		if _, err := contract.ParseFormat1(wire.Encode(body)); err == nil {
			t.Errorf("format 1 parses %v", body)
		}
	}
}
