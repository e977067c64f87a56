package main

func init() {
	const mempool, lanes, consensus = "internal/orderer/mempool/", "internal/lanes/", "internal/consensus/"
	mutations = append(mutations, []mutation{
		{"Lanes: 2f+1 reports", lanes + "report_table.go", "> 2*t.parameters.OrdererFaults", "> t.parameters.OrdererFaults"},
		{"Lanes: equal summaries", lanes + "report_table.go", "case tally.Summary.IsEqual(summary):", "case true:"},
		disable("Lanes: reports of one cluster", lanes+"report_table.go", "tally.cluster != report.Reporter.Cluster()"),
		disable("Lanes: quota of reports", lanes+"report_table.go", "t.reportCounts[account] >= t.maxReportCount"),
		disable("Lanes: quota of a reporter", lanes+"report_table.go", "t.countsByReporter[account.reporter] >= maxFullAccountCount*t.maxReportCount"),
		disable("Lanes: quota of a relay", mempool+"shard_pool.go", "p.usageBySender[owner.sender].hasReached(relayQuota)"),
		disable("Lanes: reports of the own company", mempool+"lane_reports.go", "sender.Company != own.Company"),
		disable("Lanes: reports of the batch's shard", mempool+"lane_reports.go", "summary.Section != reporter.Cluster().Shard"),
		{"Lanes: a recovery voids reports", mempool + "lane_reports.go", "m.ordered.recoveryHeights[reporter]", "0"},
		disable("Lanes: an uncommitted recovery voids reports", mempool+"lane_reports.go", "slices.Contains(recovering, uint32(reporter))"),
		{"Lanes: an epoch voids reports", mempool + "lane_reports.go", "max(epochStart, ", "max(0*epochStart, "},
		{"Lanes: a forged recovery voids nothing", mempool + "lane_reports.go", "if isSigned {", "if isSigned || true {"},
		{"Lanes: a report ends with its connection", mempool + "lane_reports.go", "m.reports.RemoveReporter(peer)", ""},
		{"Lanes: a report follows the sync and the check", mempool + "lane_store.go", " || !held.isReady()", ""},
		{"Lanes: no report while recovering", mempool + "lane_store.go", "s.log.CanVouch() && ", ""},
		{"Lanes: no relayed batch of the own cluster", mempool + "lane_store.go", " && batch.Origin.Cluster() != own", ""},
		{"Lanes: no fetched batch in the own name", mempool + "lane_store.go", " && batch.Origin != s.Self", ""},
		{"Cross certificate: is complete", mempool + "block_checker.go", "c.canCertify(received.BatchSummary) && c.isComplete(received, ancestors)", "c.canCertify(received.BatchSummary)"},
		{"Cross certificate: a postponed batch is not verified", mempool + "block_checker.go", "c.isExempt(batch) && c.pool.findBody", "c.pool.findBody"},
		{"Cross certificate: only its signers send it", mempool + "vote_collector.go", "c.isRemote(received.BatchSummary) && ", ""},
		{"Cross certificate: a signer verifies", mempool + "cross_certificates.go", "batch.Origin == p.Self || p.isExempt(batch)", "true"},
		{"Lanes: notices count per cluster", lanes + "router.go", "notifiers = &state.seatNotifiers", ""},
		{"Lanes: a fetch needs f+1 requests", lanes + "request_table.go", " || bits.OnesCount32(others) != parameters.OrdererFaults", " || bits.OnesCount32(others) > 1"},
		disable("Lanes: summaries match the header", mempool+"block_checker.go", "!header.HasSection(section, reported)"),
		{"Lanes: a proposal needs reports", consensus + "assembly.go", "!isCertified || !view.IsStored(", "isCertified && !view.IsStored("},
		{"Lanes: a commit needs holders", consensus + "assembly.go", "!isCertified || !view.IsStored(section, digest, a.header.Height)", "!isCertified"},
		{"Lanes: backfilled digests need a confirmation", "internal/orderer/anchors.go", "s.saveUnconfirmedHeights(&block.Block)", ""},
	}...)
}
