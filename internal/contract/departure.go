package contract

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"

	"pinegate.example/cordon/internal/channel"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// A destination accepts a message only with every signer's attestation, and each attestation answers a query in the source's log.
// With Rules.RefundsAfterDeparture, such a query writes a marker for each open message that it names, and no query of a signer is
// answered after its departure. A departed signer has therefore never attested a message without its marker, which
// counts as its attestation of a rejection.

// maxAttestedKeyCount bounds the sent messages in one query, whose markers no budget covers. It is the batch size of every SDK.
const maxAttestedKeyCount = 32

// DepartureFunction is the function of a call that records a signer's departure from the other end of a channel.
// Its argument is a MessageDelivery with only an address and an attestation. It declares a key on every shard, so all execute it.
const DepartureFunction = "@depart"

// listDepartureKeys returns a key on each shard, and last the key of the generation of the attestation's release key, if there is one.
func (d *delivery) listDepartureKeys() (keys [][]byte) {
	shardCount := len(d.Attestation.GetFirstReleaseKeys())
	if d.options.IsRemoval {
		shardCount = int(d.options.ShardCount)
	}
	for shard := range shardCount {
		keys = append(keys, channel.BuildShardKey(shard, shardCount))
	}
	if d.options.IsRemoval {
		return keys
	}
	return append(keys, channel.BuildGenerationKey(ledger.CompanyID(d.Attestation.GetCompany()), d.Attestation.GetShard()))
}

// listRefundKeys returns the marker of d's message for each of its marking companies, and last the key of its refund, or no key at all.
func (d *delivery) listRefundKeys() (keys [][]byte) {
	if len(d.options.MarkingCompanies) == 0 {
		return nil
	}
	for _, company := range d.options.MarkingCompanies {
		keys = append(keys, channel.BuildAttestationMarkerKey(ledger.CompanyID(company), d.recordKey, int(d.options.ShardCount)))
	}
	return append(keys, channel.BuildRefundKey(d.messageID))
}

// ListMarkingCompanies returns DeliveryOptions.MarkingCompanies for a rejection of the message with nonce from the end with address.
// It is empty if no departure may count. Only clients call it.
func ListMarkingCompanies(manifest *wire.ContractManifest, address, nonce []byte) (companies []uint32) {
	for _, departure := range manifest.Departures {
		if !bytes.Equal(departure.Address, address) {
			continue
		}
		// A restored copy sends a follow-up again at a later position, so executors miss that the restart has lost its marker.
		if departure.RestartPosition > 0 && channel.IsFollowUpNonce(nonce) {
			return nil
		}
		companies = append(companies, departure.MarkingCompanies...)
	}
	slices.Sort(companies)
	return slices.Compact(companies)
}

// executeDeparture is runOperation for a call of DepartureFunction.
func (e *execution) executeDeparture(call *wire.Call, result *wire.Result) *wire.Result {
	registry := e.Registry
	if e.nextRegistry != nil {
		registry = e.nextRegistry
	}
	if refusal := e.chargeSteps(ApprovalSteps + (len(registry.encodedManifest)+len(call.Arguments))/deliveryBytesPerStep); refusal != nil {
		return refusal
	}
	d, err := parseDelivery(call, registry.installed[call.Contract].program)
	if err != nil {
		return buildDeliveryRefusal(err)
	}
	references := e.consumeKeys(len(call.Keys))
	if result.Values = append(result.Values, &wire.Value{}); d.options.IsRemoval {
		return e.executeRemoval(d, registry, references)
	}
	if len(d.Attestation.GetFirstReleaseKeys()) != registry.directory.ShardCount {
		return buildDeliveryRefusal(errors.New("the departure lacks a release key for each shard"))
	}
	if !e.areMessageRecords(references, d.listDepartureKeys()) {
		return buildDeliveryRefusal(errKeyMismatch)
	}
	company := registry.directory.FindCompany(ledger.CompanyID(e.Caller.Company))
	releaseKey, _, refusal := e.resolveReleaseKey(d, company, references[len(references)-1])
	if refusal == nil {
		refusal = e.verifyAttestation(d.Attestation, releaseKey, d.end.ComputePeerDepartureLeaf())
	}
	if refusal != nil {
		return refusal
	}
	e.recordDeparture(registry, &wire.SignerDeparture{Address: bytes.Clone(d.end.GetAddress()), Signer: company.Name, MarkingCompanies: []uint32{uint32(company.ID)}})
	return nil
}

