package main

func init() {
	const path = "internal/executor/statesync/recent_blocks.go"
	mutations = append(mutations, []mutation{
		{"Recent blocks: digests of g+1 peers", path, "findAgreedDigests(t.reports, len(t.peers)/2+1)", "findAgreedDigests(t.reports, len(t.peers)/2)"},
		{"Recent blocks: content matches its digest", path, "!bytes.HasPrefix(digests[index*sha256.Size:], appendBlockDigest(nil, block))", "block == nil"},
		{"Step list: every peer agrees", "internal/executor/statesync/step_list.go", "list == nil || !proto.Equal(list, lists[0])", "list == nil"},
	}...)
}
