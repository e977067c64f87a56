package main

func init() {
	mutations = append(mutations, []mutation{
		{"Parallel calls: same registry", "internal/contract/precomputed.go", "p.registry != env.Registry", "p.registry == nil"},
		disable("Parallel calls: same values", "internal/contract/precomputed.go", "!slices.Equal(p.values, values)"),
		disable("Evaluation: only format 5 queries contracts", "internal/submission/opened.go", "!header.GetRules().QueriesContracts"),
		disable("Evaluation: a dependency's contracts need its credential", "internal/submission/opened.go", "!o.canInspectDependency(transaction, header)"),
		disable("Discovered keys: only in format 5", "internal/submission/opened.go", "transaction.HasDiscoveredKeys()"),
		{"Discovered keys: static outcome shards", "internal/contract/discovered_keys.go", "return t.discovery.staticKeys", "return t.Keys"},
		disable("Discovered keys: a write needs a static one", "internal/contract/discovered_keys.go", "t.IsReadOnly()"),
		disable("Discovered keys: protected prefixes", "internal/contract/discovered_keys.go", "protector != r.call.Contract"),
		disable("Discovered keys: a write is listed as one", "internal/contract/discovered_keys.go", "!r.keys[reference].IsWritten"),
		disable("Discovered keys: spare records cause no final refusal", "internal/executor/apply/transaction.go", "t.Body.HasSpareKeys()"),
		disable("Sorted sets: no direct write replaces a root", "internal/contract/script/sorted_set.go", "m.call.Lookahead == nil"),
		{"Sorted sets: only protected ones change", "internal/contract/script/sorted_set.go", " && m.program.protectsSortedSet(root.Name)", ""},
		disable("Sorted sets: a cycle of pages ends", "internal/contract/script/sorted_set_tree.go", "depth > maxTreeDepth"),
		disable("Libraries: only in format 5", "internal/contract/script/rewrite.go", "!r.allowsLoad"),
		disable("Libraries: no protected prefixes", "internal/contract/script/loader.go", "globals.Has(variable)"),
		disable("Direct calls: a rebound name is none", "internal/contract/script/direct_calls.go", "r.isBoundName[name.Name]"),
	}...)
}
