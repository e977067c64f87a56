package ledger

import "pinegate.example/cordon/internal/wire"

// An executor keeps replies until a checkpoint covers them, and a small request can have a large reply. Since format 2,
// a block therefore adds its fixed charge to LogBytes once more for each Rules.ReservedBytesPerCharge of reserved results.
// One checkpoint interval then has about 256 MiB of results at most.

// maxCountedReservedBytes is the budget for the results in one bundle.
const maxCountedReservedBytes = 16 << 20

// Each BytesPerEncapsulation of a reservation cost every executor a key exchange, and add only 32 bytes to the block.
const (
	// MaxBatchReservedBytes is below maxCountedReservedBytes, so that the summary of a valid batch is exact.
	MaxBatchReservedBytes = 15 << 20
	// MaxSectionReservedBytes bounds the reservations in one section of a block.
	MaxSectionReservedBytes = 64 << 20
)

func addReservedBytes(a, b uint32) uint32 {
	return uint32(min(uint64(a)+uint64(b), maxCountedReservedBytes))
}

func countReplyCharges(header *wire.Header) uint64 {
	rules := getHeaderRules(header)
	if !rules.HasReplyReservations {
		return 0
	}
	var reservedBytes uint32
	for _, summary := range header.Sections {
		reservedBytes = addReservedBytes(reservedBytes, summary.ReservedBytes)
	}
	return uint64(reservedBytes / rules.ReservedBytesPerCharge)
}
