package script

import (
	"slices"
	"strings"

	"go.starlark.net/starlark"
)

// This file has the interface of a sorted set, and sorted_set_tree.go its records. A set reaches those through the call's
// permitted prefixes, so the rules of discovered keys apply unchanged. See journal/sorted-sets.md.

const (
	// MaxSetNameBytes leaves room for the name to appear twice in the key of a page.
	MaxSetNameBytes = 256
	// MaxMemberBytes bounds the JSON encoding of a member.
	MaxMemberBytes  = 512
	sortedSetMethod = "sorted_set"
)

// SetLookahead lets a client find the keys that a call would use after concurrent calls have changed its sorted sets.
// Executors have none.
type SetLookahead struct {
	// IsSpeculative is set if the call need not write its sets.
	IsSpeculative bool
	// SkipCount is how many members each iteration skips at its start, as if other calls had removed them.
	SkipCount int
	// Pages, unless nil, saves the runs that share it from decoding a record again. Those are then charged fewer steps.
	Pages PageCache
	// Sets is an output. It has an element for each set that the call has opened.
	Sets []*SetUsage
}

// SetUsage is what one call has done with one sorted set.
type SetUsage struct {
	// Root is the set's first record. It is written if the call may change the set.
	Root Key
	// NextPageID is the first unused ID before the call.
	NextPageID                             int
	VisitedCount, AddedCount, RemovedCount int
}

// UsesSortedSets reports whether any function of the program opens a sorted set.
func (p *Program) UsesSortedSets() bool { return p.usesSortedSets }

// sortedSet is the result of ctx.sorted_set.
type sortedSet struct {
	opaqueValue
	setTree
}

func (*sortedSet) Type() string                 { return "sorted_set" }
func (s *sortedSet) Len() int                   { return s.size }
func (s *sortedSet) Truth() starlark.Bool       { return s.size > 0 }
func (s *sortedSet) Iterate() starlark.Iterator { return (&setRange{set: s}).Iterate() }

// setRange is the members from start up to stop, which it excludes. A nil bound is open.
type setRange struct {
	opaqueValue
	set         *sortedSet
	start, stop starlark.Value
}

func (*setRange) Type() string { return "sorted_set_range" }

// Iterate implements starlark.Iterable.
func (r *setRange) Iterate() starlark.Iterator {
	iterator := &setIterator{setRange: r, cursor: setCursor{bound: r.start}}
	if lookahead := r.set.machine.call.Lookahead; lookahead != nil {
		for range lookahead.SkipCount {
			r.set.advanceCursor(&iterator.cursor)
		}
	}
	return iterator
}

// setIterator yields the least member above its previous one, so the loop may change the set.
type setIterator struct {
	*setRange
	cursor setCursor
}

// Next implements starlark.Iterator. Its errors pass through the interpreter as panics.
func (i *setIterator) Next(member *starlark.Value) bool {
	if !i.set.advanceCursor(&i.cursor) || i.stop != nil && i.set.machine.compareValues(i.cursor.bound, i.stop, 0) >= 0 {
		return false
	}
	i.set.VisitedCount++
	*member = i.cursor.bound
	return true
}

func (*setIterator) Done() {}

// listMembers is listElements for a value whose length is not known beforehand.
func (m *machine) listMembers(value starlark.Iterable) (members []starlark.Value) {
	m.chargeList(0)
	var member starlark.Value
	for iterator := value.Iterate(); iterator.Next(&member); members = append(members, member) {
		m.chargeMemory(2 * elementBytes)
	}
	return members
}

func openSortedSet(m *machine, a arguments) starlark.Value {
	root := Key{Collection: m.getCollectionArgument(a, 2), Name: checkName("name", a.getString(1), MaxSetNameBytes)}
	m.chargeSteps(len(m.sets) * (1 + len(root.Name)/128))
	if index := slices.IndexFunc(m.sets, func(set *sortedSet) bool { return set.Root.getID() == root.getID() }); index >= 0 {
		return m.sets[index]
	}
	if IsSetPageKey(root.Name) {
		failf("name %s contains %s", quoteText(root.Name), pageMarker)
	}
	if m.findPrefix(root) == nil {
		failf("%s%s must return write_under(%s) or read_under(%[3]s) for that collection, or a shorter prefix", m.call.Function, keysSuffix, quoteText(root.Name))
	}
	// A set that the call may change is listed as written, because concurrent calls decide whether it does.
	root.IsWritten = true
	m.chargeSteps(len(m.program.ProtectedPrefixes) + len(m.program.PurgeablePrefixes))
	root.IsWritten = m.findPrefix(root) != nil && m.program.protectsSortedSet(root.Name)
	m.chargeMemory(entryBytes)
	set := &sortedSet{setTree: setTree{machine: m, SetUsage: &SetUsage{Root: root}}}
	if m.sets = append(m.sets, set); m.call.Lookahead != nil {
		m.call.Lookahead.Sets = append(m.call.Lookahead.Sets, set.SetUsage)
	}
	set.loadRoot()
	return set
}

// checkOutsideOpenSets rejects a direct write to a record of an open set, whose pages are stored at the end of the call.
func (m *machine) checkOutsideOpenSets(name string) {
	m.chargeSteps(len(m.sets) * (1 + len(name)/128))
	for _, set := range m.sets {
		suffix, hasName := strings.CutPrefix(name, set.Root.Name)
		if hasName && set.Root.Collection == "" && (suffix == "" || strings.HasPrefix(suffix, pageMarker)) {
			failf("the record %s belongs to the sorted set %s, which this call has opened", quoteText(name), quoteText(set.Root.Name))
		}
	}
}

