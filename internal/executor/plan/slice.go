package plan

import "pinegate.example/cordon/internal/ledger"

// selectSlice finds the slice of each shard: the approvals, the revocations, the unbound calls, the transactions that
// write to it or reply from it and, transitively, the earlier ones that may write a key that they load.
func (b *Block) selectSlice() {
	s := &b.Cross
	b.findReaders(false)
	for index := range s.Transactions {
		if s.Transactions[index].isUnbound() {
			b.findReaders(true)
			break
		}
	}
	b.Sources, b.Targets = 0, 0
	for slot, readers := range b.Readers {
		if shard := int(s.Keys[slot].Shard); shard == b.Shard {
			b.Targets |= readers &^ (1 << shard)
		} else if readers.HasShard(b.Shard) {
			b.Sources |= 1 << shard
		}
	}
}

// findReaders sets b.Readers and IsOutsideSlice. For an unbound call a shard needs only its own outcome record. Only
// the reply needs all of them, so no other cluster waits. includesReplies adds the replies of this company.
func (b *Block) findReaders(includesReplies bool) {
	s := &b.Cross
	b.Readers = make([]ShardSet, len(s.Keys))
	for index := len(s.Transactions) - 1; index >= 0; index-- {
		t := &s.Transactions[index]
		shards := b.findExecutingShards(t)
		t.IsOutsideSlice = !shards.HasShard(b.Shard)
		if !includesReplies {
			t.IsOutsideCommonSlice = t.IsOutsideSlice
		}
		if t.isUnbound() {
			if !includesReplies || ledger.CompanyID(t.Opened.Submission.Envelope.Company) != b.Company {
				continue
			}
			shards = 1 << t.getHomeShard()
		}
		b.visitSlots(t, func(slot int32, _ Need) {
			if s.Keys[slot].Need != NeedNothing {
				b.Readers[slot] |= shards
			}
		})
	}
}

// isUnbound reports whether t is an admitted transaction with an unbound call.
func (t *Transaction) isUnbound() bool { return t.IsAdmitted() && t.Body.HasUnboundCall() }

// findExecutingShards requires that b.Readers covers the transactions after t.
func (b *Block) findExecutingShards(t *Transaction) ShardSet {
	if t.Body != nil && t.Body.ConcernsAllShards() || t.isUnbound() {
		return ShardSet(1)<<b.ShardCount - 1
	}
	keys, readers, shards := b.Cross.Keys, b.Readers, ShardSet(1)<<t.getHomeShard()
	for index, slot := range t.Slots {
		if t.Body.Keys[index].IsWritten {
			shards |= readers[slot] | 1<<keys[slot].Shard
		}
	}
	if t.DebtSlot != NoSlot {
		shards |= readers[t.DebtSlot] | 1<<keys[t.DebtSlot].Shard
	}
	if t.RepeatSlot != NoSlot {
		shards |= readers[t.RepeatSlot]
	}
	if t.ChargeMarkerSlot != NoSlot {
		shards |= readers[t.ChargeMarkerSlot]
	}
	for _, slot := range t.OutcomeCopySlots {
		shards |= 1<<keys[slot].Shard | readers[slot]
	}
	return shards
}

// visitSlots calls visit with every slot that t declares, those of system records first.
func (b *Block) visitSlots(t *Transaction, visit func(slot int32, need Need)) {
	for _, slot := range [...]int32{t.RepeatSlot, t.DebtSlot, t.ChargeMarkerSlot} {
		if slot != NoSlot {
			visit(slot, NeedData)
		}
	}
	for _, slots := range [...][]int32{t.Format1OutcomeSlots, t.CheckedCopySlots} {
		for _, slot := range slots {
			visit(slot, NeedData)
		}
	}
	if t.FirstMarkerSlot != NoSlot {
		for shard := range int32(b.ShardCount) {
			visit(t.FirstMarkerSlot+shard, NeedData)
		}
	}
	for _, part := range t.StagedParts {
		visit(part.Slot, b.Cross.Keys[part.Slot].Need)
	}
	for index, slot := range t.Slots {
		visit(slot, ComputeNeed(&t.Body.Keys[index], b.Cross.rules))
	}
}
