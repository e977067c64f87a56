package client

import (
	"bytes"
	"fmt"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/wire"
)

// Evidence is what a verified proof shows. A part that it does not disclose is zero.
type Evidence struct {
	// Company's executors signed the reply.
	Company string
	// Collection is a name, or the ID in hexadecimal if the profile does not know it.
	Collection string
	// ClientKey is the Ed25519 public key of the client whose copy executed. It is nil in the proof of a retry
	// if that copy executed before format 3. See also Client.IsProofOf.
	ClientKey []byte
	// Status is StatusUnknown for a reply that says that one copy was not executed.
	Status              Status
	Reason              Reason
	Message             string
	Values              []Value
	Events              []Event
	Position            uint64
	DependencyPositions map[string]uint64
	// KeyGeneration is that of the release key that signed. The replacement of an executor retires its cluster's key.
	KeyGeneration uint32
	// IsKeyRetired is set if the client knows a later key. A proof is then only as reliable as the erasure of
	// the retired shares, unless the verifier already had it before the replacement.
	IsKeyRetired bool

	transaction []byte
}

// VerifyProof checks the result of Receipt.BuildProof, without contacting a node.
// The profile must hold the keys of the company that signed it.
func (c *Client) VerifyProof(proof []byte) (*Evidence, error) {
	directory := c.engine.getCatalog().directory
	disclosed, err := submission.VerifyProof(directory, proof)
	if err != nil {
		return nil, fmt.Errorf("verify proof: %w", err)
	}
	evidence := &Evidence{
		Company:             directory.FindCompany(disclosed.Cluster.Company).Name,
		Collection:          directory.FormatCollectionName(disclosed.Collection),
		ClientKey:           disclosed.ClientKey,
		Position:            disclosed.Position,
		DependencyPositions: make(map[string]uint64),
		transaction:         disclosed.Transaction,
		KeyGeneration:       disclosed.KeyGeneration,
	}
	if signer := disclosed.Cluster; signer.Company == c.engine.company.ID {
		evidence.IsKeyRetired = disclosed.KeyGeneration < c.engine.clusters[signer.Shard].verifier.Load().key.Generation
	}
	if result := disclosed.Result; result != nil {
		evidence.Status, evidence.Reason, evidence.Values = convertVerdict(result.Verdict), convertReason(result.Reason), convertValues(result.Values)
		evidence.Message, evidence.Events = result.Message, convertEvents(result.Events)
	}
	for id, position := range disclosed.Dependencies {
		evidence.DependencyPositions[directory.FormatCollectionName(id)] = position
	}
	return evidence, nil
}

// IsProofOf reports whether evidence discloses exactly transaction, idempotency key included.
// A call matches under any version of its contract, and in any spelling of its JSON arguments.
// The proof of a refusal has no request unless the contracts had confirmed the keys of all calls.
func (c *Client) IsProofOf(evidence *Evidence, transaction Transaction) bool {
	target := c.engine.getCatalog().collections[transaction.Collection]
	if target == nil || evidence.Collection != target.Name {
		return false
	}
	var disclosed wire.Transaction
	body, err := buildBody(target, transaction)
	if err != nil || disclosed.UnmarshalVT(evidence.transaction) != nil {
		return false
	}
	unbindCalls(&disclosed)
	contract.CanonicalizeCalls(body)
	contract.CanonicalizeCalls(&disclosed)
	return bytes.Equal(wire.Encode(body), wire.Encode(&disclosed))
}
