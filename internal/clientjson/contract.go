package clientjson

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"pinegate.example/cordon/client"
)

// ErrAmbiguousSource is wrapped by the error for a contract that has several proposed sources and no installed one.
var ErrAmbiguousSource = errors.New("choose one by its digest, which the list of contracts shows")

// Approval is an approval that applied.
type Approval struct {
	ID         client.ID       `json:"id"`
	WaitingFor []string        `json:"waiting_for"`
	Contract   client.Contract `json:"contract"`
	// Hint is the result of ExplainProposals.
	Hint string `json:"hint,omitempty"`
}

// DescribeApproval returns the JSON form of an approval in collection.
func DescribeApproval(ctx context.Context, ledger *client.Client, collection string, approval *client.Approval) Approval {
	hint := ExplainProposals(ctx, ledger, collection, &approval.Contract)
	return Approval{approval.Receipt.ID, append([]string{}, approval.WaitingFor...), approval.Contract, hint}
}

// ContractWithSource is a contract's state and one of its sources.
type ContractWithSource struct {
	*client.Contract
	SourceDigest string `json:"source_digest"`
	Source       string `json:"source"`
}

// LoadContract selects the source with digest, or else the installed one, or else the only proposed one.
func LoadContract(ctx context.Context, ledger *client.Client, collection, name, digest string) (*ContractWithSource, error) {
	contract, err := ledger.GetContract(ctx, collection, name)
	if digest != "" && errors.Is(err, client.ErrUnknownContract) {
		// The withdrawal of a contract's only proposal removes the name, but not the source.
		contract, err = &client.Contract{Name: name}, nil
	}
	if err != nil {
		return nil, err
	}
	if digest == "" && contract.Version == 0 {
		if len(contract.Proposals) != 1 {
			return nil, fmt.Errorf("%s has %d proposed sources; %w", name, len(contract.Proposals), ErrAmbiguousSource)
		}
		digest = contract.Proposals[0].Digest
	}
	source := contract.Source
	if digest = cmp.Or(digest, contract.Digest); digest != contract.Digest {
		if source, err = ledger.GetContractSource(ctx, collection, digest); err != nil {
			return nil, err
		}
	}
	return &ContractWithSource{contract, digest, string(source)}, nil
}
