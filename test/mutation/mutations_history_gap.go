package main

func init() {
	mutations = append(mutations, []mutation{
		{
			"Store: new segment after an installed snapshot", "internal/storage/records/history_gap.go",
			"installedHeight <= c.segmentSnapshotHeight", "true",
		},
		{"Revocation: undone after a failed run", "internal/executor/apply/state.go", "s.revocations.removeClients(r.addedRevocations)", ""},
	}...)
}
