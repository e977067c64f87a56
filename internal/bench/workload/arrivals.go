package workload

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"strconv"
	"time"
)

const maxTransferAmount = 10

// Client identifies a simulated client by its company's index in
// Workload.Companies and its own index in that company.
type Client struct {
	CompanyIndex, Index int
}

// FormatClient returns the client's name in a history, such as maker/17.
func (w *Workload) FormatClient(client Client) string {
	return w.Companies[client.CompanyIndex] + "/" + strconv.Itoa(client.Index)
}

// Arrival is one transaction to submit.
type Arrival struct {
	// Offset is the scheduled time, from the start of the phase.
	Offset     time.Duration
	Client     Client
	Operation  Operation
	Collection *Collection
	Keys       []Key
	ShardSpan  int
	// Source and SourceKey are set for a copy.
	Source    *Collection
	SourceKey Key
	// Amount is set for an add and a transfer. That of an order is its number of lines.
	Amount int64
	// Document is set for a put.
	Document []byte
	// ValueBytes is set for an insert. Each key gets the AppendDocument of its index with that size.
	ValueBytes int
}

// target is one collection of one mix entry.
type target struct {
	entry              *MixEntry
	collection, source *Collection
	companyIndexes     []int
	keys               *spanSampler
}

// Schedule is the immutable arrival process of one phase.
type Schedule struct {
	Phase             *Phase
	workload          *Workload
	phaseIndex        int
	targets           []target
	cumulativeWeights []float64
}

// BuildSchedules returns the schedule of each phase of a valid workload. It
// fails if a shard span is impossible with the records of a collection.
func (w *Workload) BuildSchedules() ([]*Schedule, error) {
	var schedules []*Schedule
	for phaseIndex := range w.Phases {
		schedule := &Schedule{Phase: &w.Phases[phaseIndex], workload: w, phaseIndex: phaseIndex}
		totalWeight := 0.0
		for entryIndex := range schedule.Phase.Mix {
			entry := &schedule.Phase.Mix[entryIndex]
			if entry.Weight == 0 {
				continue
			}
			for _, name := range entry.Collections {
				target, err := w.buildTarget(entry, &w.Collections[w.FindCollection(name)])
				if err != nil {
					return nil, fmt.Errorf("phase %q: mix[%d]: collection %q: %w", schedule.Phase.Name, entryIndex, name, err)
				}
				totalWeight += entry.Weight / float64(len(entry.Collections))
				schedule.targets = append(schedule.targets, target)
				schedule.cumulativeWeights = append(schedule.cumulativeWeights, totalWeight)
			}
		}
		schedules = append(schedules, schedule)
	}
	return schedules, nil
}

func (w *Workload) buildTarget(entry *MixEntry, collection *Collection) (target, error) {
	t := target{entry: entry, collection: collection}
	for _, company := range entry.listSubmitters(collection) {
		t.companyIndexes = append(t.companyIndexes, slices.Index(w.Companies, company))
	}
	var source *sampler
	if entry.Operation == Copy {
		t.source = &w.Collections[w.FindCollection(entry.ReadsFrom)]
		source = new(entry.Distribution.newSampler(t.source.RecordCount))
	}
	keys := entry.Distribution.newSampler(collection.RecordCount)
	if entry.Operation == Insert {
		keys = newUniformSampler(MaxRecordCount, endInsertedIndex)
	}
	var err error
	t.keys, err = newSpanSampler(w.ShardCount, w.getShardSpan(entry), entry.KeyCount, keys, source)
	return t, err
}

// ComputeRate returns the arrivals per second that partition has.
func (s *Schedule) ComputeRate(partition *Partition) float64 {
	ownWeight, totalWeight := 0.0, 0.0
	for index, t := range s.targets {
		for _, companyIndex := range t.companyIndexes {
			ownWeight += (s.cumulativeWeights[index] - totalWeight) * partition.getFraction(companyIndex) / float64(len(t.companyIndexes))
		}
		totalWeight = s.cumulativeWeights[index]
	}
	return s.Phase.Rate * ownWeight / totalWeight
}

// Stream is one of several independent Poisson processes whose superposition
// is the phase. It is not safe for concurrent use.
type Stream struct {
	schedule      *Schedule
	partition     *Partition
	source        *rand.ChaCha8
	random        *rand.Rand
	rate          float64
	offsetSeconds float64
}

// NewStream returns a stream with 1/streamCount of partition's arrivals, or of all if
// partition is nil. They depend only on the workload and the arguments.
func (s *Schedule) NewStream(streamIndex, streamCount int, partition *Partition) *Stream {
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[0:], uint64(s.workload.Seed))
	binary.BigEndian.PutUint64(seed[8:], uint64(s.phaseIndex))
	binary.BigEndian.PutUint64(seed[16:], uint64(streamIndex))
	source := rand.NewChaCha8(seed)
	return &Stream{schedule: s, partition: partition, source: source, random: rand.New(source), rate: s.Phase.Rate / float64(streamCount)}
}

// drawTarget advances to the partition's next arrival, by thinning the arrivals of all
// parts, which leaves a Poisson process. It returns nil at the end of the phase.
func (s *Stream) drawTarget() (t *target, companyIndex int) {
	for weights := s.schedule.cumulativeWeights; ; {
		s.offsetSeconds += s.random.ExpFloat64() / s.rate
		if s.rate == 0 || s.offsetSeconds >= s.schedule.Phase.DurationSeconds {
			return nil, 0
		}
		t = &s.schedule.targets[sort.SearchFloat64s(weights, s.random.Float64()*weights[len(weights)-1])]
		companyIndex = t.companyIndexes[s.random.IntN(len(t.companyIndexes))]
		if fraction := s.partition.getFraction(companyIndex); fraction == 1 || s.random.Float64() < fraction {
			return t, companyIndex
		}
	}
}

// DrawArrival returns the next arrival, or nil at the end of the phase.
func (s *Stream) DrawArrival() (*Arrival, error) {
	schedule, random := s.schedule, s.random
	t, companyIndex := s.drawTarget()
	if t == nil {
		return nil, nil
	}
	arrival := &Arrival{
		Offset:     time.Duration(s.offsetSeconds * float64(time.Second)),
		Client:     Client{companyIndex, random.IntN(schedule.workload.CountClients(companyIndex))},
		Operation:  t.entry.Operation,
		Collection: t.collection,
		ShardSpan:  t.keys.span,
		Source:     t.source,
	}
	var err error
	if arrival.Keys, arrival.SourceKey, err = t.keys.drawKeys(random); err != nil {
		return nil, fmt.Errorf("phase %q: %s in %q: %w", schedule.Phase.Name, arrival.Operation, t.collection.Name, err)
	}
	for index, key := range arrival.Keys {
		if arrival.Operation == Put || arrival.Operation == Insert || arrival.Operation == Get && random.IntN(2) == 1 {
			arrival.Keys[index] = NewDocumentKey(key.GetIndex())
		}
	}
	switch arrival.Operation {
	case Put:
		arrival.Document = make([]byte, t.entry.ValueBytes)
		_, _ = s.source.Read(arrival.Document) // ChaCha8.Read never fails.
	case Insert:
		arrival.ValueBytes = t.entry.ValueBytes
	case Add:
		arrival.Amount = 1
	case Transfer:
		arrival.Amount = 1 + random.Int64N(maxTransferAmount)
	case Order:
		arrival.Amount = int64(t.entry.LineCount)
	case Get, Copy:
	}
	return arrival, nil
}
