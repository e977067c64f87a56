package main

func init() {
	const fence, unbound = "internal/executor/apply/fence.go", "internal/contract/unbound.go"
	mutations = append(mutations, []mutation{
		{"Fence: replaces no outcome", fence, "(!stored.Exists ||", "(true ||"},
		disable("Fence: belongs to one transaction", fence, "!r.hasSameCalls(fence, t)"),
		disable("Fence: false keys cause no final refusal", "internal/contract/binding.go", "records.BindKeys(keys) != nil"),
		{"Fence: a bound call's refusal is provisional", fence, "refusal.Provisional = true", "refusal.Provisional = false"},
		{"Fence: a recent version is not settled", unbound, "(version.Number == 1 ||", "(true ||"},
		{"Fence: another version may have applied", unbound, "return version.Number == number", "return true"},
		{"Fence: an expired version may have applied", unbound, " && entry.Versions[0].Number == 1", ""},
	}...)
}
