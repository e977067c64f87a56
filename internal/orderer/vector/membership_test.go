package vector

import (
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// singleBlockLog holds only tip, and fails the test for any other header.
type singleBlockLog struct {
	Log
	t   *testing.T
	tip *ledger.Header
}

func (singleBlockLog) GetMinFreshHeight(time.Time) uint64 { return 0 }

func (l singleBlockLog) GetDelivered() *ledger.Header       { return l.tip }
func (l singleBlockLog) GetHorizon() uint64                 { return l.GetFirstHeight() }
func (l singleBlockLog) GetFirstHeight() uint64             { return l.tip.Height + 1 }
func (singleBlockLog) IsReadableBy([]ledger.CompanyID) bool { return true }
func (singleBlockLog) DemandNextBlock()                     {}

func (l singleBlockLog) GetCommittee() *consensus.Committee {
	return &consensus.Committee{Genesis: l.tip}
}

func (l singleBlockLog) FindCommittee(uint64) *consensus.Committee { return l.GetCommittee() }

func (l singleBlockLog) GetHeader(height uint64) *ledger.Header {
	if height != l.tip.Height {
		l.t.Fatalf("block %d of collection %d is read, but the log has only block %d", height, l.tip.Collection, l.tip.Height)
	}
	return l.tip
}

// The company has joined orders, whose vector names block 9 of a collection with the same ID as one of its own.
func TestEntryOfAnUnrelatedCollectionIsNotCopied(t *testing.T) {
	const privateID, ordersID, sameID = 1, 3, 5
	for _, format := range []ledger.Format{ledger.Format3, ledger.Format4} {
		newHeader := func(id, height uint64, dependencies []ledger.CollectionID, heights ...uint64) *ledger.Header {
			return &ledger.Header{Dependencies: dependencies, Header: wire.Header{
				Collection: id, Height: height, FirstPosition: height + 1, FormatVersion: format.Encode(), DependencyHeights: heights, DependencyPositions: heights,
			}}
		}
		parent, joinBlock := newHeader(privateID, 0, []ledger.CollectionID{ordersID, sameID}, 0, 0), newHeader(ordersID, 4, []ledger.CollectionID{sameID}, 9)
		frontiers := Frontiers{
			privateID: NewFrontier(&ledger.Collection{}, singleBlockLog{t: t, tip: parent}),
			ordersID:  NewFrontier(&ledger.Collection{JoinBlock: joinBlock}, singleBlockLog{t: t, tip: joinBlock}),
			sameID:    NewFrontier(&ledger.Collection{}, singleBlockLog{t: t, tip: newHeader(sameID, 0, nil)}),
		}
		child := newHeader(privateID, 1, parent.Dependencies)
		if canRead := frontiers.ChooseVector(&child.Header, parent, nil, ledger.ReadRanges{ordersID: {High: 4}}); canRead != (format == ledger.Format4) {
			t.Errorf("ChooseVector returns %v in format %d", canRead, format)
		} else if err := frontiers.CheckVector(child, parent, []ledger.BlockRead{{Dependency: ordersID}}, time.Time{}); canRead && (err != nil || !slices.Equal(child.DependencyHeights, []uint64{4, 0})) {
			t.Errorf("the vector is %v with the error %v, expected a valid [4 0]", child.DependencyHeights, err)
		}
	}
}

// membersLog is ordered by the companies 1 and 2.
type membersLog struct{ singleBlockLog }

func (l membersLog) GetCommittee() *consensus.Committee {
	return &consensus.Committee{Genesis: l.tip, Members: []ledger.CompanyID{1, 2}}
}

// The voter's own log of the dependency still has both members.
func TestNoBlockReadsADependencyAfterASplit(t *testing.T) {
	const dependencyID = 3
	reader := &ledger.Collection{
		ID: 1, Format: ledger.Format4, Dependencies: []ledger.CollectionID{dependencyID}, Committee: []ledger.ClusterID{{Company: 1}, {Company: 2}},
	}
	dependency := &ledger.Collection{ID: dependencyID}
	for _, removed := range [][]uint32{nil, {2}} {
		header := ledger.NewGenesisHeader(reader)
		header.Membership = &wire.Membership{
			RemovedMembers:   removed,
			DependencySplits: []*wire.DependencySplit{{Dependency: dependencyID, Approvers: []uint32{1}, OmittedMembers: []uint32{2}}},
		}
		frontiers := Frontiers{
			reader.ID:    NewFrontier(reader, membersLog{singleBlockLog{t: t, tip: header}}),
			dependencyID: NewFrontier(dependency, singleBlockLog{t: t, tip: ledger.NewGenesisHeader(dependency)}),
		}
		canChoose := frontiers.CanChooseVector(header, nil, ledger.ReadRanges{dependencyID: {}})
		err := frontiers.CheckVector(header, header, []ledger.BlockRead{{Dependency: dependencyID}}, time.Time{})
		if isReadable := removed != nil; canChoose != isReadable || (err == nil) != isReadable {
			t.Errorf("with the removed members %v, CanChooseVector is %t and CheckVector returns %v", removed, canChoose, err)
		}
	}
}
