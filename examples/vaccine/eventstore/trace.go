package eventstore

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sort"
	"time"

	"pinegate.example/cordon/examples/vaccine/epcis"
)

// maxTraceIdentifiers bounds the containers, lots and raw materials that one trace follows.
const maxTraceIdentifiers = 10_000

// maxLookupRounds bounds the lookups that wait for an earlier one, separately for the pack's containers, its lots and its raw materials.
// Each link of a chain takes a round trip, and any partner can state a chain.
const maxLookupRounds = 500

// ErrIncompleteTrace comes with a trace that lacks the events of some containers or raw materials. It has the lots' recalls.
var ErrIncompleteTrace = fmt.Errorf("the trace follows only %d containers, lots and raw materials, in %d steps", maxTraceIdentifiers, maxLookupRounds)

var endOfTime = time.Date(10000, 1, 1, 0, 0, 0, 0, time.UTC)

// TraceEvent is an event with the sorted names of the companies and collections that captured it.
type TraceEvent struct {
	*epcis.Event
	Companies, Collections []string
	// PartOfLot is set if the event concerns a quantity that may be less than the whole lot, and so may exclude the pack.
	PartOfLot *epcis.Quantity
	// IsUnconfirmedRecall is set if the event claims a recall while the contract lots has the pack's lot as released.
	IsUnconfirmedRecall bool
	// IsPartnerRecall is set if the event claims a recall that the maker has not captured, and that the contract lots
	// neither confirms nor refutes.
	IsPartnerRecall bool
	// UnconfirmedLot is set if the event recalls that lot, as the contract lots confirms, but only an unverified event
	// links the pack to it.
	UnconfirmedLot string
	// IsMaterialRecall is set if the event recalls a raw material, and not the pack, its lot or its container.
	IsMaterialRecall bool
}

// Trace returns the history of a pack, ordered by event time: the events of
// the pack, of each container while it held the pack, of its lot, and of the raw materials
// until they were used, with their later recalls. An event that its author has retracted is left out, but a recall that the
// contract lots has recorded is always included; if it has no stored event, its Original is empty.
// With [ErrIncompleteTrace], Trace also returns the events that it has found.
func (v *View) Trace(ctx context.Context, pack string) ([]TraceEvent, error) {
	canonical, _ := epcis.CanonicalizeIdentifier(pack)
	packEntries, err := v.Find(ctx, canonical)
	if err != nil {
		return nil, err
	}
	lots, hasMakerRecord, err := v.findRecordedLots(ctx, canonical, packEntries)
	if err != nil {
		return nil, err
	}
	if !hasMakerRecord {
		lots = append(lots, listMakerLots(packEntries, canonical)...)
	}
	t := newTracer(canonical, func(identifier string) ([]Entry, error) { return v.Find(ctx, identifier) })
	t.allEntries[canonical] = packEntries
	if err := t.followMakerFirst(lots, buildLotIDs(canonical, epcis.ListLinkLots(pack))); err != nil {
		return nil, err
	}
	if err := v.applyLotStatuses(ctx, t); err != nil {
		return nil, err
	}
	if t.isIncomplete {
		return t.listEvents(), ErrIncompleteTrace
	}
	return t.listEvents(), nil
}

// interval selects the events of one identifier, from start through end.
type interval struct {
	identifier string
	start, end time.Time
	// isLot selects only the events of selectLotEvent.
	isLot bool
	// isMaterial is set for a raw material, and for its lot and containers.
	isMaterial bool
	// isContainer is set for a container, and for its lot.
	isContainer bool
}

type tracer struct {
	pack string
	find func(identifier string) ([]Entry, error)
	// isMakerOnly ignores the events of other companies.
	isMakerOnly bool

	// These are indexed by identifier. cache holds the results of findValidEntries, and allEntries those of find.
	cache, allEntries map[string][]Entry
	containments      map[string][]containment
	// packLots holds each lot that the pack may have. The value is false if only an unverified event states it.
	packLots map[string]bool

	visited                map[interval]bool
	visitedTransformations map[string]bool
	// materials wait for followMaterials, so that they use only what the pack leaves of maxTraceIdentifiers.
	materials    []interval
	isIncomplete bool
	// These count towards maxLookupRounds and maxTraceIdentifiers. An identifier that allEntries already has is free.
	roundCount, lookupCount int

	// These are indexed by event ID. recallClaims excludes the recalls of raw materials.
	history      map[string]TraceEvent
	recallClaims map[string]bool
}

