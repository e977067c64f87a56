package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"
	"time"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/contract/script"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// ErrUnknownContract is wrapped by an error about a contract or a source that the collection does not have.
var ErrUnknownContract = errors.New("unknown contract")

// Call runs an entry point of a contract that is installed in the transaction's
// collection, with arguments encoded as JSON. It returns one value: the result, as JSON.
//
// The client computes the keys with the contract's own code, which it caches, and
// follows upgrades by itself. An error of that code makes the transaction not sent.
// So does a decimal argument that a 64-bit float would round, or text that is not valid Unicode.
func Call(contract, function string, arguments any) Operation {
	var encoded bytes.Buffer
	encoder := json.NewEncoder(&encoded)
	encoder.SetEscapeHTML(false) // An escape has six bytes, which count against the limit of arguments.
	err := encoder.Encode(arguments)
	if err == nil {
		err = cmp.Or(checkUnicode(arguments, encoded.Bytes()), script.CheckDecimals(encoded.Bytes()))
	}
	return Operation{kind: kindCall, key: contract, function: function, value: bytes.TrimSpace(encoded.Bytes()), err: err}
}

// Event is what a contract emitted.
type Event struct {
	Contract string          `json:"contract"`
	Name     string          `json:"name"`
	Data     json.RawMessage `json:"data"`
}

func convertEvents(encoded []*wire.Event) (events []Event) {
	for _, event := range encoded {
		events = append(events, Event{Contract: event.Contract, Name: event.Name, Data: event.Data})
	}
	return events
}

// Contract is a contract of one collection. ApproveContract uses only Name, Source and ReviewedPosition.
type Contract struct {
	// Name has 1 to 64 lower-case letters, digits, hyphens and underscores.
	Name string `json:"name"`
	// Source, Functions and the prefixes are of the installed version. ListContracts leaves them empty.
	Source            []byte   `json:"-"`
	Functions         []string `json:"functions,omitempty"`
	ProtectedPrefixes []string `json:"protected_prefixes,omitempty"`
	PurgeablePrefixes []string `json:"purgeable_prefixes,omitempty"`
	// Version counts installations. It is zero until every member has approved one source.
	Version uint64 `json:"version"`
	// IsRetired is set if the installed version is a retirement, whose source is empty.
	IsRetired bool `json:"retired,omitempty"`
	// Digest is the SHA-256 of the installed source, in hexadecimal.
	Digest string `json:"digest,omitempty"`
	// The version runs at every position after Position, whose block time is InstalledAt.
	Position    uint64    `json:"position,omitempty"`
	InstalledAt time.Time `json:"installed_at,omitzero"`
	// ReviewedPosition is the position as of which the approver has reviewed the records that Source would
	// newly protect. Nil selects the latest position at the start of ApproveContract.
	ReviewedPosition *uint64 `json:"-"`
	// Proposals are the sources that only some members have approved.
	Proposals []Proposal `json:"proposals,omitempty"`
}

// ReadContractSource returns the file with name, followed by the libraries that it loads from files. That is the Source to approve.
func ReadContractSource(files fs.FS, name string) ([]byte, error) {
	source, err := fs.ReadFile(files, name)
	if err != nil {
		return nil, err
	}
	return script.Bundle(name, source, func(library string) ([]byte, error) { return fs.ReadFile(files, path.Join(path.Dir(name), library)) })
}

// Proposal is a source that is not installed yet. GetContractSource returns it.
type Proposal struct {
	Digest string `json:"digest"`
	// ApprovedBy and WaitingFor divide the names of the collection's members.
	ApprovedBy []string `json:"approved_by"`
	WaitingFor []string `json:"waiting_for"`
}

var emptySourceDigest = sha256.Sum256(nil)

func isRetirement(version *wire.ContractVersion) bool {
	return bytes.Equal(version.SourceDigest, emptySourceDigest[:])
}

func (c *collectionState) buildRetiredError(name string, version *wire.ContractVersion) error {
	return fmt.Errorf("contract %q is retired since %s:%d", name, c.Name, version.Position)
}

