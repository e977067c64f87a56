package eventstore

import (
	"slices"
	"sort"
	"time"

	"pinegate.example/cordon/examples/vaccine/epcis"
)

// containment is a period, from start through end, in which parent held an object. Periods overlap if the
// nesting of their parents is unknown.
type containment struct {
	parent     string
	start, end time.Time
	// removals are the events that ended the period, unless the object just moved to another parent.
	removals []Entry
	// wasAdded is false if only an OBSERVE put the object into parent.
	wasAdded bool
	// maxEnd is the latest end of this period and all earlier ones.
	maxEnd time.Time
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
		for index := range periods {
			period := &periods[index]
			if err := t.extendContainment(child, period, periods, entries); err != nil {
				return nil, err
			}
			if period.maxEnd = period.end; index > 0 && periods[index-1].maxEnd.After(period.end) {
				period.maxEnd = periods[index-1].maxEnd
			}
		}
		t.containments[child] = periods
	}
	periods = periods[sort.Search(len(periods), func(index int) bool { return !periods[index].maxEnd.Before(start) }):]
	periods = periods[:sort.Search(len(periods), func(index int) bool { return periods[index].start.After(end) })]
	return slices.DeleteFunc(slices.Clone(periods), func(period containment) bool { return period.end.Before(start) }), nil
}

// extendContainment extends a period that ended only because another parent listed child, if the next event about
// child and period.parent shows that child had stayed: a DELETE, or an OBSERVE if the period began with an ADD.
func (t *tracer) extendContainment(child string, period *containment, periods []containment, childEntries []Entry) error {
	if len(period.removals) > 0 {
		return nil
	}
	parentEntries, err := t.findValidEntries(period.parent)
	for _, entry := range selectEntries(parentEntries, period.end.Add(time.Nanosecond), endOfTime) {
		if emptiesContainer(entry.Event, period.parent) {
			break
		}
		if entry.Type != epcis.AggregationEvent || entry.Parent != period.parent || !slices.Contains(entry.Children, child) {
			continue
		}
		// The event shows nothing about the meantime if child's last parent has brought it back into period.parent.
		last := periods[sort.Search(len(periods), func(index int) bool { return !periods[index].start.Before(entry.Time) })-1]
		if isAddedBack, err := t.isAddedBack(last, *period, entry.Time); err != nil || isAddedBack {
			return err
		}
		removals := listRemovals(selectEntries(childEntries, entry.Time, entry.Time), period.parent, child)
		if len(removals) > 0 || entry.Action == epcis.ActionObserve && period.wasAdded {
			period.end, period.removals = entry.Time, removals
		}
		break
	}
	return err
}

// isAddedBack reports whether current.parent is in earlier.parent at instant, through an ADD after the end of earlier.
func (t *tracer) isAddedBack(current, earlier containment, instant time.Time) (bool, error) {
	hasLaterAddition := false
	for visited := map[string]bool{}; !visited[current.parent]; {
		hasLaterAddition = hasLaterAddition || current.wasAdded && current.start.After(earlier.end)
		if current.parent == earlier.parent {
			return hasLaterAddition, nil
		}
		visited[current.parent] = true
		periods, err := t.findContainments(current.parent, instant, instant)
		if err != nil || len(periods) == 0 {
			return false, err
		}
		current = periods[len(periods)-1]
	}
	return false, nil
}

// findContainmentEntries returns the events that put child into a container or may remove it, in order of time.
func (t *tracer) findContainmentEntries(child string) (entries []Entry, err error) {
	childEntries, err := t.findValidEntries(child)
	if err != nil {
		return nil, err
	}
	namesParent := func(entry Entry) bool {
		return entry.Type == epcis.AggregationEvent && entry.Parent != "" && slices.Contains(entry.Children, child)
	}
	var lookups []interval
	for _, entry := range childEntries {
		if namesParent(entry) {
			lookups = append(lookups, interval{identifier: entry.Parent})
		}
	}
	if err := t.prefetchEntries(lookups); err != nil {
		return nil, err
	}
	parents := map[string]bool{}
	for _, entry := range childEntries {
		isAggregation := namesParent(entry)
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
	var outer outerContainers
	for len(entries) > 0 {
		instant := entries[0].Time
		simultaneous := selectEntries(entries, instant, instant)
		entries = entries[len(simultaneous):]
		fallback, err := t.advanceOuterContainers(&outer, child, current.parent, simultaneous)
		if err != nil {
			return nil, err
		}
		remainingParent := current.parent
		if isRemoved(simultaneous, current.parent, child) {
			remainingParent = fallback
		}
		nextParent, err := t.selectParent(child, remainingParent, simultaneous)
		if err != nil {
			return nil, err
		}
		if nextParent != remainingParent {
			outer.names = nil
		}
		outer.recordAdditions(child, nextParent, simultaneous)
		if nextParent == current.parent && current.parent != "" {
			continue
		}
		endPeriod := func(period containment) {
			period.end, period.removals = instant, listRemovals(simultaneous, period.parent, child)
			periods = append(periods, period)
		}
		if current.parent != "" {
			endPeriod(current)
		}
		// A parent that child enters and leaves at one event time has held it at that time.
		for _, entry := range simultaneous {
			if entry.Action != epcis.ActionDelete && entry.Parent != current.parent && entry.Parent != nextParent {
				endPeriod(containment{parent: entry.Parent, start: instant, wasAdded: hasAddition(simultaneous, entry.Parent)})
			}
		}
		wasAdded := nextParent == fallback || hasAddition(simultaneous, nextParent)
		current = containment{parent: nextParent, start: instant, end: endOfTime, wasAdded: wasAdded}
	}
	if current.parent != "" {
		periods = append(periods, current)
	}
	return periods, nil
}

// selectParent returns the parent of child after entries of one event time, or "". It is parent unless they move child.
// A removal from another container applies after an OBSERVE or an ADD.
func (t *tracer) selectParent(child, parent string, simultaneous []Entry) (string, error) {
	isRemovedFrom := func(parent string) bool { return len(listRemovals(simultaneous, parent, child)) > 0 }
	// An ADD takes precedence over every OBSERVE.
	action := epcis.ActionObserve
	for _, entry := range simultaneous {
		if entry.Action == epcis.ActionAdd && !isRemovedFrom(entry.Parent) {
			action = epcis.ActionAdd
		}
	}
	for _, entry := range simultaneous {
		if entry.Action != action || isRemovedFrom(entry.Parent) {
			continue
		}
		// An event of a pallet may list the packs in its cases, which does not move them.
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

// isRemoved reports whether the entries of one event time remove child from parent, and do not add it again.
func isRemoved(simultaneous []Entry, parent, child string) bool {
	return len(listRemovals(simultaneous, parent, child)) > 0 && !hasAddition(simultaneous, parent)
}

func hasAddition(entries []Entry, parent string) bool {
	return slices.ContainsFunc(entries, func(entry Entry) bool { return entry.Action == epcis.ActionAdd && entry.Parent == parent })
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
