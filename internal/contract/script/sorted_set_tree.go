package script

import (
	"bytes"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"go.starlark.net/starlark"
)

// A sorted set is a B+ tree of JSON records. Its root has the set's name as its key, and an empty set has no record.
// A page splits when it overflows, and is deleted when it is empty. Pages never merge, so a removal uses only the pages
// on the path to its member. A call decodes each page once, and writes the changed ones when it returns.
//
// The records may precede the contract, or be another collection's, so nothing here trusts their contents.

const (
	// maxPageMembers is a rule of execution: it decides which records a call writes.
	maxPageMembers = 64
	// maxTreeDepth is reached only by a cycle of pages.
	maxTreeDepth = 16
	pageMarker   = "#page"
)

// FormatSetPageKey returns the key of a page of the named set. Its tag puts it on the shard of the root.
func FormatSetPageKey(name string, id int) string {
	return name + pageMarker + "{" + name + "}" + strconv.Itoa(id)
}

// IsSetPageKey reports whether key may be that of a page. No set has such a name.
func IsSetPageKey(key string) bool { return strings.Contains(key, pageMarker) }

// IsInnerSetPage reports whether data, the record of a page, lists further pages.
func IsInnerSetPage(data []byte) bool { return bytes.Contains(data, []byte(`],"pages":[`)) }

var rootPattern = regexp.MustCompile(`^\{"size":\d+,"type":"[a-z(), ]*","last_page":`)

// isSetRoot reports whether data begins as storeChangedPages begins a root.
func isSetRoot(data []byte) bool {
	const maxRootHeadBytes = 8 * MaxMemberBytes
	return bytes.HasPrefix(data, []byte(`{"size":`)) && rootPattern.Match(data[:min(len(data), maxRootHeadBytes)])
}

// PageCache holds decoded pages by the address of their data, which must not change.
type PageCache map[*byte]*decodedPage

// decodedPage is the immutable content of a page's record.
type decodedPage struct {
	fields   *dict
	members  []starlark.Value
	childIDs []int
}

// setPage is a leaf if it has no children. Otherwise members[i] is at most the members under children[i+1], and above those before it.
type setPage struct {
	// id is zero in the root.
	id       int
	members  []starlark.Value
	children []*setPage
	// recordIndex is the index in Call.Records. A page that is not loaded has only its id.
	recordIndex         int
	isLoaded, isChanged bool
	// sharesMembers is set while members belongs to a PageCache.
	sharesMembers bool
}

type setTree struct {
	machine *machine
	*SetUsage
	root             setPage
	size, lastPageID int
	memberType       string
	// changedPages is in the order of their first change.
	changedPages []*setPage
}

// setCursor is a position in a set that survives changes.
type setCursor struct {
	// bound is the cursor's member if hasStarted. Before, it is the least acceptable one, or nil.
	bound      starlark.Value
	hasStarted bool
	// rest holds the members after bound in its leaf. It is valid while the set has had changeCount changes.
	rest        []starlark.Value
	changeCount int
}

func (t *setTree) failAsDamaged() {
	failf("the records of %s are not those of a sorted set", quoteText(t.Root.Name))
}

func (t *setTree) bindPage(page *setPage) {
	key := t.Root
	if page.id > 0 {
		key.Name = FormatSetPageKey(key.Name, page.id)
	}
	t.machine.chargeString(len(key.Name))
	page.recordIndex, page.isLoaded = t.machine.findPermittedKey(key), true
}

// getField returns the zero value of T if record lacks name.
func getField[T starlark.Value](t *setTree, record *dict, name string) (field T) {
	if index := t.machine.findEntry(record, starlark.String(name)); index >= 0 {
		field, _ = record.entries[index].value.(T)
	}
	return field
}

func (t *setTree) convertCount(value starlark.Value, minCount int64) int {
	integer, isInteger := value.(starlark.Int)
	if isInteger {
		if count, fits := integer.Int64(); fits && count >= minCount && count < 1<<53 {
			return int(count)
		}
	}
	t.failAsDamaged()
	return 0
}

