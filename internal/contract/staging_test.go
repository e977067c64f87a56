package contract

import (
	"bytes"
	"reflect"
	"strings"
	"testing"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

func TestOnlyValuesThatNoOperationUsesAreStaged(t *testing.T) {
	value := strings.Repeat("v", minStagedBytes)
	for name, c := range map[string]struct {
		other    *wire.Operation
		isStaged bool
	}{
		"absence":     {buildRequire("a", wire.Condition_CONDITION_ABSENT, "", 0), true},
		"another key": {buildGet(0, "b"), true},
		"get":         {buildGet(0, "a"), false},
		"equality":    {buildRequire("a", wire.Condition_CONDITION_EQUALS, "", 0), false},
		"second put":  {buildPut("a", ""), false},
		"transfer":    {buildTransfer("b", 1, "a"), false},
		"copy":        {buildCopy(0, "b", "c"), false},
	} {
		complete := require.Value(Parse(encodeOperations(operations{buildPut("a", value), c.other})))
		_, err := Parse(wire.Encode(&wire.StagedTransaction{
			IdempotencyKey: complete.IdempotencyKey, Transaction: encodeOperations(operations{buildPut("a", ""), c.other}),
			Entries: appendValueReference([]byte{0, 0}, []byte(value)), ClaimDigest: complete.Digest[:],
		}))
		if hasStagedForm := complete.Stage() != nil; hasStagedForm != c.isStaged || (err == nil) != c.isStaged {
			t.Errorf("%s: hasStagedForm is %t and a forced one ends with %v, expected %t", name, hasStagedForm, err, c.isStaged)
		}
	}
}

func TestStagedDigestCoversTheValues(t *testing.T) {
	encoded := encodeOperations(operations{buildPut("a", strings.Repeat("v", minStagedBytes))})
	other := encodeOperations(operations{buildPut("a", strings.Repeat("w", minStagedBytes))})
	staged := require.Value(Parse(encoded)).Stage()
	// The forged form names the other transaction in its claim digest.
	otherDigest := ComputeDigest(other)
	forgedDigest := ComputeDigest(bytes.Replace(staged.Encoded, staged.GetClaimDigest(), otherDigest[:], 1))
	if !IsDigestOf(staged.Digest[:], encoded) || IsDigestOf(staged.Digest[:], other) || IsDigestOf(forgedDigest[:], other) {
		t.Error("the digest of a staged form does not identify exactly its transaction")
	}
}

func TestCompactFormParsesToItselfAndCoversTheValues(t *testing.T) {
	first, second := strings.Repeat("v", minStagedBytes), strings.Repeat("w", minStagedBytes)
	encoded, swapped := encodeOperations(operations{buildPut("a", first), buildPut("b", second)}), encodeOperations(operations{buildPut("a", second), buildPut("b", first)})
	for _, shardCount := range []int{1, 4, ledger.MaxShardCount} {
		staged := require.Value(Parse(encoded)).StageForRules(ledger.Format5.GetRules(), shardCount)
		parsed := require.Value(Parse(staged.Encoded))
		if !parsed.UsesCompactStaging() || parsed.Digest != staged.Digest || !reflect.DeepEqual(parsed.Canonical, staged.Canonical) {
			t.Errorf("with %d shards the parsed form differs from the built one", shardCount)
		}
		for index, values := range staged.BuildStagedValues(shardCount) {
			if require.Value(Parse(values.Encoded)).StagedValues.Digest != parsed.ListStagedParts(shardCount)[index].Digest {
				t.Errorf("with %d shards, part %d is stored under another digest than the form names", shardCount, index)
			}
		}
		swappedDigest := ComputeDigest(swapped)
		forgedDigest := ComputeDigest(bytes.Replace(staged.Encoded, staged.GetClaimDigest(), swappedDigest[:], 1))
		if !IsDigestOf(staged.Digest[:], encoded) || IsDigestOf(forgedDigest[:], swapped) {
			t.Errorf("with %d shards the digest does not identify exactly its transaction", shardCount)
		}
	}
}
