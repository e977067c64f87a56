package client

import (
	"slices"
	"strings"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/wire"
)

// Status is how a transaction ended.
type Status string

// The statuses. A Receipt has one of the first two.
const (
	StatusApplied Status = "applied"
	StatusRefused Status = "refused"
	StatusNotSent Status = "not_sent"
	StatusUnknown Status = "unknown"
)

// Reason explains a refused or an unknown transaction.
type Reason string

// The reasons for a refusal.
const (
	ReasonConditionFailed      Reason = "condition_failed"
	ReasonOutOfBounds          Reason = "out_of_bounds"
	ReasonInsufficientBalance  Reason = "insufficient_balance"
	ReasonNotAnInteger         Reason = "not_an_integer"
	ReasonSourceAbsent         Reason = "source_absent"
	ReasonNotADependency       Reason = "not_a_dependency"
	ReasonIdempotencyKeyReused Reason = "idempotency_key_reused"
	ReasonResultTooLarge       Reason = "result_too_large"
	ReasonKeyProtected         Reason = "key_protected"
	// ReasonContractRefused is a call of refuse, and ReasonContractFailed an error or a limit in a contract.
	ReasonContractRefused Reason = "contract_refused"
	ReasonContractFailed  Reason = "contract_failed"
	// ReasonContractUpgraded means that the new version of a contract does not accept the call.
	ReasonContractUpgraded Reason = "contract_upgraded"
	// ReasonPositionNotReached refuses a RequireUnchangedSince with a future position.
	ReasonPositionNotReached Reason = "position_not_reached"
	// ReasonCollectionClosed refuses a write to a collection that the company has closed.
	ReasonCollectionClosed Reason = "collection_closed"
	// ReasonPositionLost refuses a RequireUnchangedSince with a position whose transactions a disaster has lost.
	ReasonPositionLost Reason = "position_lost"
	// ReasonHistoryPruned refuses a query before the collection's earliest position. For a retry, it means that
	// the transaction has executed once, and that its receipt is no longer retained.
	ReasonHistoryPruned Reason = "history_pruned"
	// ReasonPurgeNotApproved refuses a Purge by a company that the members have not allowed to purge.
	ReasonPurgeNotApproved Reason = "purge_not_approved"
	// ReasonContractInvalid refuses an approval.
	ReasonContractInvalid Reason = "contract_invalid"
)

// The reasons for an unknown outcome. All but ReasonNoReply are what executors
// or orderers last said about one copy of the transaction. ReasonResultTooLarge is also
// one, for a copy that exceeded a budget of its block. So is ReasonIdempotencyKeyReused, for
// a call that may have applied under a contract version that is no longer known. Only Status tells them apart.
const (
	ReasonNoReply           Reason = "no_reply"
	ReasonMalformed         Reason = "malformed"
	ReasonExpired           Reason = "expired"
	ReasonUnauthorized      Reason = "unauthorized"
	ReasonMisplaced         Reason = "misplaced"
	ReasonWrongCluster      Reason = "wrong_cluster"
	ReasonUnknownCollection Reason = "unknown_collection"
	ReasonOverloaded        Reason = "overloaded"
	ReasonMinimumNotReached Reason = "minimum_not_reached"
	ReasonNotReady          Reason = "not_ready"
	// ReasonCertificateRevoked is one orderer's claim. Once f+1 have made it, the reason is ReasonUnauthorized.
	ReasonCertificateRevoked Reason = "certificate_revoked"
	// ReasonBlockStepsExhausted means that a call needed more steps than its last submission had.
	ReasonBlockStepsExhausted Reason = "block_steps_exhausted"
	// ReasonKeysNotDiscovered means that the last attempt of a call lacked a key under one of its permitted prefixes.
	// In a receipt, no attempt could have listed its keys, and the message says why.
	ReasonKeysNotDiscovered Reason = "keys_not_discovered"
	// ReasonDependencyPending means a read of a new collection before all members have updated their nodes.
	ReasonDependencyPending Reason = "dependency_pending"
	// ReasonDependencyClosed means a read of a collection that is closed, or that a member of the reading one has left.
	ReasonDependencyClosed Reason = "dependency_closed"
	// ReasonUndeclaredRead means that a submission did not name a dependency that it read. This SDK names every one.
	ReasonUndeclaredRead Reason = "undeclared_read"
	// ReasonWrongKeyEpoch means that a copy was not encrypted to the current key. The client then uses that key.
	ReasonWrongKeyEpoch Reason = "wrong_key_epoch"
	// ReasonReservationExceeded means that a result repeatedly grew past the size that the client had reserved for it.
	ReasonReservationExceeded Reason = "reservation_exceeded"
	// ReasonKeyNotClaimed means that a copy needed a claim of its idempotency key. The client then obtains one.
	ReasonKeyNotClaimed Reason = "key_not_claimed"
	// ReasonKeyUsedBeforeUpgrade means that the idempotency key has an outcome from v0.1.0, which may be this
	// transaction's in another encoding. No retry changes that. GetOutcome returns the outcome.
	ReasonKeyUsedBeforeUpgrade Reason = "key_used_before_upgrade"
	// ReasonReplayed means that orderers repeatedly returned only the reply to a second copy of a read, which has no data.
	ReasonReplayed Reason = "replayed"
	// ReasonClientTooOld means that the collection has changed to a format that this SDK does not support.
	ReasonClientTooOld Reason = "client_too_old"
)

func convertReason(reason wire.Reason) Reason {
	if reason == wire.Reason_REASON_UNSPECIFIED {
		return ""
	}
	return Reason(strings.ToLower(strings.TrimPrefix(reason.String(), "REASON_")))
}

