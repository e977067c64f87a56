package main

func init() {
	const flowControl, mempool = "internal/orderer/flowcontrol/", "internal/orderer/mempool/"
	mutations = append(mutations, []mutation{
		{"Credits: equal shares of the clients", flowControl + "queue.go", "max(q.servedRank, client.endRank)", "q.nextNumber"},
		{"Credits: a client's share of the waiting bytes", flowControl + "queue.go", "client.waitingBytes < maxWaitingBytes/(2*len(q.accounts))", "true"},
		{"Credits: the limit of the waiting bytes", flowControl + "queue.go", "q.waitingBytes < 2*maxWaitingBytes && ", ""},
		disable("Intervals: only one that saves blocks", flowControl+"release_interval.go", "selectStep(interval).getInterval() < minUsefulInterval"),
		disable("Intervals: an unanswered block counts", flowControl+"release_interval.go", "len(w.owed) > 0 && timing.GetRemaining(MaxInterval, progressAt, now) > 0"),
		disable("Credits: an origin's guaranteed share", flowControl+"credits.go", "admitted < w.getGuaranteedCredits()"),
		disable("Credits: a rising latency shrinks the window", flowControl+"window.go", "late.latency > baseLatency+TargetLatency/4"),
		disable("Credits: room for a sudden latency", flowControl+"window.go", "latency <= timing.MaxUsualReleaseDelay && !wasSaturated"),
		{"Credits: a constant latency is probed", flowControl + "window.go", "probeGain*w.getSize(now)", "w.size"},

		{"Exemption: at most f orderers", mempool + "exemption.go", "< parameters.OrdererFaults", "<= parameters.OrdererFaults"},
		{"Exemption: only an exempt voter postpones", mempool + "exemption.go", "p.isExempt(e.body) && ", ""},
		{"Exemption: no proposal without a verdict", mempool + "exemption.go",
			"p.verification.addBatches(e.account, []*ledger.Batch{e.body})", "p.updateState(e, p.getCommittedChain())"},
		disable("Availability: storage credit per origin", mempool+"storage_credit.go", "c.spentBytes >= maxCreditBytes"),
	}...)
}