// recordDeparture returns registry with departure, unless it has one of that signer.
func (e *execution) recordDeparture(registry *Registry, departure *wire.SignerDeparture) *Registry {
	if registry.hasDeparted(departure.Signer, departure.Address) {
		return registry
	}
	departure.Position, departure.RestartPosition = e.Position, e.Restarts.GetPosition()
	e.nextRegistry = new(*registry)
	e.nextRegistry.manifest = &wire.ContractManifest{
		Contracts: registry.manifest.Contracts, ApprovalBases: registry.manifest.ApprovalBases,
		Departures: append(slices.Clip(registry.manifest.Departures), departure),
	}
	e.nextRegistry.encodedManifest = wire.Encode(e.nextRegistry.manifest)
	return e.nextRegistry
}

func (r *Registry) hasDeparted(signer string, address []byte) bool {
	return slices.ContainsFunc(r.manifest.Departures, func(d *wire.SignerDeparture) bool { return d.Signer == signer && bytes.Equal(d.Address, address) })
}

// findNonattestingSigners returns the bits of the departed signers that have never attested the open message record of d.
// A departure counts only if d has declared all of its markers.
func (e *execution) findNonattestingSigners(d *delivery, record *wire.MessageRecord) (signerBits uint64) {
	mayHaveAttested := func(company uint32) bool {
		index := slices.Index(d.options.MarkingCompanies, company)
		return index < 0 || e.records[d.refundReferences[index]].GetPosition() >= record.SentPosition
	}
	for _, departure := range e.Registry.manifest.Departures {
		mayLackMarker := record.SentPosition <= departure.RestartPosition || departure.IsRemoval && slices.Contains(e.RemovedMembers, record.SendingCompany)
		if bytes.Equal(departure.Address, d.end.GetAddress()) && !mayLackMarker && !slices.ContainsFunc(departure.MarkingCompanies, mayHaveAttested) {
			signerBits |= d.end.GetSignerBit(departure.Signer)
		}
	}
	return signerBits
}

// AsksForAttestations reports whether t is a get of message records.
func (t *Transaction) AsksForAttestations() bool { return t.UsesMessages && t.Query.GetGet() != nil }

// FindRefundDeparture takes a query that AsksForAttestations. It returns the caller's departure from the other end of a channel if
// the query has the departure key of this end, and then the key of one of its messages. The cluster attests the rejection of
// that message instead, provided that the caller has never attested it.
func (t *Transaction) FindRefundDeparture(env *Environment) *wire.SignerDeparture {
	keys, signer := t.Query.GetGet().GetKeys(), env.Registry.directory.FindCompany(ledger.CompanyID(env.Caller.Company)).Name
	if len(keys) != 2 || len(env.Registry.manifest.Departures) == 0 {
		return nil
	}
	address, found := channel.ParseDepartureKey(keys[0])
	if !found || !bytes.HasPrefix(keys[1], channel.FormatOutboxKey(string(address), "")) {
		return nil
	}
	for _, departure := range env.Registry.manifest.Departures {
		if departure.Signer == signer && hex.EncodeToString(departure.Address) == string(address) {
			return departure
		}
	}
	return nil
}

// AdmitAttestations takes a query that AsksForAttestations. It returns the indexes of the keys whose open
// messages the caller must mark at the query's position, or else its refusal.
func (t *Transaction) AdmitAttestations(env *Environment, isClosedByMinority bool) (outboxIndexes []int, refusal *wire.Result) {
	registry, company := env.Registry, env.Registry.directory.FindCompany(ledger.CompanyID(env.Caller.Company))
	for index, key := range t.Query.GetGet().GetKeys() {
		if address, isDeparture := channel.ParseDepartureKey(key); isClosedByMinority && env.Rules.AttestsOnlyCommonState {
			if !isDeparture || !registry.isChannelInstalled[string(address)] {
				return nil, buildRefusal(wire.Reason_REASON_COLLECTION_CLOSED, "")
			}
		}
		if !env.Rules.RefundsAfterDeparture || !bytes.HasPrefix(key, []byte(channel.OutboxPrefix)) {
			continue
		}
		address, _ := channel.ParseOutboxKey(string(key))
		if decoded, _ := hex.DecodeString(address); registry.hasDeparted(company.Name, decoded) {
			return nil, buildRefusal(wire.Reason_REASON_COLLECTION_CLOSED, "")
		}
		if outboxIndexes = append(outboxIndexes, index); len(outboxIndexes) > maxAttestedKeyCount {
			return nil, buildRefusal(wire.Reason_REASON_RESULT_TOO_LARGE, fmt.Sprintf("the query names more than %d sent messages", maxAttestedKeyCount))
		}
	}
	return outboxIndexes, nil
}
