package apply

import (
	"bytes"
	"maps"
	"slices"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/executor/plan"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"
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

// admitAttestations returns the result of a get of message records, without its page, and writes its attestation markers.
func (r *Run) admitAttestations(s *sectionRun, t *plan.Transaction) (*wire.Result, error) {
	if !r.Block.Header.IsClosedByMinority() {
		if t.RefundDeparture = t.Body.FindRefundDeparture(&r.environment); t.RefundDeparture != nil {
			return &wire.Result{Verdict: wire.Verdict_VERDICT_APPLIED}, nil
		}
	}
	markerKeys, refusal := t.Body.AdmitAttestations(&r.environment, r.Block.Shard, r.Block.Header.IsClosedByMinority())
	if refusal != nil {
		return refusal, nil
	}
	for _, name := range markerKeys {
		if r.environment.NeedsEarlierMarkers() {
			earlier, err := r.loader.loadSystemRecord(name, r.Block.Header.FirstPosition-1)
			if err != nil {
				return nil, err
			}
			if t.MarkerPosition == nil || earlier.Position < *t.MarkerPosition {
				t.MarkerPosition = &earlier.Position
			}
		}
		key, marker := plan.Key{Name: name, Space: plan.SpaceSystem, Shard: uint8(r.Block.Shard)}, &wire.Value{Exists: true, Position: t.Position}
		// With one shard, a departure that reads the marker can be in the same section.
		if slot := s.FindSlot(key); slot != plan.NoSlot {
			s.values[slot] = marker
		}
		r.writeValue(&key, marker)
	}
	return &wire.Result{Verdict: wire.Verdict_VERDICT_APPLIED}, nil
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
