package workload

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"pinegate.example/cordon/internal/ledger"
)

// Validate returns the first error in the workload.
func (w *Workload) Validate() error {
	if err := cmp.Or(
		checkRange("shards", w.ShardCount, 1, ledger.MaxShardCount),
		checkRange("initial_balance", w.InitialBalance, 0, MaxInitialBalance),
		checkRange("the number of companies", len(w.Companies), 1, ledger.MaxCompanyID),
		checkRange("clients", w.ClientCount, len(w.Companies), MaxClientCount),
		checkRange("f", w.OrdererFaults, 0, ledger.MaxFaultBound),
		checkRange("g", w.ExecutorFaults, 0, ledger.MaxFaultBound),
		checkRange("h", w.FilterFaults, 0, ledger.MaxFaultBound),
		checkRange("the number of collections", len(w.Collections), 1, MaxCollectionCount),
		checkRange("the number of phases", len(w.Phases), 1, math.MaxUint16),
		checkNames("companies", w.Companies),
	); err != nil {
		return err
	}
	var collectionNames, phaseNames []string
	nameByMembers := map[string]string{}
	for index := range w.Collections {
		collection := &w.Collections[index]
		if err := w.validateCollection(collection); err != nil {
			return fmt.Errorf("collection %q: %w", collection.Name, err)
		}
		members := strings.Join(slices.Sorted(slices.Values(collection.Members)), "\n")
		if other, exists := nameByMembers[members]; exists {
			return fmt.Errorf("collections %q and %q have the same members", other, collection.Name)
		}
		nameByMembers[members] = collection.Name
		collectionNames = append(collectionNames, collection.Name)
	}
	if err := checkNames("collections", collectionNames); err != nil {
		return err
	}
	for index := range w.Phases {
		if err := w.validatePhase(&w.Phases[index]); err != nil {
			return fmt.Errorf("phase %q: %w", w.Phases[index].Name, err)
		}
		phaseNames = append(phaseNames, w.Phases[index].Name)
	}
	return checkNames("phases", phaseNames)
}

func (w *Workload) validateCollection(collection *Collection) error {
	return cmp.Or(
		checkRange("records", collection.RecordCount, 1, MaxRecordCount),
		checkRange("document_bytes", collection.DocumentBytes, 0, ledger.MaxValueBytes),
		checkRange("the number of members", len(collection.Members), 1, ledger.MaxCompanyID),
		w.checkCompanies("members", collection.Members),
	)
}

func (w *Workload) validatePhase(phase *Phase) error {
	if phase.Name == ReadbackPhase {
		return errors.New("the name is reserved for the readback")
	}
	if err := cmp.Or(
		checkRange("duration_s", phase.DurationSeconds, 0, MaxPhaseSeconds),
		checkRange("rate", phase.Rate, 0, MaxRate),
	); err != nil {
		return err
	}
	totalWeight := 0.0
	for index := range phase.Mix {
		if err := w.validateMixEntry(&phase.Mix[index]); err != nil {
			return fmt.Errorf("mix[%d]: %w", index, err)
		}
		totalWeight += phase.Mix[index].Weight
	}
	if totalWeight == 0 && phase.Rate > 0 {
		return errors.New("mix has no entry with a positive weight")
	}
	return nil
}

func (w *Workload) validateMixEntry(entry *MixEntry) error {
	minKeyCount, minValueBytes := 1, 0
	switch entry.Operation {
	case Transfer:
		minKeyCount = 2
	case Put, Insert:
		minValueBytes = 1
	case Order:
		if entry.KeyCount != 2 {
			return fmt.Errorf("keys is %d, but an order has 2", entry.KeyCount)
		}
	case Get, Add, Copy:
	default:
		return fmt.Errorf("operation %q is not one of %v", entry.Operation, Operations)
	}
	sourceCount := 0
	if entry.Operation == Copy {
		sourceCount = 1
	}
	span := w.getShardSpan(entry)
	switch {
	case (entry.ReadsFrom != "") != (entry.Operation == Copy):
		return errors.New("reads_from is required for a copy and not allowed for other operations")
	case (entry.LineCount != 0) != (entry.Operation == Order):
		return errors.New("lines is required for an order and not allowed for other operations")
	case entry.ReadsFrom != "" && w.FindCollection(entry.ReadsFrom) < 0:
		return fmt.Errorf("reads_from names the unknown collection %q", entry.ReadsFrom)
	case entry.Operation == Insert && entry.Distribution.Kind != Uniform:
		return fmt.Errorf("an insert requires the distribution %s, got %q", Uniform, entry.Distribution.Kind)
	case len(entry.Collections) == 0:
		return errors.New("collections is empty")
	case span > w.ShardCount:
		return fmt.Errorf("shard_span %d exceeds the %d shards", span, w.ShardCount)
	}
	if err := cmp.Or(
		checkRange("weight", entry.Weight, 0, 1e15),
		checkRange("keys", entry.KeyCount, minKeyCount, ledger.MaxKeysPerTransaction-sourceCount),
		checkRange("shard_span", span, 1, entry.KeyCount+sourceCount),
		checkRange("value_bytes", entry.ValueBytes, minValueBytes, ledger.MaxValueBytes),
		checkRange("lines", entry.LineCount, 0, MaxOrderLineCount),
		w.checkCompanies("submitters", entry.Submitters),
		entry.Distribution.validate(),
	); err != nil {
		return err
	}
	for _, name := range entry.Collections {
		index := w.FindCollection(name)
		if index < 0 {
			return fmt.Errorf("collections names the unknown collection %q", name)
		}
		collection := &w.Collections[index]
		if len(entry.listSubmitters(collection)) == 0 {
			return fmt.Errorf("none of the submitters %v is a member of %q", entry.Submitters, name)
		}
		if entry.Operation == Copy && !collection.DependsOn(&w.Collections[w.FindCollection(entry.ReadsFrom)]) {
			return fmt.Errorf("%q cannot read %q, whose members are not a strict superset of its own", name, entry.ReadsFrom)
		}
	}
	return nil
}

// getShardSpan returns entry's span, which is always 1 in a one-shard topology.
func (w *Workload) getShardSpan(entry *MixEntry) int {
	if w.ShardCount == 1 {
		return min(entry.ShardSpan, 1)
	}
	return entry.ShardSpan
}

func (w *Workload) checkCompanies(field string, names []string) error {
	for _, name := range names {
		if !slices.Contains(w.Companies, name) {
			return fmt.Errorf("%s names the unknown company %q", field, name)
		}
	}
	return checkNames(field, names)
}

func checkNames(field string, names []string) error {
	isSeen := map[string]bool{}
	for _, name := range names {
		if name == "" || isSeen[name] {
			return fmt.Errorf("%s has the empty or repeated name %q", field, name)
		}
		isSeen[name] = true
	}
	return nil
}

func checkRange[T int | int64 | uint64 | float64](field string, value, minimum, maximum T) error {
	if value >= minimum && value <= maximum {
		return nil
	}
	return fmt.Errorf("%s is %v, outside %v..%v", field, value, minimum, maximum)
}
