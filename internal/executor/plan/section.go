package plan

import (
	"bytes"
	"crypto/sha256"
	"hash/maphash"
	"math/bits"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/ledger"
)

// maxPreallocatedKeys bounds the initial capacity of Section.Keys, since many transactions may declare the same keys.
const maxPreallocatedKeys = 1 << 18

// Section is a list of transactions and the distinct keys that they declare.
type Section struct {
	Transactions []Transaction
	// Keys is in the order of first declaration.
	Keys []Key
	// EncodedBytes is the size of the transactions that declare them, with their staged values.
	EncodedBytes int
	IsCross      bool
	// IsReplanned is true if the section differs from its first plan, because it excludes revoked clients.
	IsReplanned bool

	submissions []Submission
	rules       *ledger.Rules
	// slotTable is a hash table with linear probing, at most half full. An entry is 1 plus a slot, or 0.
	slotTable []int32
}

func (b *Block) planSection(submissions []Submission, isCross bool, isRevoked RevokedFunc) Section {
	s := Section{
		IsCross:     isCross,
		IsReplanned: isRevoked != nil,
		submissions: submissions,
		rules:       b.Header.GetRules(),
	}
	if len(submissions) == 0 {
		return s
	}
	sectionIndex := b.Shard
	if isCross {
		sectionIndex = b.ShardCount
	}
	s.Transactions = admitTransactions(b.Header, submissions, b.Header.GetSectionStart(sectionIndex), isRevoked)
	meteredCount := 0
	if s.rules.DeclaresSteps {
		s.assignDeclaredSteps(b.Header, sectionIndex)
	} else {
		meteredCount = s.assignSteps(b.Header.Height)
	}
	if isCross {
		s.admitStagedParts(b.ShardCount)
	}
	s.declareKeys(b, meteredCount)
	if isCross {
		s.declareStagedKeys()
		s.assignWriteAllowances(b.Header.Height, int(b.Header.Sections[sectionIndex].TransactionCount))
	}
	return s
}

func (s *Section) isPlanned(t *Transaction) bool {
	if !s.rules.PlansOnlyAdmitted {
		return isPlannedInFormat1(t, s.IsCross)
	}
	return t.IsAdmitted()
}

// declareKeys gives a slot to every key of the section's admitted transactions.
func (s *Section) declareKeys(b *Block, meteredCount int) {
	keyCount, systemKeyCount := 0, 2*meteredCount
	for index := range s.Transactions {
		if t := &s.Transactions[index]; s.isPlanned(t) {
			t.storedShards, t.checkedShards = 1<<t.getHomeShard(), 1<<t.getHomeShard()
			if s.IsCross && s.rules.HasOutcomeCopies && !t.Body.IsReadOnly() {
				stored, checked := t.Body.ComputeOutcomeShards(b.ShardCount)
				requested := t.Opened.GetCheckedShards(t.Index, s.rules)
				t.storedShards, t.checkedShards = ShardSet(stored|requested), ShardSet(checked|requested)
			}
			outcomeCount := bits.OnesCount64(uint64(t.storedShards))
			keyCount, systemKeyCount = keyCount+len(t.Body.Keys), systemKeyCount+outcomeCount+len(t.StagedParts)
			s.EncodedBytes += len(t.Body.Encoded)
			if b.HasFormat1Outcomes {
				systemKeyCount += outcomeCount * (len(t.Opened.ListFormat1ClientIDs()) + 1)
			}
			if t.Body.Approval != nil {
				systemKeyCount += b.ShardCount
			}
		}
	}
	s.Keys = make([]Key, 0, min(keyCount+systemKeyCount, maxPreallocatedKeys))
	s.slotTable = make([]int32, 2<<bits.Len(uint(keyCount+systemKeyCount)))
	slots := make([]int32, 0, keyCount)
	for index := range s.Transactions {
		if t := &s.Transactions[index]; s.isPlanned(t) {
			s.declareSystemKeys(b, t, meteredCount)
			if !t.Body.HasUnboundCall() {
				slots = s.declareRecordKeys(b, t, slots)
			}
		}
	}
}

