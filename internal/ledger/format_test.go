package ledger_test

import (
	"testing"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

func TestOnlyKeyRotationRaisesFormat(t *testing.T) {
	f := getFixture()
	collection := *f.shared
	collection.Format = ledger.Format1
	signRotation := func(keyEpoch, version uint32) *wire.SignedChange {
		return f.signChange(&wire.Change{KeyEpoch: keyEpoch, PublicKey: []byte{1}, FormatVersion: version})
	}
	old := f.buildEmptyChild(ledger.NewGenesisHeader(&collection), 0, signRotation(1, 0))
	upgraded := f.buildEmptyChild(old, 0, signRotation(2, 2))
	child := f.buildEmptyChild(upgraded, 0, nil)
	require.NoError(t, f.CheckExtends(upgraded, old))
	require.NoError(t, f.CheckExtends(child, upgraded))
	if old.GetFormat() != ledger.Format1 || upgraded.GetFormat() != ledger.Format2 || child.GetFormat() != ledger.Format2 {
		t.Errorf("the formats are %d, %d and %d, expected 1, 2 and 2", old.GetFormat(), upgraded.GetFormat(), child.GetFormat())
	}

	checkError(t, f.CheckExtends(f.buildEmptyChild(child, 0, signRotation(3, 0)), child), "does not apply")
	child.FormatVersion = 0
	checkError(t, f.CheckExtends(child, upgraded), "format does not follow")
	for _, version := range []uint32{1, 3} {
		child.FormatVersion = version
		_, err := f.ParseHeader(f.shared, wire.Encode(&child.Header))
		checkError(t, err, "unknown to this program")
		_, err = ledger.ParseChange(signRotation(3, version).Change)
		checkError(t, err, "unknown to this program")
	}
	_, err := ledger.ParseChange(wire.Encode(&wire.Change{AddedDependency: 9, FormatVersion: 2}))
	checkError(t, err, "not a key rotation")
}
