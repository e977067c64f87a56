package main

func init() {
	const mempool = "internal/orderer/mempool/"
	mutations = append(mutations, []mutation{
		disable("Steps prefix: in a block", mempool+"block_checker.go", "batch.OmitsStepsPrefix(ancestors.tip)"),
		disable("Steps prefix: in a voter's pool", mempool+"pool.go", "batch.OmitsStepsPrefix(scan.tip)"),
		{"Steps prefix: in a remote batch", mempool + "shard_pool.go", "!batch.OmitsStepsPrefix(ancestors.tip)", "true"},
		disable("Steps prefix: a complaint in format 3", mempool+"omitted_steps.go", "p.replica.IsCaughtUp()"),
		{"Partner: its manifest undoes no key", "internal/deploy/company/manifest.go", "manifest.Company = d.keepKnownKeys(manifest)", ""},
		disable("Partner: a stored contradiction blocks no update", "internal/deploy/update/consistency.go", "CheckCompaniesKept(later[index:index+1], []*wire.Company{held}) != nil"),
		disable("Partner: its address prevents no start", "internal/separation/paths.go", "probed.isOfPartner"),
	}...)
}
