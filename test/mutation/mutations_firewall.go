package main

func init() {
	mutations = append(mutations, []mutation{
		{"Filter verifies a requested body", "internal/filter/body_fetcher.go", "err = statement.CheckBody(body)", "_ = statement"},
		{"A body is omitted only if the receiver declined it", "internal/filter/bodies.go",
			"release.statement.Height < firstBodyHeight", "release.statement.Height < firstBodyHeight || release.complete == nil"},
		disable("An omitted body does not overtake a complete copy", "internal/filter/releases.go", "statement.Height >= r.firstBodyHeight"),
		{"A stable checkpoint drops no unsent release", "internal/filter/stable_checkpoint.go", "!isPending ||", "true || !isPending ||"},
		disable("Bodies are evicted", "internal/stream/quota.go", "q.usedPoolBytes > q.poolBytes"),
		disable("A streamed batch matches its digest", "internal/stream/batch_receiver.go", "ledger.ComputeBatchDigest(batch.Encoded) != batch.Digest"),
		{"Filter checks the shard section", "internal/filter/deliveries.go",
			"header.CheckSectionDigests(r.cluster.Shard, stream.ListDigests(block.ShardBatches))", "error(nil)"},
		{"Streamed batches: quota of an origin", "internal/stream/batch_set.go", "s.bytesByOrigin[batch.Origin] < s.maxOriginBytes", "true"},
		{"Blocks: quota over all collections", "internal/filter/admission.go", "r.account.HasRoomFor(r.computeChargedBytes(header))", "true"},
		disable("A release waits for its deadline", "internal/filter/departures.go", "departure.SendAt.After(now)"),
		{"A clock step does not hold releases", "internal/filter/departures.go", "return entry, deadline.Departure{}", "_ = now"},
		{"Other messages wait for a whole tick", "internal/filter/tick.go", "hasReleased || c.outbox.isDue(now)", "hasReleased || true"},
		{"A late release waits for the grid", "internal/filter/deadline/grid.go",
			"sendAt = g.roundUp(sendAt.Add(period/2+1), period)", "sendAt = RoundUp(certifiedAt, Resolution)"},
		{"A miss lengthens the delay", "internal/filter/deadline/scheduler.go", "(revealed+surcharge)*costStepPerBit", "0"},
		{"An overload slows the virtual queue", "internal/filter/deadline/queue.go", "logFactor * times[kind]", "0"},
		{"Only bodies of delivered blocks are declined", "internal/filter/releases.go", "min(lowest, r.deliveredEnd)", "lowest"},
		disable("A declined body is dropped", "internal/filter/departures.go", "released.statement.Height < r.firstBodyHeight"),
		{"A later copy supplies a missing body", "internal/filter/pending.go", " && !p.certified.lacksBody()", ""},
		{"A fetched body waits for its deadline", "internal/filter/body_fetcher.go", "b.duration = b.firstDelay", "b.duration = time.Millisecond"},
	}...)
}