func convertRejectionReason(reason wire.RejectionReason) Reason {
	return Reason(strings.ToLower(strings.TrimPrefix(reason.String(), "REJECTION_REASON_")))
}

// Value is a record as an operation saw or left it.
type Value struct {
	Exists bool
	Data   []byte
	// Position is that of the last write in the record's collection; zero for the initial state.
	// That of an absent record is at least the earliest position that the collection's retention has kept.
	Position uint64
	// IsPurged is set by a query for a purge, and for each version before one. Exists is then false.
	IsPurged bool
}

func convertValues(encoded []*wire.Value) []Value {
	if len(encoded) == 0 {
		return nil
	}
	values := make([]Value, len(encoded))
	for index, value := range encoded {
		values[index] = Value{Exists: value.Exists, Data: value.Data, Position: value.Position}
	}
	return values
}

// ID identifies a transaction by its position in its collection, with the position
// at which it saw each dependency. It is as confidential as the collection.
// From format 3 it has only the dependencies that the profile may read. In format 2, one
// that is newer than the profile has its ID in hexadecimal as its name.
type ID struct {
	Collection string
	Position   uint64

	target *collectionState
	vector ledger.Vector
}

// GetDependencyPosition returns the position at which the transaction saw the
// named collection, and whether that is a dependency.
func (id ID) GetDependencyPosition(collection string) (position uint64, found bool) {
	for index, dependency := range id.vector.Dependencies {
		if id.target.getDirectory().FormatCollectionName(dependency) == collection {
			return id.vector.DependencyPositions[index], true
		}
	}
	return 0, false
}

// GetDependencyPositions returns the position of every dependency, by name.
func (id ID) GetDependencyPositions() map[string]uint64 {
	positions := make(map[string]uint64, len(id.vector.Dependencies))
	for index, dependency := range id.vector.Dependencies {
		positions[id.target.getDirectory().FormatCollectionName(dependency)] = id.vector.DependencyPositions[index]
	}
	return positions
}

// String returns the ID in the form maker+supplier:1042[all:98877].
func (id ID) String() string {
	if id.target == nil {
		return ""
	}
	return id.target.getDirectory().FormatTransactionID(id.target.Collection, id.Position, id.vector)
}

// MarshalText returns String.
func (id ID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// Receipt is the verified, final outcome of a transaction.
type Receipt struct {
	// Status is StatusApplied or StatusRefused.
	Status Status
	// Reason and OperationIndex say why and where the transaction was refused.
	Reason         Reason
	OperationIndex int
	// Message is the detail of a refusal that concerns a contract or a position. It can quote records.
	Message string
	ID      ID
	// Values holds what the operations returned, in order. It is empty unless applied.
	Values []Value
	// Events holds what the calls emitted, in order. It is empty unless applied.
	Events []Event
	// MissCount is how many attempts of this submission lacked a discovered key. A discovery function lowers it with spare keys.
	MissCount int
	// FilesPurgedAt is the last position at which this submission has purged the chunks of a file, or zero.
	FilesPurgedAt uint64

	// reply is nil, and idempotencyKey may be set, if the receipt stems from an outcome query.
	reply          *submission.Receipt
	idempotencyKey string
}

// HasProof is false only for the retry of a transaction that read a dependency which has been closed since.
// The client then gets the verified outcome from a query, whose reply proves nothing to a third party.
func (r *Receipt) HasProof() bool { return r.reply != nil }

// GetIdempotencyKey returns the transaction's key, chosen or generated. r must be a receipt that a Client returned.
func (r *Receipt) GetIdempotencyKey() string {
	if r.reply == nil {
		return r.idempotencyKey
	}
	return string(r.reply.GetIdempotencyKey())
}

func buildReceipt(target *collectionState, reply *submission.Receipt) *Receipt {
	return &Receipt{
		Status:         convertVerdict(reply.Result.Verdict),
		Reason:         convertReason(reply.Result.Reason),
		OperationIndex: int(reply.Result.OperationIndex),
		ID:             ID{Collection: target.Name, Position: reply.Position, target: target, vector: reply.Vector},
		Values:         convertValues(reply.Result.Values),
		Events:         convertEvents(reply.Result.Events),
		Message:        reply.Result.Message,
		reply:          reply,
	}
}

func convertVerdict(verdict wire.Verdict) Status {
	switch verdict {
	case wire.Verdict_VERDICT_APPLIED:
		return StatusApplied
	case wire.Verdict_VERDICT_REFUSED:
		return StatusRefused
	default:
		return StatusUnknown
	}
}

// Disclosure selects what a proof shows besides the collection, the replying
// cluster, the block height, the log position and padded size of the reply, and the
// cluster's counts of releases and of replies in that block.
type Disclosure struct {
	// Request is the client's public key, the idempotency key and the operations.
	Request bool
	// Result is the status, the reason, the message, the values and the events.
	Result   bool
	Position bool
	// Dependencies names the entries of the ID to show.
	Dependencies []string
}

// BuildProof returns a serialized proof of the chosen parts, for Client.VerifyProof.
// It returns nil unless r.HasProof.
func (r *Receipt) BuildProof(disclosure Disclosure) []byte {
	if !r.HasProof() {
		return nil
	}
	return r.reply.BuildProof(r.convertDisclosure(disclosure))
}

func (r *Receipt) convertDisclosure(disclosure Disclosure) submission.Disclosure {
	var dependencies []ledger.CollectionID
	for _, dependency := range r.ID.vector.Dependencies {
		if slices.Contains(disclosure.Dependencies, r.ID.target.getDirectory().FormatCollectionName(dependency)) {
			dependencies = append(dependencies, dependency)
		}
	}
	return submission.Disclosure{
		Request: disclosure.Request, Result: disclosure.Result, Position: disclosure.Position, Dependencies: dependencies,
	}
}