func (c *collectionState) convertContract(entry *wire.ContractEntry, removedMembers []uint32, addedMembers []*wire.NamedMember) Contract {
	converted := Contract{Name: entry.Name}
	if version := contract.GetInstalledVersion(entry); version != nil {
		converted.Version, converted.Digest = version.Number, hex.EncodeToString(version.SourceDigest)
		converted.Position, converted.InstalledAt = version.Position, time.Unix(0, version.TimestampNs).UTC()
		converted.IsRetired = isRetirement(version)
	}
	digests := make(map[ledger.CompanyID]string)
	for _, approval := range entry.Approvals {
		digest := hex.EncodeToString(approval.SourceDigest)
		if !approval.Tentative {
			digests[ledger.CompanyID(approval.Company)] = digest
		}
		if !slices.ContainsFunc(converted.Proposals, func(p Proposal) bool { return p.Digest == digest }) {
			converted.Proposals = append(converted.Proposals, Proposal{Digest: digest})
		}
	}
	for index := range converted.Proposals {
		proposal := &converted.Proposals[index]
		for _, member := range contract.ListMembers(c.getDirectory(), c.Collection, removedMembers, addedMembers) {
			if name := member.Name; digests[ledger.CompanyID(member.Company)] == proposal.Digest {
				proposal.ApprovedBy = append(proposal.ApprovedBy, name)
			} else {
				proposal.WaitingFor = append(proposal.WaitingFor, name)
			}
		}
	}
	return converted
}

// Approval is the outcome of an approval that applied.
type Approval struct {
	Receipt *Receipt
	// Contract is the state after the approval, without the fields that ListContracts omits.
	Contract Contract
	// WaitingFor names the members that have yet to approve the source. It is empty if that is installed.
	WaitingFor []string
}

// RefusedError is a refused transaction of an approval, a load or a file.
type RefusedError struct{ Receipt *Receipt }

func (e *RefusedError) Error() string {
	return strings.TrimSuffix(fmt.Sprintf("refused %s: %s: %s", e.Receipt.ID, e.Receipt.Reason, e.Receipt.Message), ": ")
}

// ApproveContract approves c.Source as the contract c.Name on behalf of the client's company,
// in place of its earlier approval. The approval that completes the members' installs it.
// The credential must administer contracts. An approval also covers the records that the source
// newly protects: a write to one of them after c.ReviewedPosition makes it refused, or later outdated.
// It is also refused if, after the start of this call, another source is installed or a later call of the company
// approves one. An approval with an unknown outcome therefore never undoes a later one that has applied.
// The error is a *NotSentError, an *UnknownError or a *RefusedError. An empty source is not sent; see RetireContract.
func (c *Client) ApproveContract(ctx context.Context, collection string, approved Contract) (*Approval, error) {
	if len(bytes.Trim(approved.Source, "\ufeff \t\r\n")) == 0 {
		return nil, &NotSentError{Cause: fmt.Errorf("%w: the source is empty; to retire the contract, use RetireContract, "+
			`"cordon contract retire" or DELETE on the contract's gateway path`, ErrInvalid)}
	}
	return c.approveSource(ctx, collection, approved)
}

// RetireContract is ApproveContract for the contract's retirement, which is a version with an empty source. Once every
// member has approved that, the contract has no functions and protects no prefix. Its records stay.
// If no version is installed, RetireContract withdraws the company's approval.
func (c *Client) RetireContract(ctx context.Context, collection, name string) (*Approval, error) {
	return c.approveSource(ctx, collection, Contract{Name: name})
}