func newTracer(pack string, find func(identifier string) ([]Entry, error)) *tracer {
	return &tracer{
		pack: pack, find: find, cache: map[string][]Entry{}, allEntries: map[string][]Entry{},
		containments: map[string][]containment{}, packLots: map[string]bool{},
		visited: map[interval]bool{}, visitedTransformations: map[string]bool{},
		history: map[string]TraceEvent{}, recallClaims: map[string]bool{},
	}
}

// followMakerFirst looks up what the maker's events name, with limits of its own, and then follows all events.
// No partner's statement can thus displace a recall that the maker's events lead to.
func (t *tracer) followMakerFirst(lots, linkLots []string) error {
	makerTracer := newTracer(t.pack, t.find)
	makerTracer.allEntries, makerTracer.isMakerOnly = t.allEntries, true
	if err := makerTracer.followAll(lots, linkLots); err != nil {
		return err
	}
	return t.followAll(lots, linkLots)
}

// followAll follows the pack, its confirmed lots and its raw materials. linkLots are those of the trace's argument.
func (t *tracer) followAll(lots, linkLots []string) error {
	if err := t.followPack(); err != nil {
		return err
	}
	// The lot in the argument must not make an unknown serial number look known.
	if len(t.history) > 0 {
		lots = slices.Concat(lots, linkLots)
	}
	t.roundCount = 0
	for _, lot := range lots {
		t.packLots[lot] = true
		if err := t.followInterval(interval{identifier: lot, end: endOfTime, isLot: true}); err != nil {
			return err
		}
	}
	return t.followMaterials()
}

func (t *tracer) followPack() error {
	if _, lotNumber, _ := epcis.SplitGTIN(t.pack); lotNumber != "" {
		t.packLots[t.pack] = true
	}
	return t.followInterval(interval{identifier: t.pack, end: endOfTime})
}

func (t *tracer) addPossibleLot(lot string) {
	if _, exists := t.packLots[lot]; !exists {
		t.packLots[lot] = false
	}
}

func (t *tracer) listEvents() []TraceEvent {
	return slices.SortedFunc(maps.Values(t.history), func(a, b TraceEvent) int { return compareEvents(a.Event, b.Event) })
}

func (t *tracer) followInterval(current interval) error {
	if current.identifier == "" || t.visited[current] {
		return nil
	}
	if t.visited[current] = true; current.isMaterial {
		t.materials = append(t.materials, current)
		return nil
	}
	return t.visitInterval(current)
}

func (t *tracer) visitInterval(current interval) error {
	related, err := t.addIntervalEntries(current)
	if err != nil {
		return err
	}
	containers, err := t.findContainerIntervals(current)
	if err != nil {
		return err
	}
	related = append(related, containers...)
	if err := t.prefetchEntries(slices.DeleteFunc(slices.Clone(related), func(next interval) bool { return next.isMaterial })); err != nil {
		return err
	}
	for _, next := range related {
		if err := t.followInterval(next); err != nil {
			return err
		}
	}
	return nil
}

// addIntervalEntries adds the events that current selects, and returns the lots and raw materials that they name.
func (t *tracer) addIntervalEntries(current interval) (related []interval, err error) {
	identifier := current.identifier
	entries, err := t.findValidEntries(identifier)
	if err != nil {
		return nil, err
	}
	var lotSizes map[string]float64
	if current.isLot {
		lotSizes = computeLotSizes(entries, identifier)
	}
	if current.isMaterial && !current.isContainer {
		// A raw material is usually recalled after its use.
		for _, entry := range selectEntries(entries, current.end, endOfTime) {
			if isRecall(entry.Event) {
				t.addEntry(entry, nil, true)
			}
		}
	}
	for _, entry := range selectEntries(entries, current.start, current.end) {
		var part *epcis.Quantity
		// Packing and unpacking a container concerns the children, and is found from them.
		isSelected := entry.Type != epcis.AggregationEvent || entry.Parent != identifier || entry.Action == epcis.ActionObserve
		if current.isLot {
			part, isSelected = selectLotEvent(entry.Event, identifier, lotSizes)
		}
		if !isSelected {
			continue
		}
		t.addEntry(entry, part, current.isMaterial)
		if isRecall(entry.Event) && current.isLot && !current.isMaterial {
			t.addPossibleLot(identifier) // It may be the lot of a container.
		}
		for _, lot := range listEventLots(entry.Event, identifier) {
			if identifier == t.pack {
				t.addPossibleLot(lot)
			}
			related = append(related, interval{lot, current.start, current.end, true, current.isMaterial, current.isContainer})
		}
		if slices.Contains(entry.Outputs, identifier) || hasClass(entry.OutputQuantities, identifier) {
			inputs, err := t.findTransformationInputs(entry.Event)
			if err != nil {
				return nil, err
			}
			related = append(related, inputs...)
		}
	}
	return related, nil
}

