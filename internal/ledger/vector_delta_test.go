package ledger_test

import (
	"slices"
	"testing"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

// buildCompactChild returns an empty child of parent that raises the entries at indexes.
func (f *fixture) buildCompactChild(parent *ledger.Header, indexes ...int) *ledger.Header {
	fields := &wire.Header{
		Term: 1, TimestampNs: parent.TimestampNs + 1, Sections: []*wire.SectionSummary{{}, {}, {}},
		DependencyHeights: slices.Clone(parent.DependencyHeights), DependencyPositions: slices.Clone(parent.DependencyPositions),
	}
	for _, index := range indexes {
		fields.DependencyHeights[index]++
		fields.DependencyPositions[index] += 10
	}
	return f.NewCompactHeader(parent, fields)
}

// addDependencies returns the last of count blocks that each add a dependency.
func (f *fixture) addDependencies(t *testing.T, count int) *ledger.Header {
	parent := ledger.NewGenesisHeader(f.shared)
	for index := range count {
		header := f.buildEmptyChild(parent, index+1, f.signChange(&wire.Change{AddedDependency: uint64(index) + 1}))
		checkError(t, f.CheckExtends(require.Value(f.ParseHeader(f.shared, header.Encoded)), parent), "")
		parent = header
	}
	return parent
}

func TestHeaderWithThousandAddedDependenciesListsOnlyChangedEntries(t *testing.T) {
	f := getFixture()
	base := f.buildCompactChild(f.addDependencies(t, 1000), 3)
	first := f.buildCompactChild(base, 999)
	second := f.buildCompactChild(first, 5)
	if base.VectorDelta != nil || len(second.Encoded) > 150 || !slices.Equal(second.VectorDelta.Indexes, []uint32{5, 999}) {
		t.Fatalf("the base has the delta %v, and its grandchild %v in %d bytes", base.VectorDelta, second.VectorDelta, len(second.Encoded))
	}
	t.Logf("%d bytes, and %d if self-contained", len(second.Encoded), len(base.Encoded))
	for _, ancestor := range []*ledger.Header{base, first} {
		parsed := require.Value(f.ParseHeader(f.shared, second.Encoded))
		checkError(t, parsed.ResolveVector(ancestor), "")
		for _, id := range []ledger.CollectionID{4, 6, 1000} {
			if position, _ := parsed.GetVector().FindPosition(id); position != 10 {
				t.Errorf("block %d resolves dependency %d to position %d, expected 10", ancestor.Height, id, position)
			}
		}
	}
	if base.DependencyPositions[5]+base.DependencyPositions[999] > 0 {
		t.Error("resolving a delta has changed its base")
	}
}

func TestInvalidVectorDeltaIsRefused(t *testing.T) {
	f := getFixture()
	checkpoint := f.addDependencies(t, 4)
	base := f.buildCompactChild(checkpoint)
	parent := f.buildCompactChild(base, 1)
	for _, test := range []struct {
		expected string
		edit     func(*wire.VectorDelta)
	}{
		{"", func(*wire.VectorDelta) {}},
		{"parent's base", func(d *wire.VectorDelta) { d.BaseHeight-- }},
		{"parent's base", func(d *wire.VectorDelta) { d.BasePosition-- }},
		{"omits a changed entry", func(d *wire.VectorDelta) { d.Indexes[0] = 0 }},
		{"do not ascend", func(d *wire.VectorDelta) { d.Indexes[1] = 1 }},
		{"do not fit", func(d *wire.VectorDelta) { d.Indexes[1] = 4 }},
		{"do not fit", func(d *wire.VectorDelta) { d.Positions = nil }},
		{"lower than its parent's", func(d *wire.VectorDelta) { d.Positions[0] = 0 }},
	} {
		header := require.Value(f.ParseHeader(f.shared, f.buildCompactChild(parent, 2).Encoded))
		test.edit(header.VectorDelta)
		checkError(t, f.CheckExtends(header, parent), test.expected)
	}
	base.VectorDelta = &wire.VectorDelta{BaseHeight: checkpoint.Height, BasePosition: checkpoint.FirstPosition}
	checkError(t, f.CheckExtends(base, checkpoint), "must be self-contained")
}

func TestBlockWithLongVectorHasFewerTransactions(t *testing.T) {
	f := getFixture()
	parent := f.addDependencies(t, 511)
	for transactionCount, expected := range map[uint32]string{8192: "", 8193: "over 8192 transactions"} {
		checkError(t, f.CheckExtends(f.NewHeader(parent, &wire.Header{
			Term: 1, TimestampNs: parent.TimestampNs + 1, Sections: []*wire.SectionSummary{{TransactionCount: transactionCount}, {}, {}},
			DependencyHeights: parent.DependencyHeights, DependencyPositions: parent.DependencyPositions,
		}), parent), expected)
	}
}

func TestFormat2AddsAtMost128Dependencies(t *testing.T) {
	parent := getFixture().addDependencies(t, ledger.MaxFormat2AddedDependencies)
	parent.FormatVersion = ledger.Format2.Encode()
	if change := (&ledger.Change{Change: wire.Change{AddedDependency: 1000}}); change.IsApplicable(parent) || !change.IsPending(parent) {
		t.Error("the change must wait for format 3")
	}
}
