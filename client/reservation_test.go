package client

import (
	"bytes"
	"testing"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/submission/submissiontest"
	"pinegate.example/cordon/internal/wire"
)

func TestLargeReadsAreRetriedOnlyUntilTheirSizeIsKnown(t *testing.T) {
	cluster := submissiontest.StartCluster(t)
	client, value := openClient(t, cluster), bytes.Repeat([]byte{7}, ledger.MaxValueBytes)
	requireReceipt(t, openClient(t, cluster), StatusApplied, "maker", Put("document", value))
	// Together these results exceed what one submission can reserve.
	var pending []<-chan Result
	for range 20 {
		pending = append(pending, submitAsync(t.Context(), client, Transaction{Collection: "maker", Operations: []Operation{Get("document")}}))
	}
	for _, results := range pending {
		if !bytes.Equal(requireStatus(t, results, StatusApplied).Receipt.Values[0].Data, value) {
			t.Fatal("a read returned another value")
		}
	}
	next := require.Value(client.newCall(t.Context(), Transaction{Collection: "maker", Operations: []Operation{Get("document")}}))
	route := client.engine.getCatalog().collections["maker"].routes[0]
	route.mutex.Lock()
	defer route.mutex.Unlock()
	if reservedBytes := route.sizer.chooseReservation(getResultShape(next.transaction)); reservedBytes < len(value) {
		t.Errorf("the next read reserves %d bytes", reservedBytes)
	}
}

func TestReservationCoversUsualSizesAndIgnoresOutliers(t *testing.T) {
	var histogram sizeHistogram
	for index := range 10_000 {
		histogram.addSample([]int{10, 200}[index%2])
		if index%100 == 0 {
			histogram.addSample(ledger.MaxValueBytes)
		}
	}
	if byteCount := histogram.chooseBytes(1); byteCount < 200 || byteCount > 256 {
		t.Errorf("reserved %d bytes for values of 10 and 200 bytes", byteCount)
	}
	for range 10_000 {
		histogram.addSample(5000)
	}
	if byteCount := histogram.chooseBytes(1); byteCount < 5000 || byteCount > 6000 {
		t.Errorf("reserved %d bytes after the values had grown to 5000", byteCount)
	}
}

func TestLargeResultDoesNotInflateBurstOfReads(t *testing.T) {
	var sizer resultSizer
	shape := resultShape{unitCount: 1}
	result := &wire.Result{Verdict: wire.Verdict_VERDICT_APPLIED, Values: []*wire.Value{{Data: make([]byte, ledger.MaxValueBytes)}}}
	for index := range 100 {
		if sizer.recordResult(shape, result); sizer.chooseReservation(shape) < ledger.MaxValueBytes {
			t.Fatalf("sequential read %d reserves too little", index)
		}
	}
	totalBytes := 0
	for range 4096 {
		totalBytes += sizer.chooseReservation(shape)
	}
	if totalBytes > 10<<20 {
		t.Errorf("4096 concurrent reads reserve %d bytes", totalBytes)
	}
}

func TestReplayedReadIsSignedAgainForAnotherOrderer(t *testing.T) {
	runSimulated(t, func(t *testing.T, c *simulatedCluster) {
		var firstID *ledger.SubmissionID
		c.Intercept = func(opened *submission.Opened) wire.Reason {
			if firstID == nil {
				firstID = new(opened.GetID())
			}
			if *firstID == opened.GetID() {
				return wire.Reason_REASON_REPLAYED
			}
			return wire.Reason_REASON_UNSPECIFIED
		}
		requireReceipt(t, c.client, StatusApplied, "maker", Get("counter"))
		if expected := [4]int{1, 1}; c.submissionCounts != expected {
			t.Errorf("the orderers got %v submissions, expected %v", c.submissionCounts, expected)
		}
	})
}

func TestEarlyReadsOfSmallValuesNeedFewSessions(t *testing.T) {
	for valueBytes, maxSessionCount := range map[int]int{20: 4, 200: 7} {
		var sizer resultSizer
		shape, totalBytes := resultShape{unitCount: 1}, 0
		for index := range 200 {
			reservedBytes := sizer.chooseReservation(shape)
			if totalBytes += reservedBytes; index == 0 && reservedBytes < maxInitialBytes {
				t.Errorf("the first read reserves only %d bytes", reservedBytes)
			}
			sizer.recordResult(shape, &wire.Result{Verdict: wire.Verdict_VERDICT_APPLIED, Values: []*wire.Value{{Data: make([]byte, valueBytes)}}})
		}
		if totalBytes > maxSessionCount*ledger.BytesPerEncapsulation {
			t.Errorf("200 reads of %d bytes reserve %d bytes, expected at most %d sessions", valueBytes, totalBytes, maxSessionCount)
		}
	}
}
