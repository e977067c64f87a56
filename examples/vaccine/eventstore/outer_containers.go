package eventstore

import (
	"slices"
	"time"

	"pinegate.example/cordon/examples/vaccine/epcis"
)

// outerContainers are the containers, other than its parent, to which an object has been added as of instant, such as
// the pallet that holds a pack's case. The object stays in them when it is unpacked from its parent.
type outerContainers struct {
	names   []string
	instant time.Time
}

// recordAdditions adds the containers to which the entries of one event time add child, and removes parent.
func (o *outerContainers) recordAdditions(child, parent string, simultaneous []Entry) {
	for _, entry := range simultaneous {
		isNew := entry.Action == epcis.ActionAdd && !slices.Contains(o.names, entry.Parent)
		if isNew && len(listRemovals(simultaneous, entry.Parent, child)) == 0 {
			o.names = append(o.names, entry.Parent)
		}
	}
	o.names = slices.DeleteFunc(o.names, func(name string) bool { return name == parent })
}

// advanceOuterContainers removes from outer the containers that parent has left, and those from which simultaneous
// removes child. It returns the innermost remaining one, or "".
func (t *tracer) advanceOuterContainers(outer *outerContainers, child, parent string, simultaneous []Entry) (innermost string, err error) {
	next := outerContainers{instant: simultaneous[0].Time}
	for _, name := range outer.names {
		exitTime, err := t.findExitTime(interval{identifier: parent, start: outer.instant, end: next.instant}, name, map[interval]time.Time{})
		if err != nil {
			return "", err
		}
		if exitTime.Before(next.instant) || isRemoved(simultaneous, name, child) {
			continue
		}
		next.names = append(next.names, name)
		if holdsInnermost, err := t.isContained(innermost, name, next.instant); err != nil {
			return "", err
		} else if !holdsInnermost {
			innermost = name
		}
	}
	*outer = next
	return innermost, nil
}

// findExitTime returns the time, from object.start through object.end, until which container holds object without
// interruption, at any depth. exitTimes memoizes the results, and ends the recursion on a cycle.
func (t *tracer) findExitTime(object interval, container string, exitTimes map[interval]time.Time) (time.Time, error) {
	if object.identifier == container {
		return object.end, nil
	}
	if exitTime, exists := exitTimes[object]; exists {
		return exitTime, nil
	}
	exitTime := object.start
	exitTimes[object] = exitTime
	periods, err := t.findContainments(object.identifier, object.start, object.end)
	for _, period := range periods {
		if period.end.After(object.end) {
			period.end = object.end
		}
		if err == nil && !period.start.After(exitTime) && period.end.After(exitTime) {
			exitTime, err = t.findExitTime(interval{identifier: period.parent, start: exitTime, end: period.end}, container, exitTimes)
		}
	}
	exitTimes[object] = exitTime
	return exitTime, err
}
