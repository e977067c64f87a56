package submission

import (
	"fmt"

	"pinegate.example/cordon/internal/crypto/seal"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// A submission reserves the size of each result, so that its client can bound what one encapsulation protects.

const (
	// resultFramingBytes is the most that precedes the result in a ReplyBody.
	resultFramingBytes = 4
	// Without Draft.ResultBytes, the transactions share defaultSubmissionBytes, and each gets at least defaultResultBytes.
	defaultSubmissionBytes = 4 << 10
	defaultResultBytes     = 256
)

// ComputeRequiredBytes returns the smallest reservation that result fits.
func ComputeRequiredBytes(result *wire.Result) int { return resultFramingBytes + result.SizeVT() }

// reservationTable locates the results of one submission in its seal.SessionList.
type reservationTable struct {
	// The reservations begin at ciphertextBytes, and together take totalBytes.
	ciphertextBytes, totalBytes int
	// sizes is CertifiedRequest.ResultBytes, which has no entry for the last transaction.
	sizes []uint32
}

// buildReservations returns the table of draft, still without ciphertextBytes.
func buildReservations(draft *Draft) (table reservationTable, err error) {
	count := len(draft.Transactions)
	if draft.ResultBytes != nil && len(draft.ResultBytes) != count {
		return table, fmt.Errorf("%d reservations for %d transactions", len(draft.ResultBytes), count)
	}
	table.sizes = make([]uint32, 0, count-1)
	for index := range count {
		size := max(defaultSubmissionBytes/count, defaultResultBytes)
		if draft.ResultBytes != nil {
			size = draft.ResultBytes[index]
		}
		if size < 0 || size > ledger.MaxReservedBytes-table.totalBytes {
			return table, fmt.Errorf("reservation %d of %d bytes is negative, or makes the total exceed %d", index, size, ledger.MaxReservedBytes)
		}
		table.totalBytes += size
		if index < count-1 {
			table.sizes = append(table.sizes, uint32(size))
		}
	}
	return table, nil
}

// isValid reports whether the table divides totalBytes among transactionCount transactions.
func (t reservationTable) isValid(transactionCount int) bool {
	if len(t.sizes) != transactionCount-1 {
		return false
	}
	last := t.getReservation(transactionCount - 1)
	return last.Start <= last.End
}

func (t reservationTable) getReservation(index int) seal.Reservation {
	start := t.ciphertextBytes
	for _, size := range t.sizes[:index] {
		start += int(size)
	}
	if index == len(t.sizes) {
		return seal.Reservation{Start: start, End: t.ciphertextBytes + t.totalBytes}
	}
	return seal.Reservation{Start: start, End: start + int(t.sizes[index])}
}
