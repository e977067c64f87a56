package main

func init() {
	mutations = append(mutations, []mutation{
		{
			"Store: new segment after an installed snapshot", "internal/storage/records/history_gap.go",
			"installedHeight <= max(c.segmentSnapshotHeight, history.ReleasedHeight)", "true",
		},
		{"Revocation: undone after a failed run", "internal/executor/apply/state.go", "s.revocations.removeClients(r.addedRevocations)", ""},
	}...)
}
