package main

func init() {
	const format1 = "internal/storage/kv/pebblekv/format1.go"
	mutations = append(mutations, []mutation{
		{"Upgrade: current manifests", "internal/deploy/local/format_change.go", "directory.PublishManifest(exchangeDirectory)", "nil"},
		disable("Upgrade: synced entries of format 1", format1, "syncedSequence > recoveredSequence"),
	}...)
}
