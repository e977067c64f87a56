package ledger

import (
	"crypto/sha256"
	"fmt"
	"reflect"
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"pinegate.example/cordon/internal/wire"
)

// listSetRules returns each nonzero field with its value, sorted.
func listSetRules(rules *Rules) (lines []string) {
	value := reflect.ValueOf(*rules)
	for _, field := range reflect.VisibleFields(value.Type()) {
		if each := value.FieldByIndex(field.Index); !field.Anonymous && !each.IsZero() {
			lines = append(lines, fmt.Sprint(field.Name, "=", each))
		}
	}
	slices.Sort(lines)
	return lines
}

func TestReleasedRulesAreFrozen(t *testing.T) {
	for format, expected := range map[Format]string{Format1: "cd058939aa14f223", Format2: "ecd1673d87a52ec3", Format3: "fd29ca6100a99afb", Format4: "3b82811ec8694a57"} {
		lines := listSetRules(format.GetRules())
		if actual := fmt.Sprintf("%.8x", sha256.Sum256(fmt.Append(nil, lines))); actual != expected {
			t.Errorf("the rules of format %d have the digest %s, expected %s; only the unreleased format may change: %v", format, actual, expected, lines)
		}
	}
}

// To change one of these, move it to Rules and give only the unreleased format the new value.
func TestConstantsOfAllFormatsAreFrozen(t *testing.T) {
	for name, values := range map[string][2]int64{
		"BytesPerEncapsulation": {BytesPerEncapsulation, 16 << 10}, "maxCountedReservedBytes": {maxCountedReservedBytes, 16 << 20},
		"MaxBatchReservedBytes": {MaxBatchReservedBytes, 15 << 20}, "MaxSectionReservedBytes": {MaxSectionReservedBytes, 64 << 20},
		"MaxSubmissionBytes": {MaxSubmissionBytes, 2 << 20}, "MaxTransactionsPerSubmission": {MaxTransactionsPerSubmission, 256},
		"MaxBatchBytes": {MaxBatchBytes, 2<<20 + 1<<10}, "MaxTransactionsPerBatch": {MaxTransactionsPerBatch, 2048},
		"MaxBatchesPerBlock": {MaxBatchesPerBlock, 2048}, "BatchLifetimeBlocks": {BatchLifetimeBlocks, 1024},
		"MaxVectorLength": {MaxVectorLength, 4224}, "maxChangeBytes": {maxChangeBytes, 2 << 10}, "WindowCheckpoints": {WindowCheckpoints, 4},
		// The lifetimes of stored outcomes follow from these.
		"MaxLogTimeStep": {int64(MaxLogTimeStep.Seconds()), 600}, "MaxBlocksPerCheckpoint": {MaxBlocksPerCheckpoint, 256},
		"OutcomeRetention": {int64(OutcomeRetention.Hours()), 25}, "ClaimValidity": {int64(ClaimValidity.Seconds()), 600},
	} {
		if values[0] != values[1] {
			t.Errorf("%s is %d, expected %d as in the released formats", name, values[0], values[1])
		}
	}
}

func TestSizingConstantsAreTheHighestOfAnyFormat(t *testing.T) {
	for name, constant := range map[string]int64{
		"MaxBlockBytes": MaxBlockBytes, "MaxTransactionsPerBlock": MaxTransactionsPerBlock, "MaxBundleVectorEntries": maxBundleVectorEntries,
		"MaxBlocksPerCheckpoint": MaxBlocksPerCheckpoint, "CheckpointTimeout": int64(CheckpointTimeout), "MinPinnedBytes": MinPinnedBytes,
		"MaxTotalBlockBytes": MaxTotalBlockBytes, "BlockOverheadBytes": BlockOverheadBytes, "MinClockStepBack": int64(MinClockStepBack), "MaxLogTimeStep": int64(MaxLogTimeStep),
	} {
		var highest int64
		for format := Format1; format <= CurrentFormat; format++ {
			highest = max(highest, reflect.ValueOf(*format.GetRules()).FieldByName(name).Convert(reflect.TypeFor[int64]()).Int())
		}
		if constant != highest {
			t.Errorf("the constant %s is %d, expected %d", name, constant, highest)
		}
	}
}

func TestOnlyEarlierFormatsIgnoreMalformedLaterFields(t *testing.T) {
	for format := Format1; format <= CurrentFormat; format++ {
		const logTimeDebtNumber = 40
		encoded := protowire.AppendTag(wire.Encode(&wire.Header{FormatVersion: format.Encode()}), logTimeDebtNumber, protowire.BytesType)
		if err := DecodeHeaderFields(&wire.Header{}, protowire.AppendBytes(encoded, nil)); (err == nil) != (format < Format4) {
			t.Errorf("format %d decodes a log time debt of the wrong type with the error %v", format, err)
		}
	}
}
