package eventstore

import (
	"slices"
	"sort"
	"time"

	"pinegate.example/cordon/examples/vaccine/epcis"
)

// containment is a period, from start through end, in which parent directly held an object.
type containment struct {
	parent     string
	start, end time.Time
	// removals are the events that ended the period, unless the object just moved to another parent.
	removals []Entry
}

// findContainments returns the containments of child that overlap start through end, in order of time.
func (t *tracer) findContainments(child string, start, end time.Time) ([]containment, error) {
	periods, exists := t.containments[child]
	if !exists {
		t.containments[child] = nil // Ends the recursion through isContained on a cycle.
		entries, err := t.findContainmentEntries(child)
		if err != nil {
			return nil, err
		}
		if periods, err = t.replayContainments(child, entries); err != nil {
			return nil, err
		}
		t.containments[child] = periods
	}
	periods = periods[sort.Search(len(periods), func(index int) bool { return !periods[index].end.Before(start) }):]
	return periods[:sort.Search(len(periods), func(index int) bool { return periods[index].start.After(end) })], nil
}

// findContainmentEntries returns the events that put child into a container or may remove it, in order of time.
func (t *tracer) findContainmentEntries(child string) (entries []Entry, err error) {
	childEntries, err := t.findValidEntries(child)
	if err != nil {
		return nil, err
	}
	parents := map[string]bool{}
	for _, entry := range childEntries {
		isAggregation := entry.Type == epcis.AggregationEvent && entry.Parent != "" && slices.Contains(entry.Children, child)
		if isAggregation || deletesObject(entry.Event, child) {
			entries = append(entries, entry)
		}
		if !isAggregation || parents[entry.Parent] {
			continue
		}
		parents[entry.Parent] = true
		parentEntries, err := t.findValidEntries(entry.Parent)
		if err != nil {
			return nil, err
		}
		for _, parentEntry := range parentEntries {
			if emptiesContainer(parentEntry.Event, entry.Parent) {
				entries = append(entries, parentEntry)
			}
		}
	}
	slices.SortStableFunc(entries, func(a, b Entry) int { return compareEvents(a.Event, b.Event) })
	return entries, nil
}

// replayContainments applies the entries of each event time together. Between these times child has at most one parent.
func (t *tracer) replayContainments(child string, entries []Entry) (periods []containment, err error) {
	var current containment
	for len(entries) > 0 {
		instant := entries[0].Time
		simultaneous := selectEntries(entries, instant, instant)
		entries = entries[len(simultaneous):]
		nextParent, err := t.selectParent(child, current.parent, simultaneous)
		if err != nil {
			return nil, err
		}
		if nextParent == current.parent && current.parent != "" {
			continue
		}
		if current.parent != "" {
			periods = append(periods, containment{current.parent, current.start, instant, listRemovals(simultaneous, current.parent, child)})
		}
		// A parent that child enters and leaves at one event time has held it at that time.
		for _, entry := range simultaneous {
			if entry.Action != epcis.ActionDelete && entry.Parent != current.parent && entry.Parent != nextParent {
				periods = append(periods, containment{entry.Parent, instant, instant, listRemovals(simultaneous, entry.Parent, child)})
			}
		}
		current = containment{parent: nextParent, start: instant, end: endOfTime}
	}
	if current.parent != "" {
		periods = append(periods, current)
	}
	return periods, nil
}

// selectParent returns the parent of child after entries of one event time, or "". A removal applies after an OBSERVE,
// and after an ADD unless child is already in that parent, in which case it was removed and added again.
func (t *tracer) selectParent(child, currentParent string, simultaneous []Entry) (parent string, err error) {
	isRemovedFrom := func(parent string) bool { return len(listRemovals(simultaneous, parent, child)) > 0 }
	for _, entry := range simultaneous {
		if entry.Action == epcis.ActionAdd && !isRemovedFrom(entry.Parent) {
			return entry.Parent, nil
		}
		if entry.Action == epcis.ActionAdd && entry.Parent == currentParent {
			parent = currentParent
		}
	}
	if !isRemovedFrom(currentParent) {
		parent = currentParent
	}
	for _, entry := range simultaneous {
		if entry.Action != epcis.ActionObserve || isRemovedFrom(entry.Parent) {
			continue
		}
		// The scan of a pallet may list the packs in its cases, which does not move them.
		isOuterContainer, err := t.isContained(parent, entry.Parent, entry.Time)
		if err != nil {
			return "", err
		}
		if !isOuterContainer {
			parent = entry.Parent
		}
	}
	return parent, nil
}

// isContained reports whether object is container, or is in it at any depth at instant.
func (t *tracer) isContained(object, container string, instant time.Time) (bool, error) {
	for visited := map[string]bool{"": true}; object != container && !visited[object]; {
		visited[object] = true
		periods, err := t.findContainments(object, instant, instant)
		if err != nil || len(periods) == 0 {
			return false, err
		}
		object = periods[len(periods)-1].parent
	}
	return object == container, nil
}

func listRemovals(entries []Entry, parent, child string) (removals []Entry) {
	for _, entry := range entries {
		removesChild := isUnpacking(entry.Event, parent) && slices.Contains(entry.Children, child)
		if removesChild || emptiesContainer(entry.Event, parent) || deletesObject(entry.Event, child) {
			removals = append(removals, entry)
		}
	}
	return removals
}

func isUnpacking(event *epcis.Event, parent string) bool {
	return event.Type == epcis.AggregationEvent && event.Action == epcis.ActionDelete && event.Parent == parent
}

// emptiesContainer reports whether event deletes parent, or unpacks it without naming children, which removes them all.
func emptiesContainer(event *epcis.Event, parent string) bool {
	return isUnpacking(event, parent) && len(event.Children)+len(event.ChildQuantities) == 0 || deletesObject(event, parent)
}

func deletesObject(event *epcis.Event, identifier string) bool {
	return event.Type == epcis.ObjectEvent && event.Action == epcis.ActionDelete && slices.Contains(event.EPCs, identifier)
}
