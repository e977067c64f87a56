package sim

import (
	"fmt"
	"math"
	"slices"
	"time"
)

// LatencyReport describes a set of transactions in virtual time.
type LatencyReport struct {
	// A latency runs from the submission to the receipt, or to the time of the report if there is none.
	Median, P99, Max time.Duration
	// LongestGap is the longest time without a receipt, from the first submission to the last receipt.
	LongestGap                   time.Duration
	CompletedCount, PendingCount int
}

func (r LatencyReport) String() string {
	return fmt.Sprintf("median %v, p99 %v, maximum %v, longest gap %v, %d completed, %d pending",
		r.Median, r.P99, r.Max, r.LongestGap, r.CompletedCount, r.PendingCount)
}

// MeasureLatency reports on transactions, which must not be empty.
func (w *World) MeasureLatency(transactions []*Transaction) (report LatencyReport) {
	var latencies []time.Duration
	var endsNs []int64
	previousNs := int64(math.MaxInt64)
	for _, t := range transactions {
		endNs := t.Entry.CompletedNs
		if t.Receipt == nil {
			endNs = w.Network.Now().UnixNano()
			report.PendingCount++
		}
		latencies, endsNs = append(latencies, time.Duration(endNs-t.Entry.ScheduledNs)), append(endsNs, endNs)
		previousNs = min(previousNs, t.Entry.ScheduledNs)
	}
	slices.Sort(latencies)
	slices.Sort(endsNs)
	for _, endNs := range endsNs {
		report.LongestGap, previousNs = max(report.LongestGap, time.Duration(endNs-previousNs)), endNs
	}
	count := len(latencies)
	report.Median, report.P99, report.Max = latencies[count/2], latencies[count*99/100], latencies[count-1]
	report.CompletedCount = count - report.PendingCount
	return report
}

// RunOpenLoad calls submit at Poisson arrivals of ratePerSecond for duration, however many receipts are outstanding.
// It returns what submit returned, and the first violation.
func (w *World) RunOpenLoad(ratePerSecond float64, duration time.Duration, submit func() []*Transaction) (transactions []*Transaction, err error) {
	for end := w.Network.GetElapsed() + duration; err == nil && w.Network.GetElapsed() < end; {
		transactions = append(transactions, submit()...)
		err = w.RunFor(time.Duration(w.Random.ExpFloat64() * float64(time.Second) / ratePerSecond))
	}
	return transactions, err
}
