package ledger_test

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

func TestRestartOfSharedLogIsAClosureByOneMember(t *testing.T) {
	f := getFixture()
	pair := *f.shared
	pair.Committee = pair.Committee[:2]
	parent := ledger.NewGenesisHeader(&pair)
	buildRestart := func(change *wire.Change) *ledger.Header {
		return require.Value(f.NewRestartHeader(parent, 1, &wire.SignedChange{Change: wire.Encode(change)}, 0, time.Unix(1, 0)))
	}
	closure := &ledger.MembershipChange{Approvers: []ledger.CompanyID{1}, Closes: true}
	closed := buildRestart(closure.EncodeChange(pair.ID, nil))
	require.NoError(t, f.CheckExtends(closed, parent))
	if !closed.IsClosedByMinority() {
		t.Error("a restarted copy speaks for the collection, although it may lack the partner's blocks")
	}
	closure.Approvers = []ledger.CompanyID{1, 2}
	checkError(t, f.CheckExtends(buildRestart(closure.EncodeChange(pair.ID, nil)), parent), "closes the collection alone")
	seat := ledger.BuildSeat(f.consortium.GetMember(1).Manifest, 0)
	seat.Revision = 1
	checkError(t, f.CheckExtends(buildRestart(&wire.Change{Collection: uint64(pair.ID), Seat: seat}), parent), "closes the collection alone")
}

func TestRestartAfterBlockOfFormat2HasFormat3(t *testing.T) {
	f := getFixture()
	seat := ledger.BuildSeat(f.consortium.GetMember(1).Manifest, 0)
	seat.Revision = 1
	change := &wire.SignedChange{Change: wire.Encode(&wire.Change{Collection: uint64(f.shared.ID), Seat: seat})}
	for format, expected := range map[ledger.Format]ledger.Format{ledger.Format2: ledger.Format3, ledger.Format3: ledger.Format3, ledger.Format4: ledger.Format4} {
		private := *f.shared
		private.Committee, private.Format = private.Committee[:1], format
		parent := ledger.NewGenesisHeader(&private)
		restart := require.Value(f.NewRestartHeader(parent, 1, change, 0, time.Unix(1000, 0)))
		require.NoError(t, f.CheckExtends(restart, parent))
		if !restart.IsRestart() || restart.GetFormat() != expected || restart.HasEarlierOutcomes() != (format == ledger.Format2) {
			t.Errorf("after format %d, the restart has format %d, and earlier outcomes: %t", format, restart.GetFormat(), restart.HasEarlierOutcomes())
		}
	}
}
