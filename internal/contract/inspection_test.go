package contract

import (
	"testing"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

func TestInspectionReportsLogTimeSinceFormat2(t *testing.T) {
	transaction := require.Value(Parse(wire.Encode(&wire.Transaction{IdempotencyKey: []byte("k"), Inspection: &wire.Inspection{}})))
	for format, expected := range map[ledger.Format]int64{ledger.Format1: 0, ledger.Format2: 70} {
		env := &Environment{Rules: format.GetRules(), TimestampNs: 100, LogTimeOffsetNs: -30, Registry: &Registry{}}
		var manifest wire.ContractManifest
		require.NoError(t, manifest.UnmarshalVT(require.Value(transaction.Inspect(env, nil)).Values[0].Data))
		if manifest.LogTimeNs != expected {
			t.Errorf("format %d: the log time is %d, expected %d", format, manifest.LogTimeNs, expected)
		}
	}
}
