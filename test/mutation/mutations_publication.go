package main

func init() {
	mutations = append(mutations, mutation{
		"Genesis: readable before its root is stored", "internal/storage/records/genesis_store.go",
		"c.publishGenesis(list); err != nil",
		"errors.Join(s.setMetadata(buildMetadataKey(metadataGenesisRoot, collection), root[:]), c.publishGenesis(list)); err != nil",
	})
}
