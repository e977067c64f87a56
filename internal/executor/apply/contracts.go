package apply

import (
	"bytes"
	"maps"
	"slices"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/executor/plan"
	"pinegate.example/cordon/internal/storage/records"
)

// writeSearch is the result of searching the first transactions of a section for writes that concern one proposal.
// Later approvals of the proposal continue it, so that many approvals take linear time.
type writeSearch struct {
	transactionCount int
	lastPosition     uint64
}

// executeApproval runs an approval unless one of its write markers exceeded the load budget.
func (r *Run) executeApproval(s *sectionRun, t *plan.Transaction) (effect contract.Effect, isLoaded bool) {
	var earlier contract.EarlierWrites
	if t.FirstMarkerSlot != plan.NoSlot {
		for _, marker := range s.values[t.FirstMarkerSlot:][:r.Block.ShardCount] {
			if marker == nil {
				return contract.Effect{}, false
			}
			earlier.MarkerPosition = max(earlier.MarkerPosition, marker.Position)
		}
		earlier.FindInSection = func(isSelected func([]byte) bool) uint64 { return s.findLastWriter(t, isSelected) }
	}
	return t.Body.Approve(&r.environment, earlier), true
}

// findLastWriter implements contract.EarlierWrites.FindInSection. It uses the declared
// keys, because a shard does not know the results of the transactions outside its slice.
func (s *sectionRun) findLastWriter(approval *plan.Transaction, isSelected func(key []byte) bool) uint64 {
	search := s.searches[approval.FirstMarkerSlot]
	if search == nil {
		if s.searches == nil {
			s.searches = map[int32]*writeSearch{}
		}
		search = &writeSearch{}
		s.searches[approval.FirstMarkerSlot] = search
	}
	isSelectedWrite := func(key contract.Key) bool { return key.IsWritten && !key.IsMessage && isSelected(key.Name) }
	for ; &s.Transactions[search.transactionCount] != approval; search.transactionCount++ {
		if t := &s.Transactions[search.transactionCount]; t.IsAdmitted() && slices.ContainsFunc(t.Body.Keys, isSelectedWrite) {
			search.lastPosition = t.Position
		}
	}
	return search.lastPosition
}

// applyApproval stores the records of an approval or a departure, which every shard executes, and installs its registry.
func (r *Run) applyApproval(t *plan.Transaction, effect *contract.Effect) {
	r.environment.Registry = effect.Registry
	for _, record := range effect.SystemRecords {
		r.addWrite(records.NamespaceSystem, record.Key, t.Position, record.Data)
	}
}

// updateMarkers notes a write of one of this shard's keys in the write markers of the proposals that would protect it.
func (r *Run) updateMarkers(s *sectionRun, key []byte, position uint64) {
	r.markerKeys = r.environment.Registry.AppendMarkerKeys(r.markerKeys[:0], key)
	for _, markerKey := range r.markerKeys {
		if s.markerPositions == nil {
			s.markerPositions = map[contract.MarkerKey]uint64{}
		}
		s.markerPositions[markerKey] = position
	}
}

// storeMarkers writes one version of each marker that the section updated, in order of their keys.
func (r *Run) storeMarkers(s *sectionRun) {
	compareKeys := func(a, b contract.MarkerKey) int { return bytes.Compare(a[:], b[:]) }
	for _, key := range slices.SortedFunc(maps.Keys(s.markerPositions), compareKeys) {
		r.addWrite(records.NamespaceSystem, key[:], s.markerPositions[key], nil)
	}
}
