package eventstore

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"
)

// modelLevels lists the objects by size. An object fits into any object of a later level.
var modelLevels = [][]string{
	{testPack}, {"urn:box1", "urn:box2"}, {"urn:case1", "urn:case2"}, {"urn:pallet1", "urn:pallet2"},
}

// containmentModel moves objects, records each move as an event, and computes the expected trace of testPack.
type containmentModel struct {
	t       *testing.T
	parents map[string]string
	// outerAdditions has each object and outer container to which it was added, for as long as that holds it.
	outerAdditions map[[2]string]bool
	entries        []Entry
	expected       []string
}

// listAncestors returns the containers of object, innermost first.
func (m *containmentModel) listAncestors(object string) (ancestors []string) {
	for parent := m.parents[object]; parent != ""; parent = m.parents[parent] {
		ancestors = append(ancestors, parent)
	}
	return ancestors
}

func (m *containmentModel) isTraced(object string) bool {
	return object == testPack || slices.Contains(m.listAncestors(testPack), object)
}

func (m *containmentModel) recordEvent(eventType, fields string, isExpected bool) {
	name := fmt.Sprint("e", len(m.entries))
	entry := newEntry(m.t, "a", 0, name, eventType, fields)
	entry.Time = entry.Time.Add(time.Duration(len(m.entries)) * time.Minute)
	if m.entries = append(m.entries, entry); isExpected {
		m.expected = append(m.expected, name)
	}
}

func (m *containmentModel) recordAggregation(action, parent string, children ...string) {
	fields := fmt.Sprintf(`'action':'%s','parentID':'%s','childEPCs':['%s']`, action, parent, strings.Join(children, "','"))
	m.recordEvent("Aggregation", fields, slices.ContainsFunc(children, m.isTraced) || action == "OBSERVE" && m.isTraced(parent))
}

// addObjects requires children in the order from outer to inner.
func (m *containmentModel) addObjects(parent string, children ...string) {
	m.recordAggregation("ADD", parent, children...)
	for _, child := range children {
		if slices.Contains(m.listAncestors(child), parent) {
			m.outerAdditions[[2]string{child, parent}] = true
			continue
		}
		for _, ancestor := range m.listAncestors(child) {
			delete(m.outerAdditions, [2]string{child, ancestor})
		}
		m.parents[child] = parent
	}
}

func (m *containmentModel) removeObject(parent, child string) {
	delete(m.outerAdditions, [2]string{child, parent})
	if m.parents[child] != parent {
		return
	}
	m.parents[child] = ""
	for _, ancestor := range slices.Backward(m.listAncestors(parent)) {
		if m.outerAdditions[[2]string{child, ancestor}] {
			m.parents[child] = ancestor
		}
	}
}

func (m *containmentModel) applyRandomStep(random *rand.Rand) {
	chooseObject := func(objects []string) string { return objects[random.IntN(len(objects))] }
	level, objects := random.IntN(len(modelLevels)-1), slices.Concat(modelLevels...)
	child := chooseObject(modelLevels[level])
	ancestors := m.listAncestors(child)
	switch kind := random.IntN(8); {
	case kind == 0:
		children := []string{child}
		for _, object := range slices.Backward(objects) {
			if slices.Contains(m.listAncestors(object), child) && random.IntN(2) == 0 {
				children = append(children, object)
			}
		}
		m.addObjects(chooseObject(slices.Concat(modelLevels[level+1:]...)), children...)
	case kind == 1 || len(ancestors) == 0:
		m.addObjects(chooseObject(modelLevels[level+1]), child)
	case kind <= 4:
		m.addObjects(chooseObject(ancestors), child)
	case kind == 5:
		m.recordAggregation("OBSERVE", chooseObject(ancestors), child)
	case kind == 6:
		parent := chooseObject(ancestors)
		m.recordAggregation("DELETE", parent, child)
		m.removeObject(parent, child)
	default:
		parent := chooseObject(ancestors)
		m.recordEvent("Aggregation", `'action':'DELETE','parentID':'`+parent+`'`, m.isTraced(parent))
		for _, object := range objects {
			m.removeObject(parent, object)
		}
	}
	for pair := range m.outerAdditions {
		if !slices.Contains(m.listAncestors(pair[0]), pair[1]) {
			delete(m.outerAdditions, pair)
		}
	}
	inspected := chooseObject(objects[1:])
	m.recordEvent("Object", `'action':'OBSERVE','epcList':['`+inspected+`']`, m.isTraced(inspected))
}

func TestTraceMatchesContainmentModel(t *testing.T) {
	for seed := range uint64(1000) {
		model := containmentModel{t: t, parents: map[string]string{}, outerAdditions: map[[2]string]bool{}}
		random := rand.New(rand.NewPCG(seed, 0))
		for range 4 + seed%40 {
			model.applyRandomStep(random)
		}
		if checkTrace(t, model.entries, strings.Join(model.expected, " ")); t.Failed() {
			for _, entry := range model.entries {
				t.Log(entry.BusinessStep, entry.Action, entry.Parent, entry.Children, entry.EPCs)
			}
			t.Fatalf("seed %d failed", seed)
		}
	}
}