// decodePage returns the fields of the page's record, or nil if that does not exist.
func (t *setTree) decodePage(page *setPage) *dict {
	t.bindPage(page)
	data, exists := t.machine.call.Records.GetRecord(page.recordIndex)
	if !exists {
		return nil
	}
	var decoded *decodedPage
	if lookahead := t.machine.call.Lookahead; lookahead == nil || lookahead.Pages == nil || len(data) == 0 {
		decoded = t.parsePage(data)
		page.members = decoded.members
	} else {
		if decoded = lookahead.Pages[&data[0]]; decoded == nil {
			decoded = t.parsePage(data)
			lookahead.Pages[&data[0]] = decoded
		}
		page.members, page.sharesMembers = decoded.members, true
	}
	if len(decoded.childIDs) > 0 {
		children := make([]setPage, len(decoded.childIDs))
		page.children = make([]*setPage, len(children))
		for index, id := range decoded.childIDs {
			children[index].id, page.children[index] = id, &children[index]
		}
	}
	return decoded.fields
}

func (t *setTree) parsePage(data []byte) *decodedPage {
	record, _ := t.machine.decodeJSON(data).(*dict)
	if record == nil || getField[*starlark.List](t, record, "members") == nil {
		t.failAsDamaged()
	}
	page := &decodedPage{fields: record, members: t.machine.listElements(getField[*starlark.List](t, record, "members"))}
	for index, member := range page.members {
		if member.Type() == "list" {
			page.members[index] = starlark.Tuple(t.machine.listElements(member))
		}
	}
	if ids := getField[*starlark.List](t, record, "pages"); ids != nil {
		t.machine.chargeList(3 * ids.Len())
		for id := range ids.Elements() {
			page.childIDs = append(page.childIDs, t.convertCount(id, 1))
		}
	}
	if len(page.members) > maxPageMembers || len(page.members)+len(page.childIDs) == 0 || page.childIDs != nil && len(page.childIDs) != len(page.members)+1 {
		t.failAsDamaged()
	}
	return page
}

func (p *setPage) isEmpty() bool { return len(p.members)+len(p.children) == 0 }

func (t *setTree) loadRoot() {
	if record := t.decodePage(&t.root); record != nil {
		t.size, t.lastPageID = t.convertCount(getField[starlark.Value](t, record, "size"), 1), t.convertCount(getField[starlark.Value](t, record, "last_page"), 0)
		t.memberType = string(getField[starlark.String](t, record, "type"))
	}
	t.NextPageID = t.lastPageID + 1
}

func (t *setTree) loadChild(parent *setPage, index, depth int) *setPage {
	child := parent.children[index]
	if t.machine.chargeSteps(callSteps); depth > maxTreeDepth || !child.isLoaded && t.decodePage(child) == nil {
		t.failAsDamaged()
	}
	return child
}

// searchPage returns the number of the page's members below member. The standard library's sequence of comparisons,
// and with it the charge, could change between Go versions.
func (t *setTree) searchPage(page *setPage, member starlark.Value) (index int, found bool) {
	for end := len(page.members); member != nil && index < end; {
		middle := (index + end) / 2
		switch order := t.machine.compareValues(page.members[middle], member, 0); {
		case order == 0:
			return middle, true
		case order < 0:
			index = middle + 1
		default:
			end = middle
		}
	}
	return index, false
}

// pathStep is a page on the path to a member, with the index of the child or, in the leaf, of the member.
type pathStep struct {
	page  *setPage
	index int
}

// findPath returns the path to the leaf that has member or would take it. A nil member selects the first leaf.
func (t *setTree) findPath(member starlark.Value) (path []pathStep, found bool) {
	for page := &t.root; ; page = t.loadChild(page, path[len(path)-1].index, len(path)) {
		t.machine.chargeMemory(elementBytes)
		index, found := t.searchPage(page, member)
		if len(page.children) == 0 {
			return append(path, pathStep{page, index}), found
		}
		if found {
			index++
		}
		path = append(path, pathStep{page, index})
	}
}

func (t *setTree) containsMember(member starlark.Value) bool {
	_, found := t.findPath(member)
	return found
}

// listFollowingMembers returns the members that follow the cursor in the first leaf under page that has any.
func (t *setTree) listFollowingMembers(page *setPage, cursor *setCursor, depth int) []starlark.Value {
	index, found := t.searchPage(page, cursor.bound)
	if found && (cursor.hasStarted || len(page.children) > 0) {
		index++
	}
	if len(page.children) == 0 {
		return page.members[index:]
	}
	for ; index < len(page.children); index++ {
		if members := t.listFollowingMembers(t.loadChild(page, index, depth+1), cursor, depth+1); len(members) > 0 {
			return members
		}
	}
	return nil
}

