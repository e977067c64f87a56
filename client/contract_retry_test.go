package client

import (
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/wire"
)

func TestRetryProbesReplacedVersionByLogTime(t *testing.T) {
	body := &wire.Transaction{Operations: []*wire.Operation{{Kind: &wire.Operation_Call{Call: &wire.Call{Contract: "pay"}}}}}
	for _, clockError := range []time.Duration{-48 * time.Hour, 0, 48 * time.Hour} {
		for age, expected := range map[time.Duration][]uint64{time.Minute: {8}, RetryWindow: {8}, 37 * time.Hour: nil} {
			upgrade := &wire.ContractVersion{
				Number: 2, Position: 9, TimestampNs: time.Now().Add(clockError).UnixNano(), LogTimeOffsetNs: int64(100 * time.Hour),
			}
			snapshot := &contractSnapshot{versions: map[string][]*contractVersion{
				"pay": {{ContractVersion: &wire.ContractVersion{Number: 1, Position: 1}}, {ContractVersion: upgrade}},
			}}
			snapshot.manifest.LogTimeNs = upgrade.TimestampNs + upgrade.LogTimeOffsetNs + int64(age)
			if positions := snapshot.listEarlierPositions(body); !slices.Equal(positions, expected) {
				t.Errorf("%s after an upgrade with a clock error of %s, a retry probes %v, expected %v", age, clockError, positions, expected)
			}
		}
	}
}
