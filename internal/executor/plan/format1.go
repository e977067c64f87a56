package plan

import (
	"slices"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/submission"
)

// BuildFormat1OutcomeKey returns the key of an outcome record that a block of format 1 wrote.
func BuildFormat1OutcomeKey(client contract.ClientID, idempotencyKey []byte) []byte {
	return buildClientKey(format1OutcomeTag, client, idempotencyKey)
}

// ParseFormat1OutcomeKey returns the client in a system key, if that is a result of BuildFormat1OutcomeKey.
func ParseFormat1OutcomeKey(key []byte) (client contract.ClientID, isOutcome bool) {
	if len(key) < prefixBytes || key[0] != format1OutcomeTag {
		return client, false
	}
	return contract.ClientID(key[1:]), true
}

// BuildClientIndexKey returns the key of the record with the client IDs that a name had in format 1.
func BuildClientIndexKey(nameHash ledger.Hash) []byte {
	return append([]byte{clientIndexTag}, nameHash[:]...)
}

// BuildClientIndexMarkerKey returns the key of the record which shows that all those of BuildClientIndexKey are written.
func BuildClientIndexMarkerKey() []byte { return []byte{clientIndexTag} }

// SiblingLookup selects an outcome of format 1 under any client ID of a name but OwnID. A section declares it as
// a system key, which the loading shard resolves, so that the plan depends on no state.
type SiblingLookup struct {
	NameHash       ledger.Hash
	OwnID          contract.ClientID
	IdempotencyKey []byte
}

// NewSiblingLookup returns the lookup for the signer of opened.
func NewSiblingLookup(opened *submission.Opened, idempotencyKey []byte) SiblingLookup {
	return SiblingLookup{opened.GetNameHash(), opened.GetClientID(), idempotencyKey}
}

// EncodeKey returns the name of the system key that stands for l.
func (l SiblingLookup) EncodeKey() []byte {
	return slices.Concat([]byte{siblingLookupTag}, l.OwnID[:], l.NameHash[:], l.IdempotencyKey)
}

// ParseSiblingLookup reverses SiblingLookup.EncodeKey. The result aliases key.Name.
func ParseSiblingLookup(key Key) (lookup SiblingLookup, isLookup bool) {
	const fixedBytes = prefixBytes + len(lookup.NameHash)
	if key.Space != SpaceSystem || len(key.Name) < fixedBytes || key.Name[0] != siblingLookupTag {
		return lookup, false
	}
	return SiblingLookup{ledger.Hash(key.Name[prefixBytes:]), contract.ClientID(key.Name[1:]), key.Name[fixedBytes:]}, true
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
		if !s.rules.HasExpiringOutcomes {
			t.RepeatSlot = s.declareSystemKey(t.getHomeShard(), name)
			return
		}
		s.declareOnWrittenShards(t, name)
	}
	s.declareOnWrittenShards(t, NewSiblingLookup(t.Opened, t.Body.IdempotencyKey).EncodeKey())
}

// CountOwnFormat1Outcomes returns the number of leading Format1OutcomeSlots, which are under the signer's own client ID.
func (t *Transaction) CountOwnFormat1Outcomes() int {
	return len(t.Format1OutcomeSlots) / (len(t.Opened.ListFormat1ClientIDs()) + 1)
}

func (s *Section) declareOnWrittenShards(t *Transaction, name []byte) {
	for _, shard := range t.storedShards.ListShards() {
		t.Format1OutcomeSlots = append(t.Format1OutcomeSlots, s.declareSystemKey(shard, name))
	}
}
