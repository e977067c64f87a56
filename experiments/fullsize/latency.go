package main

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"pinegate.example/cordon/internal/bench/workload"
	"pinegate.example/cordon/internal/sim"
)

// phaseResult holds the observed companies' transactions of one phase.
type phaseResult struct {
	name                string
	start               time.Time
	transactionsByClass map[string][]*sim.Transaction
}

func (r *phaseResult) listTransactions() []*sim.Transaction {
	return slices.Concat(slices.Collect(maps.Values(r.transactionsByClass))...)
}

func (r *phaseResult) isOpen() bool {
	return slices.ContainsFunc(r.listTransactions(), func(t *sim.Transaction) bool { return t.Receipt == nil })
}

func (r *phaseResult) printLatencies(w *sim.World, sharedTransactions []*sim.Transaction) {
	fmt.Printf("%s, median / p99 in ms:\n", r.name)
	for _, class := range slices.Sorted(maps.Keys(r.transactionsByClass)) {
		report := w.MeasureLatency(r.transactionsByClass[class])
		fmt.Printf("  %-20s %5d / %5d; longest gap %d; %d with a receipt, %d without\n", class,
			report.Median.Milliseconds(), report.P99.Milliseconds(), report.LongestGap.Milliseconds(), report.CompletedCount, report.PendingCount)
	}
	transactionsBySecond := map[int64][]*sim.Transaction{}
	for _, t := range r.listTransactions() {
		second := (t.Entry.ScheduledNs - r.start.UnixNano()) / int64(time.Second)
		transactionsBySecond[second] = append(transactionsBySecond[second], t)
	}
	fmt.Print("  each second:")
	for _, second := range slices.Sorted(maps.Keys(transactionsBySecond)) {
		report := w.MeasureLatency(transactionsBySecond[second])
		fmt.Printf(" %d/%d", report.Median.Milliseconds(), report.P99.Milliseconds())
	}
	fmt.Printf("\n  staleness: %s\n", formatPercentiles(listStalenesses(r.listTransactions(), sharedTransactions)))
}

// listStalenesses returns, for each read, how long before it was sent a write after its source position had been confirmed.
func listStalenesses(transactions, sharedTransactions []*sim.Transaction) (stalenesses []time.Duration) {
	type confirmation struct {
		position   uint64
		earliestNs int64
	}
	confirmationsByCollection := map[string][]confirmation{}
	for _, t := range sharedTransactions {
		if entry := &t.Entry; t.Receipt != nil && entry.Operation != workload.Get {
			confirmationsByCollection[entry.Collection] = append(confirmationsByCollection[entry.Collection], confirmation{entry.Position, entry.CompletedNs})
		}
	}
	for _, confirmations := range confirmationsByCollection {
		slices.SortFunc(confirmations, func(a, b confirmation) int { return cmp.Compare(a.position, b.position) })
		earliestNs := int64(math.MaxInt64)
		for index := range slices.Backward(confirmations) {
			earliestNs = min(earliestNs, confirmations[index].earliestNs)
			confirmations[index].earliestNs = earliestNs
		}
	}
	for _, t := range transactions {
		if t.Receipt == nil || t.Entry.Operation != workload.Copy {
			continue
		}
		confirmations, staleness := confirmationsByCollection[t.Entry.ReadsFrom], time.Duration(0)
		index, _ := slices.BinarySearchFunc(confirmations, *t.Entry.SourcePosition+1, func(c confirmation, position uint64) int { return cmp.Compare(c.position, position) })
		if index < len(confirmations) {
			staleness = max(0, time.Duration(t.Entry.SentNs-confirmations[index].earliestNs))
		}
		stalenesses = append(stalenesses, staleness)
	}
	return stalenesses
}

// formatPercentiles returns the median and the p99 in ms. It sorts durations.
func formatPercentiles(durations []time.Duration) string {
	if len(durations) == 0 {
		return "none"
	}
	slices.Sort(durations)
	return fmt.Sprintf("%.1f/%.1f", 1e3*durations[len(durations)/2].Seconds(), 1e3*durations[len(durations)*99/100].Seconds())
}
