package client

import (
	"bytes"
	"fmt"
	"sync/atomic"
	"testing"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/wire"
)

func TestKnownLargeValueIsReadInOneAttemptAmongSmallOnes(t *testing.T) {
	runSimulated(t, func(t *testing.T, c *simulatedCluster) {
		var attemptCount, reservedBytes atomic.Int64
		c.Intercept = func(opened *submission.Opened) wire.Reason {
			attemptCount.Add(1)
			reservedBytes.Store(int64(opened.GetReservedBytes(0)))
			return wire.Reason_REASON_UNSPECIFIED
		}
		requireReceipt(t, c.client, StatusApplied, "maker", Put("{a}large", bytes.Repeat([]byte{7}, ledger.MaxValueBytes)))
		for index := range 20 {
			requireReceipt(t, c.client, StatusApplied, "maker", Get(fmt.Sprint("{a}", index)))
			if reservedBytes.Load() > ledger.BytesPerEncapsulation {
				t.Errorf("small read %d reserved %d bytes", index, reservedBytes.Load())
			}
			attemptCount.Store(0)
			requireReceipt(t, c.client, StatusApplied, "maker", Get("{a}large"))
			if attemptCount.Load() != 1 {
				t.Errorf("large read %d took %d attempts, expected 1", index, attemptCount.Load())
			}
		}
		requireReceipt(t, c.client, StatusApplied, "maker", Delete("{a}large"))
		for range hintSampleCount + 1 {
			requireReceipt(t, c.client, StatusApplied, "maker", Get("{a}large"))
		}
		if reservedBytes.Load() > ledger.BytesPerEncapsulation {
			t.Errorf("the read of a deleted value still reserves %d bytes", reservedBytes.Load())
		}
	})
}

func TestPagesReserveTheSizeOfTheirOwnQuery(t *testing.T) {
	const fullPageBytes, shortPageBytes = 100 << 10, 200
	var sizer resultSizer
	readPage := func(prefix, start string, rowLimit uint32, pageBytes int) (reservedBytes int) {
		scan := &wire.Query_Scan{Scan: &wire.ScanQuery{Prefix: []byte(prefix), Start: []byte(start)}}
		body := &wire.Transaction{IdempotencyKey: []byte("key"), Query: &wire.Query{RowLimit: rowLimit, Kind: scan}}
		shape := getResultShape(require.Value(contract.Parse(wire.Encode(body))))
		reservedBytes = sizer.chooseReservation(shape)
		values := []*wire.Value{{Data: make([]byte, pageBytes)}}
		sizer.recordResult(shape, &wire.Result{Verdict: wire.Verdict_VERDICT_APPLIED, Values: values})
		return reservedBytes
	}
	for range 10 {
		readPage("small/", "", 0, shortPageBytes)
	}
	retryCount := 0
	for range 3 {
		for pageIndex := range 50 {
			if readPage("large/", fmt.Sprint("large/", pageIndex), 0, fullPageBytes) < fullPageBytes {
				retryCount++
			}
		}
		readPage("large/", "large/last", 0, shortPageBytes)
		smallBytes := max(readPage("small/", "", 0, shortPageBytes), readPage("large/", "", 10, shortPageBytes))
		if smallBytes > ledger.BytesPerEncapsulation {
			t.Errorf("a small scan after a large one reserved %d bytes", smallBytes)
		}
	}
	if retryCount != 1 {
		t.Errorf("%d pages exceeded their reservation, expected only the first", retryCount)
	}
}
