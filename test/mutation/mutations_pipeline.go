package main

func init() {
	const executor = "internal/executor/"
	mutations = append(mutations, []mutation{
		{"Unstored writes: are read", executor + "execution.go", "(b, parent.unstored)", "(b, nil)"},
		{"Unstored writes: the last block wins", executor + "apply/write_list.go", "slices.Backward(", "slices.All("},
		{"Unstored writes: a deletion", executor + "apply/write_list.go", "Exists: !write.Deleted", "Exists: true"},
		disable("Releases: leave in order", executor+"storage_queue.go", "p.outbox.GetLastSequence() < run.parentSequence"),
		disable("Queued blocks: values of the same plan", executor+"execution_queue.go", "run.Block.Cross.IsReplanned"),
		{"Releases: a retry waits for its stored vector", executor + "storage_queue.go", "!run.readsEarlierBlocks", "true"},
		{"Releases: only stored ones are reloaded", executor + "release/outbox.go", "o.lastStored+1) }", "1<<62) }"},
		{"Exchange: a request's keys are charged", executor + "exchange/server.go", "keyCount*keyCostBytes", "keyCount"},
		{"Exchange: a request's reads are charged", executor + "exchange/server.go", " + readBytes", " + 0*readBytes"},
		{"Exchange: collections share a rate", executor + "exchange/exchange.go", "throttle.ShareRate()", "peers.NewThrottle(env)"},
		disable("Duplicate detection: within a section", executor+"apply/outcome.go", "key.IsShared"),
		{"Preparation: an invalid copy ends verification on the event loop", executor + "prepare/block.go", " && !s.hasInvalidCopy", ""},
		{"Signing mask: is random", "internal/crypto/threshold_sign.go", "_ = mask.Random(rand.Reader)",
			"mask.SetUint64(uint64(rand.Text()[0]))"},
	}...)
}
