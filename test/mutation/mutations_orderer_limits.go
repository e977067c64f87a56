package main

func init() {
	const admission, mempool = "internal/orderer/admission/", "internal/orderer/mempool/"
	mutations = append(mutations, []mutation{
		{"Admission: a client's share of reserved results", admission + "reservations.go",
			"heldBytes < reservedBytesQuota/(2*len(r.bytesByClient))", "heldBytes >= 0"},
		{"Admission: the limit of reserved results", admission + "reservations.go", " && r.totalBytes < 2*reservedBytesQuota", ""},

		{"Exemption: at most f orderers", mempool + "exemption.go", "< parameters.OrdererFaults", "<= parameters.OrdererFaults"},
		{"Exemption: only an exempt voter postpones", mempool + "exemption.go", "p.isExempt(e.body) && ", ""},
		{"Exemption: no proposal without a verdict", mempool + "exemption.go",
			"p.verification.addBatches(e.account, []*ledger.Batch{e.body})", "p.updateState(e, p.getCommittedChain())"},
		disable("Availability: storage credit per origin", mempool+"storage_credit.go", "c.spentBytes >= maxCreditBytes"),
	}...)
}
