package client

import (
	"testing"

	"pinegate.example/cordon/internal/wire"
)

// Orderers read the reservation in the envelope, so it must not undo the padding of replies.
func TestReservationRevealsOnlySizeClass(t *testing.T) {
	// Replies of 8 to 16 KiB are padded to multiples of 512 bytes.
	const minBytes, maxBytes, sizeClassCount = 8 << 10, 16 << 10, 17
	reserveByHint := func(kind resultKind) func(int) int {
		return func(byteCount int) int {
			sizer, shape := resultSizer{}, resultShape{kind: kind, unitCount: 1, subject: 1}
			sizer.histograms[kind].reservationCount = initialReserveBytes
			values := []*wire.Value{{Data: make([]byte, byteCount)}}
			sizer.recordResult(shape, &wire.Result{Verdict: wire.Verdict_VERDICT_APPLIED, Values: values})
			return sizer.chooseReservation(shape)
		}
	}
	for name, reserveBytes := range map[string]func(int) int{
		"record": reserveByHint(resultOfRecords),
		"page":   reserveByHint(resultOfScan),
		"retry": func(byteCount int) int {
			var retried call
			retried.enlargeReservation(byteCount)
			return retried.reservedBytes
		},
	} {
		reservations := map[int]bool{}
		for byteCount := minBytes; byteCount < maxBytes; byteCount += 7 {
			reservations[reserveBytes(byteCount)] = true
		}
		if len(reservations) > sizeClassCount {
			t.Errorf("%s: %d distinct reservations, expected at most %d", name, len(reservations), sizeClassCount)
		}
	}
}
