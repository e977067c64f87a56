package apply

import (
	"math"

	"pinegate.example/cordon/internal/channel"
	"pinegate.example/cordon/internal/executor/plan"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"
)

// admitAttestations returns the result of a get of message records, without its page, and writes its attestation markers.
func (r *Run) admitAttestations(s *sectionRun, t *plan.Transaction) (*wire.Result, error) {
	applied, keys := &wire.Result{Verdict: wire.Verdict_VERDICT_APPLIED}, t.Body.Query.GetGet().GetKeys()
	if !r.Block.Header.IsClosedByMinority() {
		if departure := t.Body.FindRefundDeparture(&r.environment); departure != nil {
			return applied, r.setRefundPosition(t, departure, keys[1])
		}
	}
	outboxIndexes, refusal := t.Body.AdmitAttestations(&r.environment, r.Block.Header.IsClosedByMinority())
	if refusal != nil {
		return refusal, nil
	}
	if len(outboxIndexes) > 0 && r.environment.NeedsEarlierMarkers() {
		t.MarkerPositions = make([]uint64, len(keys))
	}
	isWritten := map[string]bool{}
	for _, index := range outboxIndexes {
		name := r.buildMarkerKey(keys[index])
		earlier, err := r.loadParentMetadata(name)
		if err != nil {
			return nil, err
		}
		message, err := r.loadParentMetadata(keys[index])
		if err != nil {
			return nil, err
		}
		if t.MarkerPositions != nil {
			t.MarkerPositions[index] = earlier.Position
		}
		// The page shows the parent's state or an earlier one, so a message that it attests is either open there or settled.
		if !message.Exists || earlier.Position > message.Position || isWritten[string(name)] {
			continue
		}
		isWritten[string(name)] = true
		key, marker := plan.Key{Name: name, Space: plan.SpaceSystem, Shard: uint8(r.Block.Shard)}, &wire.Value{Exists: true, Position: t.Position}
		// With one shard, a refund that reads the marker can be in the same section.
		if slot := s.FindSlot(key); slot != plan.NoSlot {
			s.values[slot] = marker
		}
		r.writeValue(&key, marker)
	}
	return applied, nil
}

// setRefundPosition takes a query for the refund of the message under outboxKey, after the departure of the query's company.
func (r *Run) setRefundPosition(t *plan.Transaction, departure *wire.SignerDeparture, outboxKey []byte) error {
	if departure.Position >= r.Block.Header.FirstPosition {
		t.RefundPosition = new(uint64(math.MaxUint64)) // The parent lacks the markers that precede the departure in this block.
		return nil
	}
	marker, err := r.loadParentMetadata(r.buildMarkerKey(outboxKey))
	t.RefundPosition = new(max(marker.Position, departure.RestartPosition))
	return err
}

// buildMarkerKey returns the key of the attestation marker of the executing transaction's company.
func (r *Run) buildMarkerKey(outboxKey []byte) []byte {
	return channel.BuildAttestationMarkerKey(ledger.CompanyID(r.environment.Caller.Company), outboxKey, r.Block.ShardCount)
}

// loadParentMetadata returns the existence and the position of a system record before the block. Its cost does not depend on the record's size.
func (r *Run) loadParentMetadata(key []byte) (records.Value, error) {
	if write, found := r.loader.findUnstoredWrite(records.NamespaceSystem, key); found {
		return write, nil
	}
	values, err := r.loader.Store.GetMetadata(uint64(r.loader.Collection), records.NamespaceSystem, [][]byte{key}, r.Block.Header.FirstPosition-1)
	if err != nil {
		return records.Value{}, err
	}
	return values[0], nil
}
