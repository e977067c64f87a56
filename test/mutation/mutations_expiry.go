package main

func init() {
	const apply, store = "internal/executor/apply/", "internal/storage/records/"
	mutations = append(mutations, []mutation{
		disable("Expiry: an expired outcome is absent", apply+"expiry.go", "records.IsExpired(value.Data, s.logSeconds)"),
		disable("Expiry: a query finds no expired outcome", apply+"expiry.go", "records.IsExpired(stored.Data, logSeconds)"),
		{"Expiry: an outcome lasts through its last second", store + "expiry.go", "nowSeconds > expirySeconds", "nowSeconds >= expirySeconds"},
		{"Expiry: a read marker outlives its submission", apply + "outcome.go", "[:0], r.convertExpiry(t))", "[:0], r.convertExpiry(t)-2)"},
		{"Expiry: load records for a lagging shard", apply + "state.go", "r.addLoadRecords(list.Keys, state)", ""},
		{"Expiry: a load record serves one section", apply + "expiry.go", "loadRecord.Position == position+1", "loadRecord.Exists"},
		{"Expiry: a merge keeps the horizon's records", store + "expiry.go", "expirySeconds < r.horizonSeconds", "expirySeconds <= r.horizonSeconds"},
		{"Expiry: a merge exposes no replaced version", store + "expiry.go", "max(expirySeconds, previousSeconds)", "max(expirySeconds, 0*previousSeconds)"},
		{"Expiry: a snapshot exposes no replaced version", store + "history_read.go", "return true, iterator.GetError()", "return false, iterator.GetError()"},
		disable("Expiry: the index of an earlier release is built again", store+"runs.go", "mayExposeReplacedVersions(manifest)"),
		disable("Expiry: no read before the horizon", store+"expiry.go", "nowSeconds < run.ExpiryHorizon"),
	}...)
}