func (c *Client) approveSource(ctx context.Context, collection string, approved Contract) (*Approval, error) {
	target, err := c.findTarget(ctx, collection)
	if err != nil {
		return nil, &NotSentError{Cause: err}
	}
	program, err := compileProposal(approved, func() bool { return c.isInstalled(ctx, target, approved) })
	if err == nil {
		err = cmp.Or(c.checkChannels(target, approved.Name, program), c.checkLiteralReads(ctx, target, approved))
	}
	if err != nil {
		return nil, &NotSentError{Cause: fmt.Errorf("%w: %w", ErrInvalid, err)}
	}
	approved.Source = bytes.Clone(approved.Source) // Resolve may use it after this call has returned.
	needsReview := len(program.ProtectedPrefixes) > 0 && (len(target.Committee) > 1 || approved.ReviewedPosition != nil)
	receipt, err := reviewedApproval{client: c, target: target, approved: approved, needsReview: needsReview, needsFormat5: needsFormat5(approved)}.submitApproval(ctx)
	if err != nil {
		return nil, err
	}
	if receipt.Status != StatusApplied {
		return nil, &RefusedError{receipt}
	}
	entry, err := decodeContractEntry(receipt)
	if err != nil {
		return nil, err
	}
	approval := &Approval{Receipt: receipt, Contract: target.convertContract(entry, entry.RemovedMembers, entry.AddedMembers)}
	for _, proposal := range approval.Contract.Proposals {
		if slices.Contains(proposal.ApprovedBy, c.GetCompany()) {
			approval.WaitingFor = proposal.WaitingFor
		}
	}
	return approval, nil
}

// checkLiteralReads rejects a new source that reads a collection which can never be a dependency of target.
// A collection that the profile does not know may be one, or may be created later.
func (c *Client) checkLiteralReads(ctx context.Context, target *collectionState, approved Contract) error {
	for _, read := range script.ListLiteralReads(approved.Name+".star", approved.Source) {
		if _, err := target.resolveSource(read.Collection); err != nil && c.engine.getCatalog().collections[read.Collection] != nil && !c.isInstalled(ctx, target, approved) {
			return fmt.Errorf("%s: %w", read.Position, err)
		}
	}
	return nil
}

func (c *Client) isInstalled(ctx context.Context, target *collectionState, approved Contract) bool {
	installed, err := c.GetContract(ctx, target.Name, approved.Name)
	return err == nil && bytes.Equal(installed.Source, approved.Source)
}

// ListContracts returns the contracts that are installed or proposed in collection, sorted by name.
func (c *Client) ListContracts(ctx context.Context, collection string) ([]Contract, error) {
	target, err := c.findTarget(ctx, collection)
	if err != nil {
		return nil, err
	}
	snapshot, err := c.loadContracts(ctx, target, time.Now())
	if err != nil {
		return nil, err
	}
	contracts := make([]Contract, len(snapshot.manifest.Contracts))
	for index, entry := range snapshot.manifest.Contracts {
		contracts[index] = target.convertContract(entry, snapshot.manifest.RemovedMembers, snapshot.manifest.AddedMembers)
	}
	return contracts, nil
}

// GetContract returns the named contract with its installed source, if it has one.
func (c *Client) GetContract(ctx context.Context, collection, name string) (*Contract, error) {
	target, err := c.findTarget(ctx, collection)
	if err != nil {
		return nil, err
	}
	snapshot, err := c.loadContracts(ctx, target, time.Now())
	if err != nil {
		return nil, err
	}
	entries := snapshot.manifest.Contracts
	index := slices.IndexFunc(entries, func(other *wire.ContractEntry) bool { return other.Name == name })
	if index < 0 {
		return nil, fmt.Errorf("%w %q in collection %q", ErrUnknownContract, name, collection)
	}
	found := new(target.convertContract(entries[index], snapshot.manifest.RemovedMembers, snapshot.manifest.AddedMembers))
	if found.Version == 0 {
		return found, nil
	}
	if found.Source, err = c.GetContractSource(ctx, collection, found.Digest); err != nil {
		return nil, err
	}
	program, err := compileInstalled(name, contract.GetInstalledVersion(entries[index]), found.Source)
	if err != nil {
		return nil, err
	}
	found.Functions, found.ProtectedPrefixes, found.PurgeablePrefixes = program.Functions, program.ProtectedPrefixes, program.PurgeablePrefixes
	return found, nil
}

// GetContractSource returns the source with a hexadecimal digest, if any member ever approved it in collection.
func (c *Client) GetContractSource(ctx context.Context, collection, digest string) ([]byte, error) {
	target, err := c.findTarget(ctx, collection)
	if err != nil {
		return nil, err
	}
	decoded, err := hex.DecodeString(digest)
	if err != nil || len(decoded) != len(ledger.Hash{}) {
		return nil, fmt.Errorf("%w: digest %q is not 64 hexadecimal digits", ErrInvalid, digest)
	}
	return c.inspectContracts(ctx, target, decoded)
}