// advanceCursor moves cursor to the next member, and reports whether there is one.
func (t *setTree) advanceCursor(cursor *setCursor) bool {
	t.machine.chargeSteps(callSteps)
	if changeCount := t.AddedCount + t.RemovedCount; len(cursor.rest) == 0 || cursor.changeCount != changeCount {
		if cursor.rest, cursor.changeCount = t.listFollowingMembers(&t.root, cursor, 0), changeCount; len(cursor.rest) == 0 {
			return false
		}
	}
	cursor.bound, cursor.hasStarted, cursor.rest = cursor.rest[0], true, cursor.rest[1:]
	return true
}

// markChanged also charges for moving the page's members.
func (t *setTree) markChanged(page *setPage) {
	if t.machine.chargeSteps(callSteps); !page.isChanged {
		page.isChanged, t.changedPages = true, append(t.changedPages, page)
	}
	if page.sharesMembers {
		page.members, page.sharesMembers = slices.Clone(page.members), false
	}
}

func (t *setTree) allocatePage(members []starlark.Value, children []*setPage) *setPage {
	t.lastPageID++
	t.machine.chargeList(len(members) + len(children))
	page := &setPage{id: t.lastPageID, members: slices.Clone(members), children: slices.Clone(children)}
	t.bindPage(page)
	t.markChanged(page)
	return page
}

// splitPage moves the upper half of page to a new one, and returns that with its separator.
func (t *setTree) splitPage(page *setPage) (separator starlark.Value, upper *setPage) {
	middle := len(page.members) / 2
	if separator = page.members[middle]; len(page.children) == 0 {
		upper = t.allocatePage(page.members[middle:], nil)
	} else {
		upper, page.children = t.allocatePage(page.members[middle+1:], page.children[middle+1:]), page.children[:middle+1]
	}
	page.members = page.members[:middle]
	return separator, upper
}

// addMember reports whether member is new.
func (t *setTree) addMember(member starlark.Value) bool {
	path, found := t.findPath(member)
	if found {
		return false
	}
	t.size, t.AddedCount = t.size+1, t.AddedCount+1
	t.markChanged(&t.root)
	var upper *setPage
	for _, step := range slices.Backward(path) {
		page := step.page
		t.markChanged(page)
		t.machine.chargeMemory(2 * elementBytes)
		if page.members = slices.Insert(page.members, step.index, member); upper != nil {
			page.children = slices.Insert(page.children, step.index+1, upper)
		}
		if len(page.members) <= maxPageMembers {
			return true
		}
		member, upper = t.splitPage(page)
	}
	t.root.members, t.root.children = []starlark.Value{member}, []*setPage{t.allocatePage(t.root.members, t.root.children), upper}
	return true
}

// removeMember reports whether the set had member.
func (t *setTree) removeMember(member starlark.Value) bool {
	path, found := t.findPath(member)
	if !found {
		return false
	}
	t.size, t.RemovedCount = max(t.size-1, 0), t.RemovedCount+1
	t.markChanged(&t.root)
	for _, step := range slices.Backward(path) {
		page, index := step.page, step.index
		if t.markChanged(page); len(page.children) > 0 {
			page.children, index = slices.Delete(page.children, index, index+1), max(index-1, 0)
		}
		if len(page.members) > 0 {
			page.members = slices.Delete(page.members, index, index+1)
		}
		if !page.isEmpty() {
			break
		}
	}
	return true
}

func (t *setTree) storeChangedPages() {
	m := t.machine
	if m.call.Lookahead != nil && m.call.Lookahead.IsSpeculative {
		return
	}
	for _, page := range t.changedPages {
		if page.isEmpty() {
			m.call.Records.DeleteRecord(page.recordIndex)
			continue
		}
		record := m.newDict()
		if page == &t.root {
			m.setEntry(record, starlark.String("size"), starlark.MakeInt(t.size))
			m.setEntry(record, starlark.String("type"), starlark.String(t.memberType))
			m.setEntry(record, starlark.String("last_page"), starlark.MakeInt(t.lastPageID))
		}
		if m.setEntry(record, starlark.String("members"), starlark.Tuple(page.members)); len(page.children) > 0 {
			m.chargeList(len(page.children))
			ids := make(starlark.Tuple, len(page.children))
			for index, child := range page.children {
				ids[index] = starlark.MakeInt(child.id)
			}
			m.setEntry(record, starlark.String("pages"), ids)
		}
		m.call.Records.PutRecord(page.recordIndex, checkValueSize(m.encodeJSON(record)))
	}
}
