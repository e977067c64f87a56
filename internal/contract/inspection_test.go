package contract

import (
	"testing"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

func TestInspectionReportsLogTimeSinceFormat2(t *testing.T) {
	transaction := require.Value(Parse(wire.Encode(&wire.Transaction{IdempotencyKey: []byte("k"), Inspection: &wire.Inspection{}})))
	for isFormat1, expected := range map[bool]int64{true: 0, false: 70} {
		env := &Environment{IsFormat1: isFormat1, TimestampNs: 100, LogTimeOffsetNs: -30, Registry: &Registry{}}
		var manifest wire.ContractManifest
		require.NoError(t, manifest.UnmarshalVT(require.Value(transaction.Inspect(env, nil)).Values[0].Data))
		if manifest.LogTimeNs != expected {
			t.Errorf("IsFormat1=%t: the log time is %d, expected %d", isFormat1, manifest.LogTimeNs, expected)
		}
	}
}
