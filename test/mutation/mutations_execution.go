package main

func init() {
	const apply, plan, prepare = "internal/executor/apply/", "internal/executor/plan/", "internal/executor/prepare/"
	mutations = append(mutations, []mutation{
		{"Outcome: belongs to the client's name", plan + "repeat_keys.go", "opened.GetNameHash()", "opened.ClientHash"},
		{"Outcome: belongs to the company", "internal/submission/credential.go", "(nil, company)", "(nil, 0)"},
		disable("Outcome: within the new scope", apply+"outcome.go", "!opened.CanReadDependency(ledger.CollectionID(id))"),
		{"Outcome: of format 1", apply + "outcome.go", "range t.Format1OutcomeSlots", "range t.Format1OutcomeSlots[:0]"},
		{"Outcome: under an earlier key", "internal/deploy/company/client.go", "|| isSurplus ||", "|| isSurplus || true ||"},
		disable("Outcome: scope of an earlier key's", apply+"outcome.go", "index > 0"),
		disable("Outcome: no query in the client index's block", apply+"transaction.go", "r.hasIndexedClients"),
		{"Outcome: a replayed read", apply + "transaction.go", "r.setReadMarker(s, t)", ""},

		{"Approval: writes of earlier sections", apply + "contracts.go", "marker.Position)", "0)"},
		{"Approval: writes of the shard section", apply + "state.go", "r.loader.includeWrites(r).loadValues(list", "r.loader.loadValues(list"},
		{"Approval: writes of its own section", apply + "contracts.go", "return search.lastPosition", "return 0"},

		disable("Approval: a tentative one does not count", "internal/contract/approval.go", "a.Tentative"),
		{"Approval: writes since the tentative one", "internal/contract/proposal.go", "writePosition < reviewedPosition &&", ""},
		{"Approval: writes since the review", "client/approval.go", "if !hasWrite {", "if !hasWrite || true {"},

		{"Budget: omitted data is not used", apply + "load.go", "!value.DataOmitted", "true"},
		{"Budget: reserve of loads", apply + "load_fairly.go", "reserveBytes := loadReserveBytes", "reserveBytes := 0"},
		{"Budget: reserve of writes and replies", apply + "budget.go", "b.reserveBytes / len(b.shares)", "0"},
		{"Budget: priority rotates", plan + "shares.go", "int(height % uint64(count))", "0"},
		disable("Budget: too many loaded bytes are final", apply+"transaction.go", "loadedBytes > contract.MaxLoadedBytes"),
		{"Budget: revoked clients in a cross section", plan + "block.go", "b.Header.GetRules().PlansOnlyAdmitted &&", "false &&"},
		{"Exchange: values of the same plan", "internal/executor/exchange/exchange.go", "values.isReplanned == b.Cross.IsReplanned", "true"},
		disable("Exchange: key indexes of a request", plan+"load_list.go", "number > keyCount"),

		disable("Preparation: same key epoch", prepare+"streamed.go", "g.header.KeyEpoch != header.KeyEpoch"),
		{"Preparation: quota per origin", prepare + "streamed.go", "origin.isWithin(originQuota)", "origin.isWithin(collectionQuota)"},
		{"Contract: no library text", "internal/contract/call.go", "failure.StableMessage", "failure.Message"},
		{"Record: the salt seed covers every writing submission", "internal/executor/release/record.go", "(isSecret || t.Index == 0)", "t.Index == 0"},
		disable("Outcome: a mismatch with format 1 is no refusal", apply+"outcome.go", "r.environment.Rules.ReportsFormat1Mismatch"),
	}...)
}
