package main

func init() {
	const apply = "internal/executor/apply/"
	mutations = append(mutations, []mutation{
		disable("Erasure rule: a copied outcome holds the report", apply+"copy_scan.go", "outcome.Result != nil"),
		disable("Erasure rule: staged values hold the report", apply+"copy_scan.go", "c.suspectCount > 0"),
		disable("Erasure rule: a retry stages nothing", apply+"staging.go", "r.environment.Rules.CopiesNoErasableValues"),
		disable("Erasure rule: a claim from before a purge stages nothing", apply+"staging.go", "purgePosition > record.Position"),
		disable("Erasure rule: an extension omits a pruned result", apply+"expiry.go", "rules.CopiesNoErasableValues"),
		{"Erasure rule: a base keeps no result with data", apply + "pruned_status.go", "if !hasErasableData(t, result) {", "if true {"},
		disable("Erasure rule: a closed collection erases", apply+"horizon.go", "r.environment.Rules.RetainsAfterClosure"),
		disable("Erasure rule: no purge of a protected key", "internal/contract/purge.go", "e.Rules.ProtectsFromPurges"),
		disable("Erasure rule: the client sends no such purge", "client/purge.go", "c.transaction.HasPurge"),
	}...)
}
