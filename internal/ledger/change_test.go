package ledger_test

import (
	"errors"
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

// signChange returns change of the shared collection with the signatures of companies.
func (f *fixture) signChange(change *wire.Change, companies ...ledger.CompanyID) *wire.SignedChange {
	change.Collection = uint64(f.shared.ID)
	signed := &wire.SignedChange{Change: wire.Encode(change)}
	for _, company := range companies {
		authority := require.Value(f.Suite.NewSigner(f.consortium.GetMember(company).AuthoritySeed))
		signed.Signatures = append(signed.Signatures, authority.Sign(f.shared.FrameChange(signed.Change)))
	}
	return signed
}

// buildEmptyChild returns a child of parent, with a vector of entryCount zeros.
func (f *fixture) buildEmptyChild(parent *ledger.Header, entryCount int, change *wire.SignedChange) *ledger.Header {
	return f.NewHeader(parent, &wire.Header{
		Term: 1, TimestampNs: parent.TimestampNs + 1, Sections: []*wire.SectionSummary{{}, {}, {}}, SignedChange: change,
		DependencyHeights: make([]uint64, entryCount), DependencyPositions: make([]uint64, entryCount),
	})
}

func TestChangeNeedsEveryMembersSignature(t *testing.T) {
	f := getFixture()
	for _, test := range []struct {
		signers  []ledger.CompanyID
		expected string
	}{
		{[]ledger.CompanyID{1, 2}, ""},
		{[]ledger.CompanyID{1}, "has 1 signatures"},
		{[]ledger.CompanyID{1, 1}, "invalid signature of supplier"},
		{[]ledger.CompanyID{2, 2}, "invalid signature of maker"},
	} {
		header := f.buildEmptyChild(ledger.NewGenesisHeader(f.shared), 0, f.signChange(&wire.Change{KeyEpoch: 1, PublicKey: []byte{1}, FormatVersion: 2}, test.signers...))
		checkError(t, f.VerifyChange(1, header), test.expected)
	}
	header := f.buildEmptyChild(ledger.NewGenesisHeader(f.private), 1, f.signChange(&wire.Change{KeyEpoch: 1, PublicKey: []byte{1}, FormatVersion: 2}, 1))
	checkError(t, f.VerifyApproval(f.private, &ledger.Approval{Change: header.Change, Company: 1, Signature: header.SignedChange.Signatures[0]}), "another collection")
}

func TestConfigurationFollowsFromChanges(t *testing.T) {
	f := getFixture()
	addition, rotation := f.signChange(&wire.Change{AddedDependency: 9}), f.signChange(&wire.Change{KeyEpoch: 2, PublicKey: []byte{1}, FormatVersion: 2})
	parent := ledger.NewGenesisHeader(f.shared)
	for _, change := range []*wire.SignedChange{addition, rotation, nil} {
		header := require.Value(f.ParseHeader(f.shared, f.buildEmptyChild(parent, 1, change).Encoded))
		checkError(t, f.CheckExtends(header, parent), "")
		parent = header
	}
	if !slices.Equal(parent.Dependencies, []ledger.CollectionID{9}) || parent.KeyEpoch != 2 || parent.Change != nil {
		t.Fatalf("the last header is %v, expected dependency 9, key epoch 2 and no change", &parent.Header)
	}
	for _, test := range []struct {
		expected string
		edit     func(*wire.Header)
	}{
		{"does not apply", func(h *wire.Header) { h.SignedChange, h.LogBytes = rotation, parent.LogBytes+f.CheckpointBytes }},
		{"does not apply", func(h *wire.Header) { h.SignedChange, h.LogBytes = addition, parent.LogBytes+f.CheckpointBytes }},
		{"configuration does not follow", func(h *wire.Header) { h.KeyEpoch++ }},
		{"configuration does not follow", func(h *wire.Header) { h.KeyEpoch-- }},
		{"configuration does not follow", func(h *wire.Header) { h.AddedDependencies[0]++ }},
		{"configuration does not follow", func(h *wire.Header) { h.AddedDependencies, h.DependencyHeights, h.DependencyPositions = nil, nil, nil }},
		{"configuration does not follow", func(h *wire.Header) { h.SeatVersions = []*wire.SeatVersion{{Generation: 1}, {}} }},
		{"seat versions", func(h *wire.Header) { h.SeatVersions = []*wire.SeatVersion{{}} }},
		{"new seat is malformed", func(h *wire.Header) {
			h.SignedChange = f.signChange(&wire.Change{Seat: &wire.Seat{Company: 1, Revision: 1}})
		}},
		{"dependency entries", func(h *wire.Header) { h.AddedDependencies = nil }},
		{"change must", func(h *wire.Header) { h.SignedChange = f.signChange(&wire.Change{}) }},
		{"change must", func(h *wire.Header) { h.SignedChange = f.signChange(&wire.Change{KeyEpoch: 3}) }},
	} {
		t.Run(test.expected, func(t *testing.T) {
			fields := proto.CloneOf(&f.buildEmptyChild(parent, 1, nil).Header)
			test.edit(fields)
			header, err := f.ParseHeader(f.shared, wire.Encode(fields))
			if err == nil {
				err = f.CheckExtends(header, parent)
			}
			checkError(t, err, test.expected)
		})
	}
}

func TestSeatChangeNeedsOnlyItsCompanyAndAppliesOnce(t *testing.T) {
	f := getFixture()
	seat := ledger.BuildSeat(f.consortium.GetMember(2).Manifest, 1)
	buildChild := func(parent *ledger.Header, revision, generation uint32, signer ledger.CompanyID) *ledger.Header {
		seat.Revision, seat.Generation = revision, generation
		return f.buildEmptyChild(parent, 0, f.signChange(&wire.Change{Seat: seat}, signer))
	}
	genesis := ledger.NewGenesisHeader(f.shared)
	checkError(t, f.VerifyChange(1, buildChild(genesis, 2, 3, 1)), "invalid signature of supplier")
	end := buildChild(genesis, 2, 3, 2)
	checkError(t, errors.Join(f.VerifyChange(1, end), f.CheckExtends(end, genesis)), "")
	if !end.EndsEpoch() || !f.IsCheckpoint(end) || end.GetGeneration(1) != 0 || end.GetGeneration(2) != 3 {
		t.Errorf("the header is %v, expected a checkpoint that ends the epoch, with the supplier's generation 3", &end.Header)
	}
	checkError(t, f.CheckExtends(buildChild(end, 2, 3, 2), end), "does not apply")
	checkError(t, f.CheckExtends(buildChild(end, 3, 2, 2), end), "does not apply")
	checkError(t, f.CheckExtends(buildChild(end, 3, 3, 2), end), "")
}

// A child repeats its parent's seat versions. If a faulty leader could fill those with unknown
// fields up to the size limit of a header, no later header with a transaction would parse.
func TestPaddedSeatVersionIsRefused(t *testing.T) {
	f := getFixture()
	seat := ledger.BuildSeat(f.consortium.GetMember(2).Manifest, 1)
	seat.Revision = 1
	parent := f.buildEmptyChild(ledger.NewGenesisHeader(f.shared), 0, f.signChange(&wire.Change{Seat: seat}, 2))
	fields := proto.CloneOf(&f.buildEmptyChild(parent, 0, nil).Header)
	var padded *ledger.Header
	for byteCount := 0; ; byteCount++ {
		fields.SeatVersions[0].ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, 15, protowire.BytesType), make([]byte, byteCount)))
		header, err := f.ParseHeader(f.shared, wire.Encode(fields))
		if err != nil {
			break
		}
		padded = header
	}
	if f.CheckExtends(padded, parent) == nil {
		child := f.NewHeader(padded, &wire.Header{Term: 2, TimestampNs: padded.TimestampNs + 1, Sections: []*wire.SectionSummary{{TransactionCount: 1}, {}, {}}})
		_, err := f.ParseHeader(f.shared, child.Encoded)
		t.Errorf("a padded header is accepted, and parsing an honest child has the error: %v", err)
	}
}

func TestOnlyChangesOfFormat1HaveItsSignedMessage(t *testing.T) {
	collection := &ledger.Collection{}
	for _, format := range []ledger.Format{ledger.Format1, ledger.Format2} {
		encoded := wire.Encode(&wire.Change{KeyEpoch: 1, PublicKey: []byte{1}, FormatVersion: format.Encode()})
		format1Message := ledger.FrameMessage("change", append(collection.GenesisHash[:], encoded...))
		if isSame := string(collection.FrameChange(encoded)) == string(format1Message); isSame != (format == ledger.Format1) {
			t.Errorf("v0.1.0 accepts the approval of a rotation to format %d: %t", format, isSame)
		}
	}
}
