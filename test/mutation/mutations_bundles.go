package main

func init() {
	const bundles = "internal/storage/records/bundles.go"
	mutations = append(mutations, []mutation{
		disable("Store: first segment of the bundles", bundles, "start > requiredStart"),
		disable("Store: synced length of the bundles", bundles, "end < requiredEnd"),
		{"Header: reserved bytes of a section", "internal/ledger/header.go", "actual.ReservedBytes == expected.ReservedBytes", "true"},
	}...)
}
