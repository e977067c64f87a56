package ledger_test

import (
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

func TestOnlyKeyRotationEndsFormat1(t *testing.T) {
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
	for _, version := range []uint32{1, uint32(ledger.CurrentFormat) + 1} {
		child.FormatVersion = version
		_, err := f.ParseHeader(f.shared, wire.Encode(&child.Header))
		checkError(t, err, "unknown to this program")
		_, err = ledger.ParseChange(signRotation(3, version).Change)
		checkError(t, err, "unknown to this program")
	}
	_, err := ledger.ParseChange(wire.Encode(&wire.Change{AddedDependency: 9, FormatVersion: 2}))
	checkError(t, err, "not a key rotation")
}

func (f *fixture) buildGenesis(format ledger.Format) *ledger.Header {
	collection := *f.shared
	collection.Format = format
	return ledger.NewGenesisHeader(&collection)
}

func TestFormatChangeKeepsKeyAndAppliesOnceAfterFormat2(t *testing.T) {
	f := getFixture()
	change := f.signChange(ledger.NewFormatChange(f.shared.ID, ledger.Format3), 1)
	parent := f.buildEmptyChild(f.buildGenesis(ledger.Format2), 0, nil)
	parent.TimestampNs = int64(1000 * time.Second)
	changed := f.buildEmptyChild(parent, 0, change)
	rotated := f.buildEmptyChild(changed, 0, f.signChange(&wire.Change{KeyEpoch: 1, PublicKey: []byte{1}, FormatVersion: 2}))
	require.NoError(t, f.CheckExtends(changed, parent))
	require.NoError(t, f.CheckExtends(rotated, changed))
	if changed.KeyEpoch != 0 || rotated.GetFormat() != ledger.Format3 || rotated.FormatStartLogSeconds != 1000 {
		t.Errorf("the headers are %v and %v, expected key epoch 0, and format 3 from log time 1000", &changed.Header, &rotated.Header)
	}
	checkError(t, f.VerifyChange(1, changed), "has 1 signatures")
	checkError(t, f.CheckExtends(f.buildEmptyChild(changed, 0, change), changed), "does not apply")
	checkError(t, f.CheckExtends(f.buildEmptyChild(changed, 0, f.signChange(&wire.Change{KeyEpoch: 1, PublicKey: []byte{1}})), changed), "does not apply")
	rotated.FormatStartLogSeconds--
	checkError(t, f.CheckExtends(rotated, changed), "format does not follow")
	changed.Sections[0].TransactionCount = 1
	checkError(t, f.CheckExtends(changed, parent), "is not empty")

	format1Genesis := f.buildGenesis(ledger.Format1)
	checkError(t, f.CheckExtends(f.buildEmptyChild(format1Genesis, 0, change), format1Genesis), "does not apply")
	if !changed.Change.IsPending(format1Genesis) || changed.Change.IsPending(changed) {
		t.Error("the change must be pending in format 1, and not in format 3")
	}
	_, err := ledger.ParseChange(wire.Encode(&wire.Change{KeyEpoch: 1, PublicKey: []byte{1}, FormatVersion: 3}))
	checkError(t, err, "change must have one of")
}

func TestEarlierOutcomesLastUntilTheirRetentionEnds(t *testing.T) {
	const lastSeconds = 1000 + 25*3600 + 600
	for _, test := range []struct {
		startSeconds uint64
		logSeconds   int64
		expected     bool
	}{{0, 5, false}, {1000, 1000, true}, {1000, lastSeconds, true}, {1000, lastSeconds + 1, false}} {
		header := &ledger.Header{Header: wire.Header{FormatStartLogSeconds: test.startSeconds}}
		if header.TimestampNs = test.logSeconds * int64(time.Second); header.HasEarlierOutcomes() != test.expected {
			t.Errorf("HasEarlierOutcomes is wrong for %+v", test)
		}
	}
}

// The voters of v0.2.0 skip unknown fields, so a faulty leader can commit any content under the extension's numbers.
func TestHeaderOfFormat2IgnoresExtensionFields(t *testing.T) {
	f := getFixture()
	genesis := f.buildGenesis(ledger.Format2)
	for wireType, value := range map[protowire.Type][]byte{protowire.VarintType: {7}, protowire.BytesType: {1, 7}} {
		encoded := append(protowire.AppendTag(f.buildEmptyChild(genesis, 0, nil).Encoded, 28, wireType), value...)
		header, err := f.ParseHeader(f.shared, encoded)
		require.NoError(t, err)
		require.NoError(t, f.CheckExtends(header, genesis))
	}
}
