package main

func init() {
	const orderer, verification = "internal/orderer/", "internal/orderer/rejoin/verification.go"
	mutations = append(mutations, []mutation{
		{"Anchor: attestations", verification, "ledger.CopySignatures(valid)}, err", "ledger.CopySignatures(valid)}, nil"},
		disable("Anchor: a lifetime below the tip", verification, "tip.Header.Height < block.Header.Height+ledger.BatchLifetimeBlocks"),
		disable("Anchor: every earlier epoch", verification, "len(encoded.EpochEnds) != int(consensus.GetEpoch(block.Header.Term)-consensus.GetFirstEpoch(v.collection))"),
		disable("Anchor: closing blocks form a chain", verification, "!bytes.Equal(header.ParentHash, parent.BlockHash)"),
		disable("Anchor: an epoch's end is finalized", verification, "parent.GetKind() != wire.VoteKind_VOTE_KIND_FINALIZE"),
		disable("Backfill: hash chain", verification, "!bytes.Equal(block.Header.Hash[:], child.ParentHash)"),
		{"Backfill: certificate", verification, "header, certificate); err != nil", "header, certificate); err != nil && certificate == nil"},
		{"Backfill: a voter's bodies", verification, "return header.CheckBatches(shard, block.Batches)", "return nil"},
		{"Backfill: a follower's bodies", verification,
			"errors.Join(header.CheckSection(shard, own), header.CheckSection(crossSection, cross))", "nil"},
		disable("Backfill: before readiness", orderer+"status.go", "l.store.firstHeight > l.store.horizon"),
		{"Backfill: durable before readiness", orderer + "anchors.go", "l.store.Sync(func() {", "l.disk.AwaitSync(0, func() {"},
		{"Anchor: one atomic write", "internal/storage/votelog/log.go", "node.StartTimer(l.startTimer, 0)", "l.startFlush()"},
	}...)
}
