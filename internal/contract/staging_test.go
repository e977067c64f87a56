package contract

import (
	"bytes"
	"strings"
	"testing"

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
