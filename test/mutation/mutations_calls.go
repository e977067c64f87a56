package main

func init() {
	mutations = append(mutations, []mutation{
		{"Parallel calls: same registry", "internal/contract/precomputed.go", "p.registry != env.Registry", "p.registry == nil"},
		disable("Parallel calls: same values", "internal/contract/precomputed.go", "!slices.Equal(p.values, values)"),
		disable("Evaluation: only format 5 queries contracts", "internal/submission/opened.go", "transaction.QueriesContracts"),
	}...)
}
