package contract

import (
	"fmt"
	"math"
	"testing"

	"pinegate.example/cordon/internal/channel"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

// queryAttestation runs company's get of key, stores its markers, and reports whether it is admitted.
func (c *channelEnd) queryAttestation(company uint32, key []byte, isClosedByMinority bool) bool {
	get := &wire.Query{Kind: &wire.Query_Get{Get: &wire.GetQuery{Keys: [][]byte{key}}}}
	transaction := require.Value(Parse(wire.Encode(&wire.Transaction{IdempotencyKey: []byte("k"), Query: get, Inspection: &wire.Inspection{}})))
	c.env.Position, c.env.Caller.Company = c.env.Position+1, company
	outboxIndexes, refusal := transaction.AdmitAttestations(&c.env, isClosedByMinority)
	if len(outboxIndexes) > 0 {
		markerKey := channel.BuildAttestationMarkerKey(ledger.CompanyID(company), key, 1)
		c.records[fmt.Sprint(true, string(markerKey))] = &wire.Value{Exists: true, Position: c.env.Position}
	}
	return refusal == nil
}

// submitDeparture submits company's attestation of its departure from end.
func (c *channelEnd) submitDeparture(company uint32, end *channelEnd) string {
	departure := &wire.MessageDelivery{Address: c.GetAddress(), Attestation: c.attestLeaf(company, channel.ComputeDepartureLeaf(end.BuildDepartureKey()))}
	return c.submit(company, c.buildCall(DepartureFunction, wire.Encode(departure)))
}

func (c *channelEnd) requestRefund(message *wire.MessageRecord) {
	c.t.Helper()
	c.requestRefundWith(message, ListMarkingCompanies(c.env.Registry.manifest, c.GetAddress(), message.Nonce)...)
}

func (c *channelEnd) requestRefundWith(message *wire.MessageRecord, markingCompanies ...uint32) {
	c.t.Helper()
	refund := &wire.MessageDelivery{Address: c.GetAddress(), Nonce: message.Nonce, Data: message.Data, Name: "name", Verdict: rejected}
	argument := wire.AppendEncoded(wire.Encode(refund), &wire.DeliveryOptions{MarkingCompanies: markingCompanies, ShardCount: 1})
	requirePrefix(c.t, c.submit(1, c.buildCall(DeliveryFunction, argument)), "applied")
}

func TestRefundNeedsDepartureOrRejectionOfEverySigner(t *testing.T) {
	source, destination := newChannelEnds(t)
	message := source.sendAmount(5)
	source.requestRefund(message)
	requirePrefix(t, source.submitDeparture(2, source), "REASON_CONTRACT_FAILED the attestation's signature")
	source.queryAttestation(1, source.BuildOutboxKey("name"), false)
	requirePrefix(t, source.submitDeparture(2, destination), "applied")
	source.requestRefund(message)
	source.requireBalance("-5")
	requirePrefix(t, source.submit(1, source.buildCall("pay", []any{"other", 1})), `REASON_CONTRACT_FAILED channel "c" is closed, since its signer second has left`)

	// An approval keeps the departure.
	source.install("bank", bankSource+source.FormatDeclaration()+"# next\n")
	if !source.queryAttestation(1, source.BuildOutboxKey("name"), false) || source.queryAttestation(2, source.BuildOutboxKey("name"), false) {
		t.Error("expected an attestation for the remaining signer alone")
	}
	destination.env.RemovedMembers = []uint32{2}
	destination.deliver(message, undecided, 1)
	destination.requireVerdict(message, rejected)
	source.deliver(message, rejected, 1)
	source.requireBalance("0")
}

func TestMessageThatMayBeAttestedIsNotRefunded(t *testing.T) {
	for name, prepare := range map[string]func(*channelEnd) *wire.MessageRecord{
		"a query": func(source *channelEnd) *wire.MessageRecord {
			defer source.queryAttestation(2, source.BuildOutboxKey("name"), false)
			return source.sendAmount(5)
		},
		"a query while the line was deleted": func(source *channelEnd) *wire.MessageRecord {
			message := source.sendAmount(5)
			source.install("bank", bankSource)
			source.queryAttestation(2, source.BuildOutboxKey("name"), false)
			source.install("bank", bankSource+source.FormatDeclaration())
			return message
		},
		"format 3": func(source *channelEnd) *wire.MessageRecord {
			source.env.Rules = ledger.Format3.GetRules()
			defer func() { source.env.Rules = ledger.Format4.GetRules() }()
			return source.sendAmount(5)
		},
		"a restart": func(source *channelEnd) *wire.MessageRecord {
			message := source.sendAmount(5)
			source.restartWithMembers(2)
			source.install("bank", bankSource+source.FormatDeclaration()+"# next\n")
			return message
		},
	} {
		t.Run(name, func(t *testing.T) {
			source, destination := newChannelEnds(t)
			message := prepare(source)
			requirePrefix(t, source.submitDeparture(1, destination), "applied")
			requirePrefix(t, source.submitDeparture(2, destination), "applied")
			source.requestRefund(message)
			// A client cannot hide a marker by declaring only others.
			for _, companies := range [][]uint32{nil, {1}, {1, 1}, {3}} {
				source.requestRefundWith(message, companies...)
			}
			source.requireBalance("-5")
		})
	}
}

// A gateway declares the keys of any call that a user sends.
func TestDeliveryWithInvalidShardCountDeclaresNoMarker(t *testing.T) {
	source, _ := newChannelEnds(t)
	for _, shardCount := range []uint32{0, math.MaxUint32} {
		options := &wire.DeliveryOptions{IsRemoval: true, MarkingCompanies: []uint32{1}, ShardCount: shardCount}
		argument := wire.AppendEncoded(wire.Encode(&wire.MessageDelivery{Address: source.GetAddress(), Data: []byte("5"), Verdict: rejected}), options)
		for function, expectedCount := range map[string]int{DeliveryFunction: 2 + deliveryKeyCount, DepartureFunction: 1} {
			if call := source.buildCall(function, argument); len(call.Keys) != expectedCount {
				t.Errorf("%s with %d shards declares %d keys, expected %d", function, shardCount, len(call.Keys), expectedCount)
			}
		}
	}
}

func TestMinorityCopyAttestsOnlyDepartureFromItsOwnEnd(t *testing.T) {
	source, destination := newChannelEnds(t)
	for key, expected := range map[string]bool{
		string(destination.BuildDepartureKey()): true, string(source.BuildDepartureKey()): false, string(destination.BuildOutboxKey("name")): false,
	} {
		if isAdmitted := destination.queryAttestation(1, []byte(key), true); isAdmitted != expected {
			t.Errorf("the query of %s is admitted: %t", key, isAdmitted)
		}
	}
}

func TestRemovalCountsAsRejectionOnlyOfTheRemovedSigner(t *testing.T) {
	source, _ := newChannelEnds(t)
	message := source.sendAmount(5)
	submitRemoval := func(shardCount uint32) string {
		options := &wire.DeliveryOptions{IsRemoval: true, ShardCount: shardCount}
		return source.submit(1, source.buildCall(DepartureFunction, wire.AppendEncoded(wire.Encode(&wire.MessageDelivery{Address: source.GetAddress()}), options)))
	}
	const refused = "REASON_CONTRACT_FAILED the channel has no removed signer, or"
	requirePrefix(t, submitRemoval(1), refused)
	source.env.RemovedMembers = []uint32{2}
	requirePrefix(t, submitRemoval(3), refused)
	requirePrefix(t, submitRemoval(1), "applied")
	source.requestRefund(message)
	source.requireBalance("-5")
	source.deliver(message, rejected, 1)
	source.requireBalance("0")
}

// repeatFollowUpAfterRestart returns a restored closed copy that has sent a follow-up again, and has then recorded its owner's departure.
// The restart has lost the marker with which the owner had delivered that follow-up.
func repeatFollowUpAfterRestart(t *testing.T) (*channelEnd, *wire.MessageRecord) {
	source, destination := newFormat4ChannelEnds(t)
	message, restored := source.sendAmount(5), source.closeCopies()[0]
	restored.restartWithMembers(2)
	followUp := restored.returnAmount(1, message, "5")
	restored.install("bank", bankSource+restored.FormatDeclaration())
	requirePrefix(t, restored.submitDeparture(1, destination), "applied")
	return restored, followUp
}

func TestClientRefundsNoFollowUpOfRestoredCopy(t *testing.T) {
	restored, followUp := repeatFollowUpAfterRestart(t)
	restored.requestRefund(followUp)
	restored.requireBalance("-5")
}

func TestKnownBugModifiedClientRefundsFollowUpOfRestoredCopyInFormat4(t *testing.T) {
	restored, followUp := repeatFollowUpAfterRestart(t)
	restored.requestRefundWith(followUp, 1)
	var violation error
	if balance := string(restored.records["falsebalance"].GetData()); balance != "-5" {
		violation = fmt.Errorf("the balance is %s after the request", balance)
	}
	require.ExpectFailure(t, violation, "is 0")
}