func (s *Section) declareSystemKeys(b *Block, t *Transaction, meteredCount int) {
	if !s.rules.HasExpiringOutcomes || b.HasFormat1Outcomes {
		s.declareFormat1Outcomes(t)
	}
	if s.rules.HasExpiringOutcomes && t.Body.Revocation == nil {
		t.RepeatSlot = s.declareKey(Key{
			Name: t.repeatKey.getName(), Space: SpaceExpiring, Shard: uint8(t.getHomeShard()), Need: NeedData,
		})
		s.declareOutcomeCopies(t)
	}
	if s.IsCross && !s.rules.DeclaresSteps && declaresDebt(t, meteredCount) {
		t.DebtSlot = s.declareSystemKey(locateCrossDebt(t.Opened, b.ShardCount))
		if s.rules.HasChargeMarkers {
			t.ChargeMarkerSlot = s.declareKey(t.BuildChargeMarkerKey(int(s.Keys[t.DebtSlot].Shard)))
		}
	}
	if approval := t.Body.Approval; approval != nil && s.rules.HasOrderedApprovals {
		digest := sha256.Sum256(approval.Source)
		name := contract.BuildMarkerKey(approval.Contract, digest[:])
		// Nothing else declares these keys, so their slots are consecutive.
		t.FirstMarkerSlot = s.declareSystemKey(0, name[:])
		for shard := 1; shard < b.ShardCount; shard++ {
			s.declareSystemKey(shard, name[:])
		}
	}
}

func (s *Section) declareOutcomeCopies(t *Transaction) {
	for _, shard := range (t.storedShards &^ (1 << t.getHomeShard())).ListShards() {
		slot := s.declareKey(Key{Name: t.repeatKey.getName(), Space: SpaceExpiring, Shard: uint8(shard), Need: NeedData})
		t.OutcomeCopySlots = append(t.OutcomeCopySlots, slot)
		if t.checkedShards.HasShard(shard) {
			t.CheckedCopySlots = append(t.CheckedCopySlots, slot)
		}
	}
}

// declareRecordKeys sets t.Slots to the elements that it appends to slots.
func (s *Section) declareRecordKeys(b *Block, t *Transaction, slots []int32) []int32 {
	keys := t.Body.Keys
	for index := range keys {
		if _, isValid := FindSpace(b.Header, keys[index].Collection); !isValid {
			t.HasInvalidRead = true
			return slots
		}
	}
	shard := t.getHomeShard()
	for index := range keys {
		key := &keys[index]
		if s.IsCross {
			shard = key.ShardHash.GetShard(b.ShardCount)
		}
		space, _ := FindSpace(b.Header, key.Collection)
		if key.IsMessage {
			space = SpaceSystem
		}
		slot := s.declareKey(Key{Name: key.Name, Space: space, Shard: uint8(shard), Need: ComputeNeed(key, s.rules)})
		slots = append(slots, slot)
	}
	t.Slots = slots[len(slots)-len(keys):]
	return slots
}

// slotSeed keeps clients from choosing keys that collide. No slot depends on it.
var slotSeed = maphash.MakeSeed()

// findTableEntry returns the entry of slotTable that holds key, or the empty one that it would take.
func (s *Section) findTableEntry(key Key) *int32 {
	mask := uint64(len(s.slotTable) - 1)
	for index := maphash.Bytes(slotSeed, key.Name) + uint64(key.Space); ; index++ {
		entry := &s.slotTable[index&mask]
		if *entry == 0 {
			return entry
		}
		other := &s.Keys[*entry-1]
		if other.Space == key.Space && other.Shard == key.Shard && bytes.Equal(other.Name, key.Name) {
			return entry
		}
	}
}

// FindSlot returns NoSlot unless a transaction of s, which must have one, declares key.
func (s *Section) FindSlot(key Key) int32 { return *s.findTableEntry(key) - 1 }

func (s *Section) declareKey(key Key) int32 {
	entry := s.findTableEntry(key)
	if *entry == 0 {
		s.Keys = append(s.Keys, key)
		*entry = int32(len(s.Keys))
	} else {
		declared := &s.Keys[*entry-1]
		declared.Need, declared.IsShared = max(declared.Need, key.Need), true
	}
	return *entry - 1
}

func (s *Section) declareSystemKey(shard int, name []byte) int32 {
	return s.declareKey(Key{Name: name, Space: SpaceSystem, Shard: uint8(shard), Need: NeedData})
}