// findContainerIntervals returns each container of the object during current, and adds the events that unpack the object.
func (t *tracer) findContainerIntervals(current interval) (containers []interval, err error) {
	if current.isLot {
		return nil, nil
	}
	periods, err := t.findContainments(current.identifier, current.start, current.end)
	for _, period := range periods {
		container := current
		container.identifier, container.isContainer = period.parent, true
		if period.start.After(current.start) {
			container.start = period.start
		}
		if !period.end.After(current.end) {
			container.end = period.end
			for _, removal := range period.removals {
				t.addEntry(removal, nil, current.isMaterial)
			}
		}
		containers = append(containers, container)
	}
	return containers, err
}

// selectEntries returns the entries from start through end. entries must be ordered by event time.
func selectEntries(entries []Entry, start, end time.Time) []Entry {
	entries = entries[sort.Search(len(entries), func(index int) bool { return !entries[index].Time.Before(start) }):]
	return entries[:sort.Search(len(entries), func(index int) bool { return entries[index].Time.After(end) })]
}

// findTransformationInputs returns the inputs of event, and of each event with its transformationID, which it adds.
// In EPCIS, any input of such events may have contributed to any of their outputs.
func (t *tracer) findTransformationInputs(event *epcis.Event) (inputs []interval, err error) {
	inputs = listInputIntervals(event)
	if event.TransformationID == "" || t.visitedTransformations[event.TransformationID] {
		return inputs, nil
	}
	t.visitedTransformations[event.TransformationID] = true
	entries, err := t.findValidEntries(event.TransformationID)
	for _, entry := range entries {
		if entryInputs := listInputIntervals(entry.Event); entry.TransformationID == event.TransformationID && len(entryInputs) > 0 {
			t.addEntry(entry, nil, true)
			inputs = append(inputs, entryInputs...)
		}
	}
	return inputs, err
}

func listInputIntervals(event *epcis.Event) (inputs []interval) {
	for _, input := range event.Inputs {
		inputs = append(inputs, interval{identifier: input, end: event.Time, isMaterial: true})
	}
	for _, input := range event.InputQuantities {
		inputs = append(inputs, interval{identifier: input.Class, end: event.Time, isMaterial: true})
	}
	return inputs
}

// addEntry adds entry to the history. part is as [TraceEvent.PartOfLot]; nil prevails if an event is added twice.
func (t *tracer) addEntry(entry Entry, part *epcis.Quantity, isMaterial bool) {
	if isRecall(entry.Event) && !isMaterial {
		t.recallClaims[entry.ID] = true
	}
	event, exists := t.history[entry.ID]
	if !exists || part == nil {
		event.Event, event.PartOfLot = entry.Event, part
	}
	event.IsMaterialRecall = isRecall(entry.Event) && !t.recallClaims[entry.ID]
	event.Companies, event.Collections = insertName(event.Companies, entry.Company), insertName(event.Collections, entry.Collection)
	t.history[entry.ID] = event
}

func insertName(names []string, name string) []string {
	if index, exists := slices.BinarySearch(names, name); !exists {
		return slices.Insert(names, index, name)
	}
	return names
}

// findValidEntries omits error declarations and what they retract, and gives the copies of an event one ID.
func (t *tracer) findValidEntries(identifier string) ([]Entry, error) {
	if entries, exists := t.cache[identifier]; exists {
		return entries, nil
	}
	err := t.prefetchEntries([]interval{{identifier: identifier}})
	entries, exists := t.allEntries[identifier]
	if !exists {
		t.isIncomplete = true
		return nil, err
	}
	entries = slices.DeleteFunc(slices.Clone(entries), func(entry Entry) bool { return t.isMakerOnly && entry.Company != makerCompany })
	t.cache[identifier] = mergeCopies(removeRetractedEntries(entries))
	return t.cache[identifier], nil
}
