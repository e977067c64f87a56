package ledger_test

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

func TestEachFormatHasItsOwnRulesAndWireVersion(t *testing.T) {
	for format := ledger.Format3; format <= ledger.CurrentFormat; format++ {
		if previous := format - 1; format.GetRules() == previous.GetRules() || format > ledger.Format4 && format.GetWireVersion() <= previous.GetWireVersion() {
			t.Errorf("format %d shares its rules or its wire version with format %d", format, previous)
		}
	}
}

func TestChangeToFormat4FollowsFormat3AndKeepsKeyOwnership(t *testing.T) {
	f := getFixture()
	change := f.signChange(ledger.NewFormatChange(f.shared.ID, ledger.Format4), 1)
	parent := f.buildEmptyChild(f.buildGenesis(ledger.Format3), 0, nil)
	parent.TimestampNs = int64(1000 * time.Second)
	changed := f.buildEmptyChild(parent, 0, change)
	require.NoError(t, f.CheckExtends(changed, parent))
	if changed.GetFormat() != ledger.Format4 || changed.HasEarlierOutcomes() {
		t.Errorf("the header is %v, expected format 4 without earlier outcomes", &changed.Header)
	}
	format2Genesis := f.buildGenesis(ledger.Format2)
	checkError(t, f.CheckExtends(f.buildEmptyChild(format2Genesis, 0, change), format2Genesis), "does not apply")
}

func TestClosureCannotRaiseFormatAbove3(t *testing.T) {
	closure := (&ledger.MembershipChange{Approvers: []ledger.CompanyID{1}, Closes: true}).EncodeChange(1, nil)
	require.Value(ledger.ParseChange(wire.Encode(closure)))
	closure.FormatVersion = ledger.Format4.Encode()
	_, err := ledger.ParseChange(wire.Encode(closure))
	checkError(t, err, "only a format change")
}

func TestDescriptorNamesOnlyKnownFormatsInTheFieldsThatReleasedClientsCheck(t *testing.T) {
	for format := ledger.Format1; format <= ledger.CurrentFormat; format++ {
		descriptor := &wire.Descriptor{}
		if ledger.SetDescriptorFormat(descriptor, format); ledger.DecodeDescriptorFormat(descriptor) != format || descriptor.FormatVersion > 3 || descriptor.LaterFormatVersion > 4 {
			t.Errorf("the descriptor of format %d is %v", format, descriptor)
		}
	}
}

func TestChangeToFormat4SortsAfterAddition(t *testing.T) {
	addition := &ledger.Addition{Approvers: []ledger.CompanyID{1}, Seat: &wire.Seat{Company: 2}}
	first := require.Value(ledger.ParseChange(wire.Encode(addition.EncodeChange(1, &wire.Change{KeyEpoch: 1, PublicKey: []byte{1}}))))
	if second := require.Value(ledger.ParseChange(wire.Encode(ledger.NewFormatChange(1, ledger.Format4)))); ledger.CompareChanges(first, second) >= 0 {
		t.Error("the format change precedes the addition")
	}
}
