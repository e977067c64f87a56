package filter

import (
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// admissionState decides which blocks of one collection the filter has memory for.
type admissionState struct {
	slot *slotClient
	// slotStart is the relay's state when it got its slot. The blocks from there are not charged to the quota.
	slotStart struct {
		height     uint64
		generation uint32
	}
	// lastCheckpointHeight is that of the last accepted block after which the executors sign a checkpoint.
	lastCheckpointHeight uint64
	// highestHeight and highestCheckpointHeight also cover the blocks that a preemption has dropped.
	highestHeight, highestCheckpointHeight uint64
}

// computeChargedBytes returns the memory that a block occupies in this cluster's filters.
func (r *deliveryRelay) computeChargedBytes(header *ledger.Header) int {
	own, cross := header.Sections[r.cluster.Shard], header.Sections[r.directory.ShardCount]
	overheadBytes := min(ledger.BlockOverheadBytes, int(r.directory.CheckpointBytes/ledger.MaxBlocksPerCheckpoint))
	return overheadBytes + len(header.Encoded) + int(own.ByteCount+cross.ByteCount)
}

// admitBlock reports whether the filter has memory for an unverified block. If not,
// it requests a slot for an attested block that the next checkpoint needs.
func (r *deliveryRelay) admitBlock(header *ledger.Header, attestations []*wire.Signature) bool {
	holdsCheckpoint := r.lastCheckpointHeight >= r.cache.GetFirst()
	switch {
	case !r.directory.IsInWindow(header, r.checkpointLogBytes):
		return false
	case r.slot.isHolding:
		return !holdsCheckpoint
	case r.account.HasRoomFor(r.computeChargedBytes(header)):
		return true
	case !holdsCheckpoint:
		// A collection that has yet to reach its checkpoint's block was idle for lack of blocks, and not stalled.
		isResumed := r.slot.idleTime > 0 && r.highestCheckpointHeight < r.cache.GetFirst() && header.Height > r.highestHeight
		if !isResumed && header.Height != r.cache.GetEnd() {
			break
		}
		if _, err := r.directory.VerifyBlockAttestations(r.cluster, header, attestations); err == nil {
			r.slot.requestSlot(isResumed)
		}
	}
	return r.slot.isHolding
}

// chargeBlock takes an accepted block, and returns the bytes that it has charged to the quota.
func (r *deliveryRelay) chargeBlock(header *ledger.Header) (chargedBytes int) {
	if r.highestHeight = max(r.highestHeight, header.Height); r.directory.IsCheckpoint(header) {
		r.lastCheckpointHeight, r.highestCheckpointHeight = header.Height, max(r.highestCheckpointHeight, header.Height)
	}
	if r.slot.isHolding {
		r.slot.noteActivity()
		return 0
	}
	chargedBytes = r.computeChargedBytes(header)
	r.account.AddBytes(chargedBytes)
	return chargedBytes
}

func (r *deliveryRelay) handleSlotGrant() {
	r.slotStart.height, r.slotStart.generation = r.cache.GetEnd(), r.generation
	r.requestRefusedBlocks()
}

// handleSlotPreemption drops the blocks that the slot admitted. The acknowledgements make the outer neighbors offer them again.
func (r *deliveryRelay) handleSlotPreemption() {
	r.cache.DropFrom(r.slotStart.height)
	r.generation = r.slotStart.generation
	if r.lastCheckpointHeight >= r.slotStart.height {
		r.lastCheckpointHeight = 0
	}
	r.senders.SetRange(r.cache.GetFirst(), r.cache.GetEnd())
	r.receiver.SendAcks()
	r.releases.setDeliveredEnd(r.cache.GetEnd())
}

func (r *deliveryRelay) requestRefusedBlocks() {
	if r.hasRefusedBlock {
		r.hasRefusedBlock = false
		r.sources.requestRepeats()
	}
}
