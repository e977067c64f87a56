package contract

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// A third party reads a proof's request as operations, and cannot check how its client encoded them. A proof therefore shows
// the request only if the client cannot have obtained the result through its encoding. See journal/bugs/unverified-peer/forged-refusal.md.

// MayDependOnDeclaredKeys reports whether result refuses t before the contracts have confirmed the keys of all of its calls.
// False keys can move t to a shard that does not know its outcome, and cause the refusal there.
func (t *Transaction) MayDependOnDeclaredKeys(result *wire.Result) bool {
	if !t.hasCall || result.GetVerdict() != wire.Verdict_VERDICT_REFUSED {
		return false
	}
	if t.hasUnboundCall {
		return result.Reason != wire.Reason_REASON_CONTRACT_UPGRADED // That refusal has checked every shard.
	}
	// The operations before the refused one have run.
	confirmedCount := int(result.OperationIndex)
	if result.Reason == wire.Reason_REASON_CONTRACT_REFUSED {
		confirmedCount++
	}
	isCall := func(operation *wire.Operation) bool { return operation.GetCall() != nil }
	return slices.ContainsFunc(t.operations[min(confirmedCount, len(t.operations)):], isCall)
}

// IsNormalEncoding reports whether encoded is how a client encodes the Transaction message that it decodes to.
// Executors take any other bytes for another transaction.
func IsNormalEncoding(encoded []byte) bool {
	var body, complete wire.Transaction
	if (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(encoded, &body) != nil || proto.Unmarshal(encoded, &complete) != nil {
		return false
	}
	// The key of a purge is an unknown field of Delete.
	for index, operation := range complete.Operations {
		if purge := DecodePurge(operation.GetDelete()); purge != nil {
			body.Operations[index] = NewPurge(purge.Key)
		}
	}
	return bytes.Equal(wire.Encode(&body), encoded)
}

// IsDigestOf reports whether digest is that of an encoded transaction, or of its staged form.
func IsDigestOf(digest, encoded []byte) bool {
	if actual := ComputeDigest(encoded); bytes.Equal(actual[:], digest) {
		return true
	}
	t, err := Parse(encoded)
	return err == nil && t.HasStagedDigest(digest, 1, ledger.MaxShardCount)
}
