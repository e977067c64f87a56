package release

import (
	"encoding/binary"
	"slices"

	"pinegate.example/cordon/internal/channel"
	"pinegate.example/cordon/internal/executor/apply"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/query"
	"pinegate.example/cordon/internal/wire"
)

// attestMessages adds QueryPage.message_paths to the answered gets of message records, and returns
// Statement.message_root, or nil if they have nothing to attest.
func (b *Builder) attestMessages(header *ledger.Header, queries []*apply.Answer) (root []byte, _ error) {
	queries = slices.DeleteFunc(slices.Clone(queries), func(a *apply.Answer) bool {
		return !a.Transaction.Body.AsksForAttestations() || a.Result.Verdict != wire.Verdict_VERDICT_APPLIED
	})
	if len(queries) == 0 {
		return nil, nil
	}
	if header.GetRules().AttestsOnlyCommonState {
		if isCommon, err := b.hasCommonParent(header); !isCommon {
			return nil, err // A client asks again for a missing path.
		}
	}
	var distinctLeaves []ledger.Hash
	isListed, leavesByQuery := map[ledger.Hash]bool{}, map[*apply.Answer][]ledger.Hash{}
	for _, a := range interleaveClients(header.Height, queries) {
		get := a.Transaction.Body.Query.GetGet()
		// answerQueries has just encoded the page.
		var page wire.QueryPage
		_ = page.UnmarshalVTUnsafe(a.Result.Values[0].Data)
		rows, _ := query.AppendRows(nil, &page)
		leavesByQuery[a] = make([]ledger.Hash, len(rows))
		for index, row := range rows {
			leaf, found := channel.FindLeaf(get.Keys[index], row.Data)
			if positions := a.Transaction.MarkerPositions; positions != nil && channel.IsUnmarked(row.Data, uint32(b.Cluster.Company), positions[index]) {
				found = false // This query has written the marker, and the client asks again for the missing path.
			}
			// Such a copy has admitted only the departure keys of its installed ends.
			if header.IsClosedByMinority() && header.GetRules().RefundsAfterDeparture {
				leaf, found = channel.ComputeDepartureLeaf(get.Keys[index]), true
			}
			if position := a.Transaction.RefundPosition; position != nil {
				leaf, found = channel.FindRefundLeaf(row.Data, *position)
			}
			if found {
				if leavesByQuery[a][index] = leaf; !isListed[leaf] {
					isListed[leaf], distinctLeaves = true, append(distinctLeaves, leaf)
				}
			}
		}
	}
	if len(distinctLeaves) == 0 {
		return nil, nil
	}
	seed := ledger.ComputeHash("message-tree", binary.BigEndian.AppendUint32(header.Hash[:], uint32(b.Cluster.Shard)))
	tree := channel.NewTree(distinctLeaves, b.Keys.ComputeSaltMAC(header.KeyEpoch, seed))
	for _, a := range queries {
		if leaves := leavesByQuery[a]; len(leaves) > 0 {
			paths := &wire.QueryPage{}
			for _, leaf := range leaves {
				paths.MessagePaths = append(paths.MessagePaths, tree.FindPath(leaf))
			}
			// Concatenated encodings decode as one message.
			a.Result.Values[0].Data = wire.AppendEncoded(a.Result.Values[0].Data, paths)
		}
	}
	return new(tree.GetRoot())[:], nil
}

// hasCommonParent reports whether every member's log has the parent of header, whose state the block's queries read.
// A closure can commit a notarized block that the other members drop. A quorum has seen its parent notarized, so they
// keep the parent, unless a term between the two blocks has notarized another one.
func (b *Builder) hasCommonParent(header *ledger.Header) (bool, error) {
	if header.HasOneSeat() {
		return true, nil
	}
	if header.Height == b.Collection.GetFirstHeight() {
		return false, nil
	}
	parent, err := (&stampResolver{builder: b, collection: b.Collection}).loadHeader(header.Height - 1)
	return err == nil && parent.Term == header.Term, err
}
