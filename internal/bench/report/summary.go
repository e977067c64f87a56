package report

import (
	"encoding/json"
	"math"
	"slices"
	"time"

	"pinegate.example/cordon/internal/bench/usage"
)

// infiniteNs is the latency of a transaction without a receipt.
const infiniteNs = math.MaxInt64

// Summary describes one run.
type Summary struct {
	Workload      string  `json:"workload"`
	WindowSeconds float64 `json:"window_s"`
	Phases        []Phase `json:"phases"`
}

// Phase describes the arrivals of one phase. Its interval runs from the first
// to the last scheduled arrival.
type Phase struct {
	Name            string  `json:"name"`
	DurationSeconds float64 `json:"duration_s"`
	ArrivalCount    int     `json:"arrivals"`
	AppliedCount    int     `json:"applied"`
	RefusedCount    int     `json:"refused"`
	DroppedCount    int     `json:"dropped"`
	UnknownCount    int     `json:"unknown"`
	// ReceiptCount counts the receipts that arrived in the interval, whichever phase sent them.
	ReceiptCount  int     `json:"receipts_in_interval"`
	OfferedRate   float64 `json:"offered_per_s"`
	CompletedRate float64 `json:"completed_per_s"`
	// Local and CrossCluster are latencies from the scheduled time to the receipt.
	Local        Percentiles `json:"local"`
	CrossCluster Percentiles `json:"cross_cluster"`
	// Private and CrossCompany split the same latencies by the collection's member count.
	Private      Percentiles `json:"private"`
	CrossCompany Percentiles `json:"cross_company"`
	// Answered is the latency of those with a receipt. It is set only if some have none.
	Answered Percentiles `json:"answered,omitzero"`
	// SendDelay runs from the scheduled time to the first send.
	SendDelay Percentiles `json:"send_delay"`
	Staleness Percentiles `json:"staleness"`
	// LongestCommitGap is the longest time, starting in the phase, in which one
	// collection had transactions outstanding and no receipt.
	LongestCommitGap           Milliseconds `json:"longest_commit_gap_ms"`
	LongestCommitGapCollection string       `json:"longest_commit_gap_collection,omitempty"`
	// Windows divides an interval that is longer than one window. The last may be shorter.
	Windows []Window `json:"windows,omitempty"`
	// Resources is known only to the run itself.
	Resources []Resource `json:"resources,omitempty"`
	// ClusterBlockCount counts each block once per local cluster that executed it. It is known only to the run itself.
	ClusterBlockCount uint64 `json:"cluster_blocks,omitempty"`
}

// Window describes the receipts in a part of a phase, and the arrivals scheduled in it.
type Window struct {
	CompletedRate   float64      `json:"completed_per_s"`
	LocalP99        Milliseconds `json:"local_p99_ms"`
	CrossClusterP99 Milliseconds `json:"cross_cluster_p99_ms"`
	UnansweredCount int          `json:"unanswered"`
}

// Resource is one role's usage during a phase.
type Resource struct {
	usage.Role
	CoreCount                     float64 `json:"cores"`
	CPUMicrosecondsPerTransaction float64 `json:"cpu_us_per_transaction"`
	// CPUMicrosecondsPerBlock is what one block costs all of the role's nodes in one cluster.
	CPUMicrosecondsPerBlock float64 `json:"cpu_us_per_block,omitempty"`
}

// Percentiles are nearest-rank percentiles of Count durations, or zero without any.
type Percentiles struct {
	Count int          `json:"count"`
	P50   Milliseconds `json:"p50_ms"`
	P99   Milliseconds `json:"p99_ms"`
	Max   Milliseconds `json:"max_ms"`
}

// Milliseconds is a duration that may be infinite, which is null in JSON.
type Milliseconds float64

// MarshalJSON implements json.Marshaler.
func (m Milliseconds) MarshalJSON() ([]byte, error) {
	if math.IsInf(float64(m), 0) {
		return []byte("null"), nil
	}
	return json.Marshal(math.Round(float64(m)*1e3) / 1e3)
}

func convertToMilliseconds(durationNs int64) Milliseconds {
	if durationNs == infiniteNs {
		return Milliseconds(math.Inf(1))
	}
	return Milliseconds(durationNs) / 1e6
}

// computePercentiles sorts durationsNs.
func computePercentiles(durationsNs []int64) Percentiles {
	if len(durationsNs) == 0 {
		return Percentiles{}
	}
	slices.Sort(durationsNs)
	findPercentile := func(percent int) Milliseconds {
		return convertToMilliseconds(durationsNs[(len(durationsNs)*percent+99)/100-1])
	}
	return Percentiles{Count: len(durationsNs), P50: findPercentile(50), P99: findPercentile(99), Max: findPercentile(100)}
}

// FindPhase returns the named phase, or nil if it had no arrival.
func (s *Summary) FindPhase(name string) *Phase {
	if index := slices.IndexFunc(s.Phases, func(p Phase) bool { return p.Name == name }); index >= 0 {
		return &s.Phases[index]
	}
	return nil
}

// AddResources records what roles used over a measured interval of the phase.
func (p *Phase) AddResources(roles []usage.Role, interval time.Duration) {
	for _, role := range roles {
		p.Resources = append(p.Resources, Resource{
			Role:                          role,
			CoreCount:                     computeRatio(role.CPUSeconds, interval.Seconds()),
			CPUMicrosecondsPerTransaction: computeRatio(role.CPUSeconds*1e6, float64(p.ReceiptCount)),
		})
	}
}

// SetClusterBlockCount divides the CPU time that AddResources has recorded by blockCount.
func (p *Phase) SetClusterBlockCount(blockCount uint64) {
	p.ClusterBlockCount = blockCount
	for index := range p.Resources {
		p.Resources[index].CPUMicrosecondsPerBlock = computeRatio(p.Resources[index].CPUSeconds*1e6, float64(blockCount))
	}
}

// computeRatio returns 0 for an empty interval or count.
func computeRatio(dividend, divisor float64) float64 {
	if divisor == 0 {
		return 0
	}
	return dividend / divisor
}
