package host

import (
	"slices"
	"time"

	hdrhistogram "github.com/HdrHistogram/hdrhistogram-go"

	"pinegate.example/cordon/internal/node"
)

const maxRecordedLatency = time.Minute

// StageLatency summarizes one stage, in milliseconds and to within 1%.
type StageLatency struct {
	Count int64   `json:"count"`
	Mean  float64 `json:"mean_ms"`
	P50   float64 `json:"p50_ms"`
	P90   float64 `json:"p90_ms"`
	P99   float64 `json:"p99_ms"`
	Max   float64 `json:"max_ms"`
}

// bucketBounds are the upper bounds, in seconds, of the buckets of the latency metric.
var bucketBounds = [...]float64{.001, .0025, .005, .01, .025, .05, .1, .25, .5, 1, 2.5, 10}

// stageRecord holds the samples of one stage.
type stageRecord struct {
	// recent is reset by /latency, and totals never.
	recent *hdrhistogram.Histogram
	totals stageTotals
}

type stageTotals struct {
	// bucketCounts is not cumulative. Its last entry counts the samples above all bounds.
	bucketCounts [len(bucketBounds) + 1]uint64
	sumSeconds   float64
}

// RecordLatency implements node.Env.
func (h *host) RecordLatency(stage node.Stage, latency time.Duration) {
	record := h.latencies[stage]
	if record == nil {
		record = &stageRecord{recent: hdrhistogram.New(1, maxRecordedLatency.Microseconds(), 2)}
		h.latencies[stage] = record
	}
	latency = min(max(latency, 0), maxRecordedLatency)
	_ = record.recent.RecordValue(latency.Microseconds()) // The value is in range.
	bucket, _ := slices.BinarySearch(bucketBounds[:], latency.Seconds())
	record.totals.bucketCounts[bucket]++
	record.totals.sumSeconds += latency.Seconds()
}

// takeLatencies returns the answer to /latency: the stages since the previous call.
func (h *host) takeLatencies() map[node.Stage]StageLatency {
	summaries := make(map[node.Stage]StageLatency, len(h.latencies))
	for stage, record := range h.latencies {
		histogram := record.recent
		getMilliseconds := func(percentile float64) float64 { return float64(histogram.ValueAtPercentile(percentile)) / 1000 }
		summaries[stage] = StageLatency{
			Count: histogram.TotalCount(), Mean: histogram.Mean() / 1000,
			P50: getMilliseconds(50), P90: getMilliseconds(90), P99: getMilliseconds(99), Max: getMilliseconds(100),
		}
		histogram.Reset()
	}
	return summaries
}
