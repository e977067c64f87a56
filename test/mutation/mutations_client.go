package main

func init() {
	mutations = append(mutations, []mutation{
		{
			"Session: a prepared key is used once", "internal/submission/session.go",
			"s.spareKeys = slices.Delete(s.spareKeys, keptCount, len(s.spareKeys))", "",
		},
		{"SDK: a prefetched page answers only its query", "client/query_prefetch.go", "query.HasSameStart(p.pages[0].request, request)", "query.HasSameStart(request, request)"},
		{"Merkle path: a remembered hash has the same left child", "internal/crypto/merkle/tree.go", " || !bytes.Equal(last.left[:], left)", ""},
		{"Merkle path: a remembered hash has the same right child", "internal/crypto/merkle/tree.go", " || !bytes.Equal(last.right[:], right)", ""},
		{"Receipt: a remembered statement has the same bytes", "internal/submission/receipt.go", " && bytes.Equal(last.Encoded, encoded)", ""},
		{"Receipt: a remembered statement is of the same cluster", "internal/submission/receipt.go", " && last.cluster == cluster", ""},
		{"Client: handshakes with f+1 orderers", "client/handshake_quorum.go", "l.cluster.faultBound + 1", "1"},
	}...)
}
