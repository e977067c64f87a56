package eventstore

import (
	"context"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"time"

	"pinegate.example/cordon/examples/vaccine/epcis"
)

// maxTraceIntervals bounds the containers, lots and raw materials that one trace follows.
const maxTraceIntervals = 10_000

var endOfTime = time.Date(10000, 1, 1, 0, 0, 0, 0, time.UTC)

// TraceEvent is an event with the sorted names of the companies and collections that captured it.
type TraceEvent struct {
	*epcis.Event
	Companies, Collections []string
}

// Trace returns the history of a pack, ordered by event time: the events of
// the pack, of each container while it held the pack, of its whole lot, and of the raw materials
// until they were used. An event that its author has retracted is left out.
func (v *View) Trace(ctx context.Context, pack string) ([]TraceEvent, error) {
	pack, _ = epcis.CanonicalizeIdentifier(pack)
	return traceObject(pack, func(identifier string) ([]Entry, error) { return v.Find(ctx, identifier) })
}

// interval selects the events of one identifier, from start through end.
type interval struct {
	identifier string
	start, end time.Time
	// isLot excludes the events about a part of the lot, which may not include the pack.
	isLot bool
}

type tracer struct {
	find    func(identifier string) ([]Entry, error)
	cache   map[string][]Entry
	visited map[interval]bool
	history map[string]TraceEvent // by event ID

	visitedTransformations map[string]bool
}

func traceObject(identifier string, find func(identifier string) ([]Entry, error)) ([]TraceEvent, error) {
	t := &tracer{find, map[string][]Entry{}, map[interval]bool{}, map[string]TraceEvent{}, map[string]bool{}}
	if err := t.followInterval(interval{identifier: identifier, end: endOfTime}); err != nil {
		return nil, err
	}
	return slices.SortedFunc(maps.Values(t.history), func(a, b TraceEvent) int { return compareEvents(a.Event, b.Event) }), nil
}

func (t *tracer) followInterval(current interval) error {
	if current.identifier == "" || t.visited[current] {
		return nil
	}
	if t.visited[current] = true; len(t.visited) > maxTraceIntervals {
		return fmt.Errorf("trace has more than %d containers, lots and raw materials", maxTraceIntervals)
	}
	entries, err := t.findValidEntries(current.identifier)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if !current.selectsEvent(entry.Event) {
			continue
		}
		t.addEntry(entry)
		related, err := t.listRelatedIntervals(current, entry.Event)
		if err != nil {
			return err
		}
		for _, next := range related {
			if err := t.followInterval(next); err != nil {
				return err
			}
		}
	}
	return nil
}

func (i interval) selectsEvent(event *epcis.Event) bool {
	switch {
	case event.Time.Before(i.start) || event.Time.After(i.end):
		return false
	case i.isLot:
		return hasClass(event.OutputQuantities, i.identifier) || slices.Contains(event.Quantities, epcis.Quantity{Class: i.identifier})
	default:
		// Packing and unpacking a container concerns the children, and is found from them.
		return event.Type != epcis.AggregationEvent || event.Parent != i.identifier
	}
}

func (t *tracer) listRelatedIntervals(current interval, event *epcis.Event) (related []interval, err error) {
	identifier := current.identifier
	if gtin, _, serial := epcis.SplitGTIN(identifier); serial != "" && event.Lot != "" && !slices.Contains(event.Inputs, identifier) {
		related = append(related, interval{identifier: BuildLotID(gtin, event.Lot), end: endOfTime, isLot: true})
	}
	if slices.Contains(event.Outputs, identifier) || hasClass(event.OutputQuantities, identifier) {
		inputs, err := t.findTransformationInputs(event)
		if err != nil {
			return nil, err
		}
		related = append(related, inputs...)
	}
	if event.Type == epcis.AggregationEvent && event.Action != epcis.ActionDelete && event.Parent != "" && slices.Contains(event.Children, identifier) {
		container := interval{identifier: event.Parent, start: event.Time, end: current.end}
		if container.end, err = t.findUnpackingTime(container, identifier); err != nil {
			return nil, err
		}
		related = append(related, container)
	}
	return related, nil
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
			t.addEntry(entry)
			inputs = append(inputs, entryInputs...)
		}
	}
	return inputs, err
}

func listInputIntervals(event *epcis.Event) (inputs []interval) {
	for _, input := range event.Inputs {
		inputs = append(inputs, interval{identifier: input, end: event.Time})
	}
	for _, input := range event.InputQuantities {
		inputs = append(inputs, interval{identifier: input.Class, end: event.Time})
	}
	return inputs
}

// findUnpackingTime adds the event that takes child out of container and returns its time, or else container.end.
func (t *tracer) findUnpackingTime(container interval, child string) (time.Time, error) {
	entries, err := t.findValidEntries(container.identifier)
	for _, entry := range entries {
		isUnpacking := entry.Type == epcis.AggregationEvent && entry.Action == epcis.ActionDelete && entry.Parent == container.identifier
		// An event without children removes them all.
		removesChild := len(entry.Children)+len(entry.ChildQuantities) == 0 || slices.Contains(entry.Children, child)
		if isUnpacking && removesChild && entry.Time.After(container.start) && !entry.Time.After(container.end) {
			t.addEntry(entry)
			container.end = entry.Time
		}
	}
	return container.end, err
}

func (t *tracer) addEntry(entry Entry) {
	known := t.history[entry.ID]
	t.history[entry.ID] = TraceEvent{entry.Event, insertName(known.Companies, entry.Company), insertName(known.Collections, entry.Collection)}
}

func insertName(names []string, name string) []string {
	return slices.Compact(slices.Sorted(slices.Values(append(names, name))))
}

// findValidEntries omits error declarations and what they retract. A company can retract only its own entry.
func (t *tracer) findValidEntries(identifier string) ([]Entry, error) {
	if entries, exists := t.cache[identifier]; exists {
		return entries, nil
	}
	entries, err := t.find(identifier)
	retracted := map[[2]string]bool{}
	for _, entry := range entries {
		if entry.ErrorDeclaration != nil {
			retracted[[2]string{entry.Company, entry.ErrorDeclaration.RetractedID}] = true
		}
	}
	t.cache[identifier] = slices.DeleteFunc(entries, func(entry Entry) bool {
		return entry.ErrorDeclaration != nil || retracted[[2]string{entry.Company, entry.ID}]
	})
	return t.cache[identifier], err
}

func hasClass(quantities []epcis.Quantity, class string) bool {
	return slices.ContainsFunc(quantities, func(quantity epcis.Quantity) bool { return quantity.Class == class })
}

// BuildLotID returns the canonical identifier of a lot of the product gtin.
func BuildLotID(gtin, lotNumber string) string {
	identifier, _ := epcis.CanonicalizeIdentifier("https://id.gs1.org/01/" + gtin + "/10/" + url.PathEscape(lotNumber))
	return identifier
}
