package contract

import (
	"bytes"
	"encoding/hex"
	"errors"
	"slices"

	"pinegate.example/cordon/internal/channel"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// A destination accepts a message only with every signer's attestation, and each attestation answers a query in the source's log.
// With Rules.RefundsAfterDeparture, such a query writes a marker. A departure copies the highest position of its signer's
// markers into the registry, and no later query of that signer is answered. The signer has therefore never attested a
// message that was sent after that position, which counts as its attestation of a rejection.

// DepartureFunction is the function of a call that records a signer's departure from the other end of a channel.
// Its argument is a MessageDelivery with only an address and an attestation. It declares a key on every shard, so all execute it.
const DepartureFunction = "@depart"

// listDepartureKeys returns the signer's attestation markers on all shards, and last the key of its release key's generation.
func (d *delivery) listDepartureKeys() (keys [][]byte) {
	if d.options.Removal != nil {
		return d.listRemovalKeys()
	}
	company := ledger.CompanyID(d.Attestation.GetCompany())
	return append(d.listMarkerKeys(company, len(d.Attestation.GetFirstReleaseKeys())), channel.BuildGenerationKey(company, d.Attestation.GetShard()))
}

func (d *delivery) listMarkerKeys(company ledger.CompanyID, shardCount int) (keys [][]byte) {
	for shard := range shardCount {
		for _, address := range [...]string{hex.EncodeToString(d.end.GetAddress()), ""} {
			keys = append(keys, channel.BuildAttestationMarkerKey(company, address, shard, shardCount))
		}
	}
	return keys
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
	if result.Values = append(result.Values, &wire.Value{}); d.options.Removal != nil {
		return e.executeRemoval(d, registry, references)
	}
	if len(d.Attestation.GetFirstReleaseKeys()) != registry.directory.ShardCount {
		return buildDeliveryRefusal(errors.New("the departure lacks a release key for each shard"))
	}
	if !e.areMessageRecords(references, d.listDepartureKeys()) {
		return buildDeliveryRefusal(errKeyMismatch)
	}
	company, markerReferences := registry.directory.FindCompany(ledger.CompanyID(e.Caller.Company)), references[:len(references)-1]
	releaseKey, _, refusal := e.resolveReleaseKey(d, company, references[len(references)-1])
	if refusal == nil {
		refusal = e.verifyAttestation(d.Attestation, releaseKey, d.end.ComputePeerDepartureLeaf())
	}
	if refusal != nil {
		return refusal
	}
	e.recordDeparture(registry, &wire.SignerDeparture{Address: bytes.Clone(d.end.GetAddress()), Signer: company.Name}, markerReferences)
	return nil
}

// recordDeparture returns registry with departure, unless it has one of that signer. markerReferences are those of the signer's markers.
func (e *execution) recordDeparture(registry *Registry, departure *wire.SignerDeparture, markerReferences []uint16) *Registry {
	if registry.hasDeparted(departure.Signer, departure.Address) {
		return registry
	}
	departure.LastAttestedPosition = e.Restarts.GetPosition() // A restart may have lost markers.
	for _, reference := range markerReferences {
		departure.LastAttestedPosition = max(departure.LastAttestedPosition, e.records[reference].GetPosition())
	}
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

// findNonattestingSigners returns the bits of the departed signers of end that have never attested its open message record.
func (env *Environment) findNonattestingSigners(end *channel.End, record *wire.MessageRecord) (signerBits uint64) {
	for _, departure := range env.Registry.manifest.Departures {
		mayLackMarker := departure.IsRemoval && slices.Contains(env.RemovedMembers, record.SendingCompany)
		if bytes.Equal(departure.Address, end.GetAddress()) && record.SentPosition > departure.LastAttestedPosition && !mayLackMarker {
			signerBits |= end.GetSignerBit(departure.Signer)
		}
	}
	return signerBits
}

// AsksForAttestations reports whether t is a get of message records.
func (t *Transaction) AsksForAttestations() bool { return t.UsesMessages && t.Query.GetGet() != nil }

// FindRefundDeparture takes a query that AsksForAttestations. It returns the caller's departure from the other end of a channel if
// the query has the departure key of this end, and then the key of one of its messages. The cluster attests the rejection of
// that message instead, provided that it was sent after the departure's last attested position.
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

// AdmitAttestations takes a query that AsksForAttestations on shard. It returns the keys of the markers that the caller
// must write at the query's position, or else its refusal.
func (t *Transaction) AdmitAttestations(env *Environment, shard int, isClosedByMinority bool) (markerKeys [][]byte, refusal *wire.Result) {
	registry, company := env.Registry, env.Registry.directory.FindCompany(ledger.CompanyID(env.Caller.Company))
	isMarked := map[string]bool{}
	for _, key := range t.Query.GetGet().GetKeys() {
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
		// One marker for all other addresses keeps a reader from storing records without a bound.
		if !registry.isChannelInstalled[address] {
			address = ""
		}
		if !isMarked[address] {
			isMarked[address] = true
			markerKeys = append(markerKeys, channel.BuildAttestationMarkerKey(company.ID, address, shard, registry.directory.ShardCount))
		}
	}
	return markerKeys, nil
}
