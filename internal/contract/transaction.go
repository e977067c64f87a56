package contract

import (
	"slices"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// Limits of a transaction, in addition to those of package ledger.
const (
	// MaxKeyReferences bounds the keys that the operations name, repeats
	// included, and therefore also the number of operations.
	MaxKeyReferences = 4 * ledger.MaxKeysPerTransaction
	// MaxTotalKeyBytes bounds the distinct keys together, so that the largest change fits in a page of the feed.
	MaxTotalKeyBytes = 512 << 10
	// MaxWrittenBytes bounds the values that one transaction leaves in its records.
	MaxWrittenBytes = 2 << 20
	// MaxLoadedBytes bounds the values of the keys with NeedsData.
	MaxLoadedBytes = 16 << 20
	// maxFieldCount bounds the fields of a Transaction message.
	maxFieldCount = MaxKeyReferences + 1
)

// Key is a record that a transaction declares.
type Key struct {
	// Collection is zero for the transaction's own collection.
	Collection ledger.CollectionID
	Name       []byte
	ShardHash  ledger.ShardHash
	// IsWritten is set if the transaction may write the record.
	IsWritten bool
	// IsOverwritten is set if the first operation on the record replaces it, so
	// that Execute does not use its earlier value.
	IsOverwritten bool
	// NeedsData is set if an operation uses more of the record than its existence and its position.
	NeedsData bool
	// IsMessage is set for the system record of a message between collections.
	IsMessage bool
	// IsPurged is set if the transaction erases the record's earlier versions.
	IsPurged bool
}

// Transaction is a well-formed transaction. Its byte slices alias Encoded.
type Transaction struct {
	Encoded        []byte
	IdempotencyKey []byte
	Digest         ledger.Hash
	// UnboundDigest is set for a transaction with calls, since format 2. It covers neither their versions nor their keys.
	UnboundDigest []byte
	// Canonical is equal for transactions that differ only in the JSON spelling of their calls' arguments. It is set since format 2.
	Canonical Digests
	// Keys are distinct, in order of first use. There may be none.
	Keys []Key
	// UsesMessages is set if one of Keys is a message record, or if Query reads those.
	UsesMessages bool
	// QueriesContracts is set if Query reads the manifest or sources.
	QueriesContracts bool
	// DependencyCredential is the unverified wire.DependencyInspection.Credential of such a query.
	DependencyCredential []byte
	// NeedsDiscovery is set by a client whose calls permit prefixes. Parse does not set it.
	NeedsDiscovery bool
	// EstimatedSteps is set by a client that has run the calls to discover their keys.
	EstimatedSteps int
	// HasPurge is set if one of Keys is purged.
	HasPurge bool
	// At most one of these is set. The transaction then has no operations, and is not for Execute.
	Approval     *wire.Approval
	Inspection   *wire.Inspection
	Revocation   *Revocation
	Query        *wire.Query
	FenceShard   *uint32
	Claim        *wire.KeyClaim
	StagedValues *StagedValues

	// Staging is set if the values of some puts are staged. Execute then writes empty ones.
	Staging *Staging

	operations []*wire.Operation
	// references holds the index in Keys of each key that the operations name, in order.
	references []uint16
	hasCall    bool
	// hasUnboundCall is never set in format 1.
	hasUnboundCall bool
	// discovery is nil unless the transaction lists discovered keys. Canonical and UnboundDigest do not cover them.
	discovery *discovery
	// keyIndexes is set only while a transaction with many keys is parsed.
	keyIndexes keyTable

	// inline backs the slices of a transaction with one operation on at most two keys.
	inline struct {
		keys       [2]Key
		operations [1]*wire.Operation
		references [2]uint16
	}
}

// ComputeDigest returns the digest of an encoded transaction, well-formed or not.
func ComputeDigest(encoded []byte) ledger.Hash { return ledger.ComputeHash("transaction", encoded) }

func (t *Transaction) findFirstWrite() int {
	return slices.IndexFunc(t.getStaticKeys(), func(key Key) bool { return key.IsWritten })
}

// IsReadOnly reports whether the transaction has no write, approval, fence, claim or unbound call, and so has no outcome record.
func (t *Transaction) IsReadOnly() bool {
	return t.Approval == nil && t.FenceShard == nil && t.Claim == nil && t.StagedValues == nil && !t.hasUnboundCall && t.findFirstWrite() < 0
}

// ConcernsAllShards reports whether every shard executes the transaction.
func (t *Transaction) ConcernsAllShards() bool { return t.Approval != nil || t.Revocation != nil }

// HasCall reports whether an operation calls a contract.
func (t *Transaction) HasCall() bool { return t.hasCall }

// FindFirstCall returns the first call of a contract, or nil.
func (t *Transaction) FindFirstCall() *wire.Call {
	for _, operation := range t.operations {
		if call := operation.GetCall(); call != nil {
			return call
		}
	}
	return nil
}

// HasUnboundCall reports whether a call names no version.
func (t *Transaction) HasUnboundCall() bool { return t.hasUnboundCall }

// IsMetered reports whether the transaction consumes steps.
func (t *Transaction) IsMetered() bool { return t.hasCall || t.Approval != nil || t.Inspection != nil }

// Locate returns the shard that replies to the transaction, which is that of
// its first static written key or else of its first key, and whether any of its keys,
// those of dependencies included, lies on another shard. Without keys it is the
// shard of the idempotency key. A transaction with an unbound call spans all shards.
func (t *Transaction) Locate(shardCount int) (homeShard int, isCrossShard bool) {
	if t.Query != nil {
		return int(t.Query.Shard), false
	}
	if t.FenceShard != nil {
		return int(*t.FenceShard % uint32(shardCount)), false
	}
	if t.StagedValues != nil {
		return int(t.StagedValues.Shard % uint32(shardCount)), false
	}
	if t.Claim.GetIsCopy() {
		return t.GetClaimedShard(shardCount), false
	}
	spansAllShards := (t.ConcernsAllShards() || t.hasUnboundCall) && shardCount > 1 || t.Staging != nil
	if len(t.Keys) == 0 {
		return ledger.ComputeShard(t.IdempotencyKey, shardCount), spansAllShards
	}
	homeIndex := max(t.findFirstWrite(), 0)
	homeShard = t.Keys[homeIndex].ShardHash.GetShard(shardCount)
	for index := range t.Keys {
		if t.Keys[index].ShardHash.GetShard(shardCount) != homeShard {
			return homeShard, true
		}
	}
	return homeShard, spansAllShards
}

// ComputeOutcomeShards returns, with one bit per shard, where a transaction that is not read-only stores its outcome
// record in format 2, and where it checks for an earlier one. It stores one on every shard that it may write, so any order
// of its operations finds it. Of those it checks the ones whose values it waits for anyway, and its home shard.
// With an unbound call both are all shards, since another encoding may write any of them.
func (t *Transaction) ComputeOutcomeShards(shardCount int) (stored, checked uint64) {
	if t.hasUnboundCall {
		return 1<<shardCount - 1, 1<<shardCount - 1
	}
	homeShard, _ := t.Locate(shardCount)
	checked = 1 << homeShard
	keys := t.getStaticKeys()
	for index := range keys {
		if key := &keys[index]; key.IsOverwritten {
			stored |= 1 << key.ShardHash.GetShard(shardCount)
		} else if key.IsWritten {
			checked |= 1 << key.ShardHash.GetShard(shardCount)
		}
	}
	return stored | checked, checked
}
