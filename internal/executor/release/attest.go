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
func (b *Builder) attestMessages(header *ledger.Header, queries []*apply.Answer) []byte {
	queries = slices.DeleteFunc(slices.Clone(queries), func(a *apply.Answer) bool {
		body := a.Transaction.Body
		return !body.UsesMessages || body.Query.GetGet() == nil || a.Result.Verdict != wire.Verdict_VERDICT_APPLIED
	})
	if len(queries) == 0 {
		return nil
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
			if leaf, found := channel.FindLeaf(get.Keys[index], row.Data); found {
				if leavesByQuery[a][index] = leaf; !isListed[leaf] {
					isListed[leaf], distinctLeaves = true, append(distinctLeaves, leaf)
				}
			}
		}
	}
	if len(distinctLeaves) == 0 {
		return nil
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
	return new(tree.GetRoot())[:]
}
