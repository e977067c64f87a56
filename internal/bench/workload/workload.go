package workload

import (
	"fmt"
	"math"
	"slices"
	"time"
)

// Limits of a workload, after scaling.
const (
	MaxFileBytes       = 16 << 20
	MaxRecordCount     = 1 << 40
	MaxClientCount     = 1_000_000
	MaxCollectionCount = 4096
	MaxInitialBalance  = 1 << 53
	MaxRate            = 100_000_000
	MaxPhaseSeconds    = 30 * 24 * 3600
	MaxZipfExponent    = 100
	MaxOrderLineCount  = 1000
)

// ReadbackPhase names the phase that follows a workload's own phases.
const ReadbackPhase = "readback"

// MaxReadbackKeys is the size of the sample of written keys that is read back.
const MaxReadbackKeys = 100_000

// Operation is the kind of a transaction.
type Operation string

// The operations.
const (
	Put      Operation = "put"
	Get      Operation = "get"
	Add      Operation = "add"
	Transfer Operation = "transfer"
	Copy     Operation = "copy"
	Insert   Operation = "insert"
	// Order calls a contract, which checks and stores an order, and transfers one unit for each of its lines.
	Order Operation = "order"
)

// Operations lists every operation.
var Operations = []Operation{Put, Get, Add, Transfer, Copy, Insert, Order}

// IsTransfer reports whether the operation moves an amount out of its first balance, and is refused if that is too low.
func (o Operation) IsTransfer() bool { return o == Transfer || o == Order }

// Workload is a topology, its preloaded state and the load to offer.
type Workload struct {
	Name           string       `json:"name"`
	Seed           int64        `json:"seed"`
	ShardCount     int          `json:"shards"`
	InitialBalance int64        `json:"initial_balance"`
	ClientCount    int          `json:"clients"`
	OrdererFaults  int          `json:"f"`
	ExecutorFaults int          `json:"g"`
	FilterFaults   int          `json:"h"`
	Companies      []string     `json:"companies"`
	Collections    []Collection `json:"collections"`
	Phases         []Phase      `json:"phases"`
}

// Collection is a set of companies and the records preloaded for it.
type Collection struct {
	Name        string   `json:"name"`
	Members     []string `json:"members"`
	RecordCount uint64   `json:"records"`
	// DocumentBytes is the size of each preloaded document; 0 preloads none.
	DocumentBytes int `json:"document_bytes,omitempty"`
}

// Phase offers Rate Poisson arrivals per second.
type Phase struct {
	Name            string     `json:"name"`
	DurationSeconds float64    `json:"duration_s"`
	Rate            float64    `json:"rate"`
	Mix             []MixEntry `json:"mix"`
}

// MixEntry is one weighted kind of transaction.
type MixEntry struct {
	Weight      float64   `json:"weight"`
	Operation   Operation `json:"operation"`
	Collections []string  `json:"collections"`
	// Submitters restricts the members that submit; empty means all of them.
	Submitters []string `json:"submitters,omitempty"`
	// KeyCount excludes the source of a copy; ShardSpan includes it.
	KeyCount     int          `json:"keys"`
	ShardSpan    int          `json:"shard_span"`
	Distribution Distribution `json:"distribution"`
	ValueBytes   int          `json:"value_bytes,omitempty"`
	ReadsFrom    string       `json:"reads_from,omitempty"`
	LineCount    int          `json:"lines,omitempty"`
}

// Scales are the factors applied to record counts, rates and durations.
type Scales struct {
	Records, Rate, Duration float64
}

// Unscaled leaves a workload as it is.
var Unscaled = Scales{Records: 1, Rate: 1, Duration: 1}

// Scale returns a scaled copy. Record counts are rounded, and are at least 1.
func (w *Workload) Scale(scales Scales) (*Workload, error) {
	for index, factor := range []float64{scales.Records, scales.Rate, scales.Duration} {
		if math.IsNaN(factor) || math.IsInf(factor, 0) || factor <= 0 {
			return nil, fmt.Errorf("%s scale %v is not a positive number", []string{"record", "rate", "duration"}[index], factor)
		}
	}
	scaled := *w
	scaled.Collections, scaled.Phases = slices.Clone(w.Collections), slices.Clone(w.Phases)
	for index := range scaled.Collections {
		collection := &scaled.Collections[index]
		collection.RecordCount = uint64(min(max(1, math.Round(float64(collection.RecordCount)*scales.Records)), math.MaxInt64))
	}
	for index := range scaled.Phases {
		scaled.Phases[index].Rate *= scales.Rate
		scaled.Phases[index].DurationSeconds *= scales.Duration
	}
	if err := scaled.Validate(); err != nil {
		return nil, fmt.Errorf("after scaling: %w", err)
	}
	return &scaled, nil
}

// FindCollection returns the index of the named collection, or -1.
func (w *Workload) FindCollection(name string) int {
	return slices.IndexFunc(w.Collections, func(c Collection) bool { return c.Name == name })
}

// CountClients returns the number of clients of the company at companyIndex.
// The first companies take the remainder of the division.
func (w *Workload) CountClients(companyIndex int) int {
	return (w.ClientCount + len(w.Companies) - 1 - companyIndex) / len(w.Companies)
}

// GetDuration returns the length of the phase.
func (p *Phase) GetDuration() time.Duration {
	return time.Duration(p.DurationSeconds * float64(time.Second))
}

// DependsOn reports whether other's members are a strict superset of c's.
func (c *Collection) DependsOn(other *Collection) bool {
	return len(c.Members) < len(other.Members) &&
		!slices.ContainsFunc(c.Members, func(member string) bool { return !slices.Contains(other.Members, member) })
}

// listSubmitters returns the companies that submit entry's transactions to collection.
func (e *MixEntry) listSubmitters(collection *Collection) []string {
	return slices.DeleteFunc(slices.Clone(collection.Members), func(member string) bool {
		return len(e.Submitters) > 0 && !slices.Contains(e.Submitters, member)
	})
}