// checkOutsideStoredSets rejects a direct write, of data or a deletion, to the record at index if that could damage or forge a set.
func (m *machine) checkOutsideStoredSets(name string, index int, data []byte) {
	if !m.program.usesSortedSets {
		return
	}
	if m.chargeSteps(len(m.program.ProtectedPrefixes) + len(m.program.PurgeablePrefixes) + len(name)/bytesPerStep); !m.program.protectsSortedSet(name) {
		return
	}
	isSetRecord := strings.Contains(name, pageMarker+"{") || isSetRoot(data)
	// A client's discovery does not read a record that the call only writes.
	if m.call.Lookahead == nil && !isSetRecord {
		stored, _ := m.call.Records.GetRecord(index)
		isSetRecord = isSetRoot(stored)
	}
	if isSetRecord {
		failf("the record %s is, or would become, that of a sorted set; to delete a set, remove its members", quoteText(name))
	}
}

// protectsSortedSet reports whether neither another writer nor a purge can change a record of the set with name.
func (p *Program) protectsSortedSet(name string) bool {
	pagePrefix := name + pageMarker
	return slices.ContainsFunc(p.ProtectedPrefixes, func(prefix string) bool { return strings.HasPrefix(name, prefix) }) &&
		!slices.ContainsFunc(p.PurgeablePrefixes, func(prefix string) bool {
			return strings.HasPrefix(pagePrefix, prefix) || strings.HasPrefix(prefix, pagePrefix)
		})
}

func (s *sortedSet) checkWritable() {
	switch written := (Key{Collection: s.Root.Collection, Name: s.Root.Name, IsWritten: true}); {
	case s.Root.IsWritten:
	case s.machine.findPrefix(written) == nil:
		failf("%s%s does not return write_under(%s) or a shorter prefix", s.machine.call.Function, keysSuffix, quoteText(s.Root.Name))
	default:
		failf("the sorted set %s must be under %s, and not under %s", quoteText(s.Root.Name), prefixesVariable, purgeableVariable)
	}
}

// convertMember returns value with a list as a tuple, and the name of its type. It rejects a type that differs from the set's.
func (s *sortedSet) convertMember(value starlark.Value) (_ starlark.Value, memberType string) {
	elements, isTuple := []starlark.Value{value}, value.Type() == "list" || value.Type() == "tuple"
	if isTuple {
		elements = s.machine.listElements(value)
	}
	s.machine.chargeList(len(elements))
	types := make([]string, len(elements))
	for index, element := range elements {
		if types[index] = element.Type(); types[index] != "string" && types[index] != "int" {
			failf("a member must be a string, an int, or a tuple of those; it has a %s", types[index])
		}
	}
	if memberType = strings.Join(types, ", "); isTuple {
		value, memberType = starlark.Tuple(elements), "("+memberType+")"
	}
	if s.size > 0 && memberType != s.memberType {
		failf("the members of %s have the type %s, not %s", quoteText(s.Root.Name), s.memberType, memberType)
	}
	return value, memberType
}

// convertBound lets the first elements of a member, or the first one alone, stand for the least member that has them.
func (s *sortedSet) convertBound(a arguments, index int) starlark.Value {
	switch bound := a.getOptional(index); {
	case bound == starlark.None:
		return nil
	case bound.Type() == "list" || bound.Type() == "tuple":
		return starlark.Tuple(s.machine.listElements(bound))
	case strings.HasPrefix(s.memberType, "("):
		s.machine.chargeList(1)
		return starlark.Tuple{bound}
	default:
		return bound
	}
}

func (s *sortedSet) containsValue(value starlark.Value) bool {
	member, _ := s.convertMember(value)
	return s.containsMember(member)
}

func listSortedSetFunctions() []*function {
	buildRange := func(m *machine, a arguments) *setRange {
		m.chargeMemory(entryBytes)
		set := a[0].(*sortedSet)
		return &setRange{set: set, start: set.convertBound(a, 1), stop: set.convertBound(a, 2)}
	}
	return []*function{
		newFunction("ctx."+sortedSetMethod+"(name, collection?)", openSortedSet),
		newFunction("sorted_set.add(member)", func(m *machine, a arguments) starlark.Value {
			set := a[0].(*sortedSet)
			set.checkWritable()
			member, memberType := set.convertMember(a[1])
			if size := len(m.encodeJSON(member)); size > MaxMemberBytes {
				failf("member of %d bytes as JSON exceeds %d", size, MaxMemberBytes)
			}
			set.memberType = memberType
			return starlark.Bool(set.addMember(member))
		}),
		newFunction("sorted_set.remove(member)", func(_ *machine, a arguments) starlark.Value {
			set := a[0].(*sortedSet)
			set.checkWritable()
			member, _ := set.convertMember(a[1])
			return starlark.Bool(set.removeMember(member))
		}),
		newFunction("sorted_set.first(start?)", func(m *machine, a arguments) starlark.Value {
			var member starlark.Value = starlark.None
			buildRange(m, a).Iterate().Next(&member)
			return member
		}),
		newFunction("sorted_set.range(start?, stop?)", func(m *machine, a arguments) starlark.Value { return buildRange(m, a) }),
	}
}
