package plan

import "pinegate.example/cordon/internal/contract"

// BuildFormat1OutcomeKey returns the key of an outcome record that a block of format 1 wrote.
func BuildFormat1OutcomeKey(client contract.ClientID, idempotencyKey []byte) []byte {
	return buildClientKey(format1OutcomeTag, client, idempotencyKey)
}

// isPlannedInFormat1 reports whether t declares its keys. In a cross section, a rejected transaction does too.
func isPlannedInFormat1(t *Transaction, isCross bool) bool {
	return t.IsAdmitted() || isCross && t.Body != nil
}

// declareFormat1Outcomes declares the outcome records under the client's keys. A block of format 1 has one of them,
// and writes it. A later block of the same collection only reads them, on every written shard, since any may have been home.
func (s *Section) declareFormat1Outcomes(t *Transaction) {
	if t.Body.IsReadOnly() {
		return
	}
	for _, id := range t.Opened.ListFormat1ClientIDs() {
		name := BuildFormat1OutcomeKey(id, t.Body.IdempotencyKey)
		if s.isFormat1 {
			t.RepeatSlot = s.declareSystemKey(t.getHomeShard(), name)
			continue
		}
		for _, shard := range t.storedShards.ListShards() {
			t.Format1OutcomeSlots = append(t.Format1OutcomeSlots, s.declareSystemKey(shard, name))
		}
	}
}
