package contract

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"

	"pinegate.example/cordon/internal/channel"
	"pinegate.example/cordon/internal/contract/script"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// A delivery is a call that adds one signer's word of a message, or of its verdict, to the message's record. The delivery that
// completes the signers runs the contract's handler, and every later one changes nothing. Its last keys are message records.

const (
	// DeliveryFunction is the function of a delivery. No entry point can have that name.
	DeliveryFunction = "@deliver"
	// messageCollection marks a message record in Call.collections. It is even, so no collection has this ID. Such a key is
	// always written, which makes its transaction malformed in the earlier formats.
	messageCollection = 2
	// signatureSteps is the charge for verifying a threshold signature, which a transaction's deliveries can share.
	signatureSteps = 30_000
	// certificateSteps is the charge for verifying the certificate of a release key.
	certificateSteps = 1500
	// deliverySteps is the fixed charge of a delivery. Decoding and hashing add a step for deliveryBytesPerStep bytes.
	deliverySteps        = 256
	deliveryBytesPerStep = 8
	// deliveryKeyCount is the length of the result of listRecordKeys, without the keys of a nonce and of a refund.
	deliveryKeyCount = 2
	// maxDeliveryFieldCount bounds the memory of decoding a delivery.
	maxDeliveryFieldCount = 16 + ledger.MaxShardCount
)

const (
	undecided = wire.MessageVerdict_MESSAGE_VERDICT_UNSPECIFIED
	accepted  = wire.MessageVerdict_MESSAGE_VERDICT_ACCEPTED
	rejected  = wire.MessageVerdict_MESSAGE_VERDICT_REJECTED
)

// omittedReason replaces the text of a rejection that may quote a record.
const omittedReason = "only the client that completed the delivery got the handler's text"

// delivery is a decoded, unverified MessageDelivery for one contract.
type delivery struct {
	wire.MessageDelivery
	end       *channel.End
	messageID []byte
	recordKey []byte
	options   wire.DeliveryOptions
	// refundReferences are those of the result of listRefundKeys. Only an execution sets them.
	refundReferences []uint16
	// input has the handler and its argument.
	input script.Call
	// computedReason is the text of the handler's rejection in this delivery, if the message's record omits it.
	computedReason string
}

func parseDelivery(call *wire.Call, program *script.Program) (*delivery, error) {
	encoded, err := base64.StdEncoding.AppendDecode(nil, bytes.Trim(call.Arguments, `"`))
	d := &delivery{}
	if err != nil || wire.ExceedsFieldLimit(&d.MessageDelivery, encoded, maxDeliveryFieldCount) || d.UnmarshalVTUnsafe(encoded) != nil ||
		len(d.Data) > channel.MaxDataBytes || d.Verdict < undecided || d.Verdict > rejected {
		return nil, errors.New("the delivery is malformed")
	}
	if d.options.UnmarshalVTUnsafe(encoded) != nil || !hasValidKeyOptions(&d.options) {
		d.options.Reset()
	}
	index := slices.IndexFunc(program.Channels, func(end *channel.End) bool { return bytes.Equal(end.GetAddress(), d.Address) })
	if index < 0 {
		return nil, fmt.Errorf("contract %s does not declare the channel of the delivery", call.Contract)
	}
	if d.end = program.Channels[index]; d.Verdict == undecided {
		d.messageID = d.end.ComputeReceivedID(d.Nonce, d.Data)
		d.recordKey = channel.BuildInboxKey(d.messageID)
		d.input = script.Call{Handler: script.HandlerOfMessage, Arguments: script.BuildMessageArguments(d.end.Name, d.messageID, d.Data)}
	} else {
		d.messageID, d.recordKey = d.end.ComputeSentID(d.Nonce, d.Data), d.end.BuildOutboxKey(d.Name)
		d.input.Handler, d.input.Arguments = script.HandlerOfVerdict, script.BuildVerdictArguments(d.end.Name, d.Name, d.messageID, d.Data, d.Verdict == accepted)
	}
	return d, nil
}

// hasValidKeyOptions bounds the work of listing a delivery's keys, which a gateway also does for its users' calls.
func hasValidKeyOptions(options *wire.DeliveryOptions) bool {
	markerCount := len(options.MarkingCompanies)
	return options.ShardCount <= ledger.MaxShardCount && markerCount <= ledger.MaxKeysPerTransaction && (markerCount == 0 || options.ShardCount > 0)
}

// isDelivery reports whether call, which may be nil, carries a signer's word instead of running an entry point.
func isDelivery(call *wire.Call, rules *ledger.Rules) bool {
	return call.GetFunction() == DeliveryFunction || call.GetFunction() == DepartureFunction && rules.RefundsAfterDeparture
}

// listRecordKeys returns the keys that follow the handler's.
func (d *delivery) listRecordKeys() [][]byte {
	keys := append(d.listRefundKeys(), d.recordKey)
	if d.options.DeclaresNonce {
		keys = append(keys, d.end.BuildNonceKey(d.Nonce))
	}
	return append(keys, channel.BuildGenerationKey(ledger.CompanyID(d.Attestation.GetCompany()), d.Attestation.GetShard()))
}

// declareDeliveryKeys is DeclareCallKeys for a delivery.
func declareDeliveryKeys(call *wire.Call, program *script.Program, collection string, resolve ResolveFunc) error {
	d, err := parseDelivery(call, program)
	if err != nil {
		return err
	}
	if call.Function == DepartureFunction {
		return setCallKeys(call, program, nil, d.listDepartureKeys(), resolve)
	}
	if d.options.OmitsHandlerKeys {
		return setCallKeys(call, program, nil, d.listRecordKeys(), resolve)
	}
	// If the key function fails here, it fails at the executors too, which then reject the message.
	d.input.Collection = collection
	keys, _ := program.DeclareKeys(&d.input, &script.Budget{Steps: script.MaxHandlerSteps})
	if program.CheckChannels(keys) != nil {
		keys = nil
	}
	return setCallKeys(call, program, keys, d.listRecordKeys(), resolve)
}

// executeDelivery is runOperation for a delivery. It returns the message's record, which does not exist once it is settled.
func (e *execution) executeDelivery(call *wire.Call, result *wire.Result) *wire.Result {
	if refusal := e.chargeSteps(deliverySteps + len(call.Arguments)/deliveryBytesPerStep); refusal != nil {
		return refusal
	}
	d, err := parseDelivery(call, e.Registry.installed[call.Contract].program)
	if err != nil {
		return buildDeliveryRefusal(err)
	}
	needsNonce := e.Rules.DecidesFollowUpsOnce && d.isFollowUp()
	if needsNonce && !d.options.DeclaresNonce {
		return buildDeliveryRefusal(errUndeclaredFollowUp)
	}
	d.options.DeclaresNonce = needsNonce
	if d.Verdict != rejected || !e.Rules.RefundsAfterDeparture {
		d.options.MarkingCompanies = nil
	}
	markerCount := len(d.options.MarkingCompanies)
	if markerCount > 0 && (markerCount > len(call.Keys) || int(d.options.ShardCount) != e.Registry.directory.ShardCount) {
		return buildDeliveryRefusal(errKeyMismatch)
	}
	references, recordKeys := e.consumeKeys(len(call.Keys)), d.listRecordKeys()
	handlerKeyCount := max(len(references)-len(recordKeys), 0)
	if !e.areMessageRecords(references[handlerKeyCount:], recordKeys) {
		return buildDeliveryRefusal(errKeyMismatch)
	}
	recordIndex := handlerKeyCount
	if markerCount > 0 {
		recordIndex += markerCount + 1
	}
	d.refundReferences = references[handlerKeyCount:recordIndex]
	// A rejection without an attestation adds no signer, so it settles only a message that departures have made refundable.
	var signerBit uint64
	if d.Attestation != nil || d.Verdict != rejected || !e.Rules.RefundsAfterDeparture {
		company := e.findAttestingCompany(d)
		releaseKey, generation, refusal := e.resolveReleaseKey(d, company, references[len(references)-1])
		if refusal != nil {
			return refusal
		}
		if generation > 0 && len(d.Attestation.Path) == 0 {
			result.Values = append(result.Values, &wire.Value{})
			return nil
		}
		if refusal := e.verifyAttestation(d.Attestation, releaseKey, channel.ComputeLeaf(e.findAttestedID(d, company), d.Verdict)); refusal != nil {
			return refusal
		}
		signerBit = d.end.GetSignerBit(company.Name)
	}

	reference, record := references[recordIndex], &wire.MessageRecord{}
	_ = record.UnmarshalVTUnsafe(e.records[reference].GetData()) // Only this file and SendMessage write it.
	runHandler := func() (*script.Error, *wire.Result) {
		failure, refusal := e.runHandler(call, d.input, references[:handlerKeyCount], result)
		if failure == nil && refusal == nil {
			refusal = e.checkSentMessages(call, d, references[:handlerKeyCount])
		}
		return failure, refusal
	}
	var refusal *wire.Result
	switch {
	case d.Verdict != undecided:
		refusal = e.settleMessage(d, signerBit, reference, record, runHandler)
	case needsNonce:
		refusal = e.receiveFollowUp(d, signerBit, reference, references[recordIndex+1], record, runHandler)
	default:
		refusal = e.receiveMessage(d, signerBit, reference, record, runHandler)
	}
	if refusal != nil {
		return refusal
	}
	record.Reset()
	_ = record.UnmarshalVTUnsafe(e.records[reference].GetData())
	value := &wire.Value{Exists: bytes.Equal(record.Id, d.messageID)}
	if value.Exists {
		record.Data = nil // The caller has it.
		record.RejectionReason = cmp.Or(d.computedReason, record.RejectionReason)
		value.Data = wire.Encode(record)
	}
	result.Values, e.returnedBytes = append(result.Values, value), e.returnedBytes+len(value.Data)
	return nil
}

// areMessageRecords reports whether references are those of the message records with keys.
func (e *execution) areMessageRecords(references []uint16, keys [][]byte) bool {
	return slices.EqualFunc(references, keys, func(reference uint16, name []byte) bool {
		return e.keys[reference].isSameRecord(&Key{Name: name, IsMessage: true})
	})
}

// findAttestingCompany returns the caller's company, unless d is a verdict that a signer has forwarded to a closed copy.
func (e *execution) findAttestingCompany(d *delivery) *ledger.Company {
	directory := e.Registry.directory
	if e.isOwnCopy() && d.options.IsForwarded && d.Verdict != undecided {
		if company := directory.FindCompany(ledger.CompanyID(d.Attestation.GetCompany())); company != nil {
			return company
		}
	}
	return directory.FindCompany(ledger.CompanyID(e.Caller.Company))
}

// resolveReleaseKey returns the key of company that d's attestation names. generationReference is that of its cluster's generation.
func (e *execution) resolveReleaseKey(d *delivery, company *ledger.Company, generationReference uint16) (releaseKey []byte, generation uint32, _ *wire.Result) {
	if refusal := e.chargeSteps(certificateSteps * min(len(d.Attestation.GetKeyCertificate()), 1)); refusal != nil {
		return nil, 0, refusal
	}
	releaseKey, generation, err := d.end.ResolveKey(e.AuthorityEpochs.RevertCompany(company), d.Attestation)
	if err != nil {
		return nil, 0, buildDeliveryRefusal(err)
	}
	return releaseKey, generation, e.advanceGeneration(generationReference, generation)
}

// checkChannelsAreUsable refuses a call with messages under a version from before the collection's last
// restart, and one that declares a message whose signer has left either end.
func (e *execution) checkChannelsAreUsable(call *wire.Call) *wire.Result {
	if !slices.Contains(call.Collections, messageCollection) {
		return nil
	}
	installed, declaredKeys := e.Registry.installed[call.Contract], call.Keys
	if call.Function == DeliveryFunction {
		declaredKeys = call.Keys[:max(len(call.Keys)-deliveryKeyCount, 0)]
	}
	if installed.position < e.Restarts.GetPosition() && !e.canRepeatDelivery(installed.program, declaredKeys) {
		return buildRefusal(wire.Reason_REASON_CONTRACT_FAILED, "a restore may have undone transfers of this collection; compare both ends of its channels, "+
			"and then approve a new version of contract "+call.Contract)
	}
	for _, departure := range e.Registry.manifest.Departures {
		for _, end := range installed.program.Channels {
			if !departure.IsRemoval && bytes.Equal(end.GetAddress(), departure.Address) && end.HasOutboxKey(declaredKeys) {
				return buildRefusal(wire.Reason_REASON_CONTRACT_FAILED, fmt.Sprintf("channel %+q is closed, since its signer %s has left the other end", end.Name, departure.Signer))
			}
		}
	}
	if len(e.RemovedMembers) == 0 {
		return nil
	}
	members := e.listMembers()
	for _, end := range installed.program.Channels {
		if removed := ListNonmemberSigners(end, members); len(removed) > 0 && end.HasOutboxKey(declaredKeys) {
			return buildRefusal(wire.Reason_REASON_CONTRACT_FAILED, fmt.Sprintf("channel %+q is closed, since its signer %s was removed from the collection", end.Name, removed[0]))
		}
	}
	return nil
}

func (e *execution) listMembers() []*wire.NamedMember {
	return ListMembers(e.Registry.directory, e.Registry.collection, e.RemovedMembers, e.AddedMembers)
}

// canRepeatDelivery reports whether a delivery whose handler declares handlerKeys has the same effect as one that a restart
// has undone. A shared collection restarts only after its closure, so it has lost only rejections and applied verdicts.
// A message that the handler sends again could have other data, and so another ID.
func (e *execution) canRepeatDelivery(program *script.Program, handlerKeys [][]byte) bool {
	return e.isOwnCopy() && len(e.Registry.collection.Committee) > 1 &&
		!slices.ContainsFunc(program.Channels, func(end *channel.End) bool { return end.HasOutboxKey(handlerKeys) })
}

func buildDeliveryRefusal(cause error) *wire.Result {
	return buildRefusal(wire.Reason_REASON_CONTRACT_FAILED, cause.Error())
}

func (e *execution) chargeSteps(stepCount int) *wire.Result {
	budget := e.getBudget()
	isCovered := budget.Consume(stepCount)
	if e.setBudget(budget); isCovered {
		return nil
	}
	return e.convertFailure(script.NewStepLimitError(), wire.Reason_REASON_CONTRACT_FAILED)
}

// verifyAttestation returns a refusal unless releaseKey has attested leaf.
func (e *execution) verifyAttestation(attestation *wire.MessageAttestation, releaseKey []byte, leaf ledger.Hash) *wire.Result {
	check, err := channel.BuildCheck(releaseKey, leaf, attestation)
	if err != nil {
		return buildDeliveryRefusal(err)
	}
	if slices.Contains(e.verifiedChecks, check) {
		return nil
	}
	if refusal := e.chargeSteps(signatureSteps); refusal != nil {
		return refusal
	}
	if !check.Verify(e.Registry.directory.Suite) {
		return buildDeliveryRefusal(errors.New("the attestation's signature is invalid"))
	}
	e.verifiedChecks = append(e.verifiedChecks, check)
	return nil
}

// handlerFunc returns a failure that the message and the records alone have caused, or else any result that ends the transaction.
type handlerFunc func() (*script.Error, *wire.Result)

func (e *execution) receiveMessage(d *delivery, signerBit uint64, reference uint16, record *wire.MessageRecord, runHandler handlerFunc) *wire.Result {
	if e.RejectsMessages {
		e.decideMessage(d, reference, record, rejected, "the collection is closed")
	}
	if e.Rules.RefundsAfterDeparture && record.Verdict == undecided && len(e.RemovedMembers) > 0 {
		lacksAttestation := func(signer string) bool { return record.Signers&d.end.GetSignerBit(signer) == 0 }
		if slices.ContainsFunc(ListNonmemberSigners(d.end, e.listMembers()), lacksAttestation) {
			e.decideMessage(d, reference, record, rejected, "a signer of the channel was removed from the collection")
		}
	}
	if record.Verdict != undecided || record.Signers&signerBit != 0 {
		return nil
	}
	record.Id, record.Signers = d.messageID, record.Signers|signerBit
	if len(d.end.ListMissingSigners(record.Signers)) == 0 {
		failure, refusal := runHandler()
		if refusal != nil {
			return refusal
		}
		if record.Verdict = accepted; failure != nil {
			record.Verdict, record.RejectionReason = rejected, failure.StableMessage
			// The record is permanent, and its readers need not be allowed to read what the handler has.
			if e.Rules.StoresOnlyLiteralRejections && !e.callRecords.program.ContainsText(failure.StableMessage) {
				d.computedReason, record.RejectionReason = failure.StableMessage, omittedReason
			}
		}
	}
	e.writeMessageRecord(reference, record)
	return nil
}

// decideMessage gives a received message verdict without running its handler, unless it has one.
func (e *execution) decideMessage(d *delivery, reference uint16, record *wire.MessageRecord, verdict wire.MessageVerdict, rejectionReason string) {
	if record.Verdict == undecided {
		record.Id, record.Verdict, record.RejectionReason = d.messageID, verdict, rejectionReason
		e.writeMessageRecord(reference, record)
	}
}

func (e *execution) settleMessage(d *delivery, signerBit uint64, reference uint16, record *wire.MessageRecord, runHandler handlerFunc) *wire.Result {
	if !bytes.Equal(record.Id, d.messageID) {
		return nil
	}
	signers, addedSigners := channel.SelectVerdictSigners(record, d.Verdict), signerBit
	if nonattesting := e.findNonattestingSigners(d, record); nonattesting&^*signers != 0 {
		addedSigners |= nonattesting
		e.records[d.refundReferences[len(d.refundReferences)-1]] = &wire.Value{Exists: true, Position: e.Position}
	}
	// No other member relies on a closed copy, so its owner's word is enough. A forwarded verdict waits
	// for every signer, so that all copies which import the same files run the handlers in the same order.
	hasOwnersWord := e.isOwnCopy() && !d.options.IsForwarded && (*signers|addedSigners)&d.end.GetSignerBit(e.Registry.directory.FindCompany(ledger.CompanyID(e.Caller.Company)).Name) != 0
	if addedSigners&^*signers == 0 && !hasOwnersWord {
		return nil
	}
	if e.RejectsMessages && !e.isOwnCopy() {
		return buildRefusal(wire.Reason_REASON_COLLECTION_CLOSED, "")
	}
	if *signers |= addedSigners; len(d.end.ListMissingSigners(*signers)) > 0 && !hasOwnersWord {
		e.writeMessageRecord(reference, record)
		return nil
	}
	if e.isOwnCopy() {
		e.settledNonce = d.Nonce
		defer func() { e.settledNonce = nil }()
	}
	// The handler may send under the same name. If it fails, so does the transaction, and the message stays open for a later refund.
	e.records[reference] = &wire.Value{Position: e.Position}
	failure, refusal := runHandler()
	if failure != nil {
		return e.convertFailure(failure, wire.Reason_REASON_CONTRACT_FAILED)
	}
	return refusal
}

func (e *execution) writeMessageRecord(reference uint16, record *wire.MessageRecord) {
	e.records[reference] = &wire.Value{Exists: true, Data: wire.Encode(record), Position: e.Position}
}

// runHandler implements handlerFunc. The handler sees no caller and has a fixed limit, so that the client that
// delivers a message cannot cause its rejection.
func (e *execution) runHandler(call *wire.Call, input script.Call, references []uint16, result *wire.Result) (*script.Error, *wire.Result) {
	if refusal := e.checkProtection(call, references); refusal != nil {
		return nil, refusal
	}
	hasFullBudget := e.getBudget().Steps >= script.MaxHandlerSteps
	_, failure := e.runCall(call, input, references, script.MaxHandlerSteps, result)
	switch {
	case failure == nil:
	case e.callRecords.hasFalseKeys, failure.Kind == script.KindStepLimit && !hasFullBudget:
		return nil, e.convertFailure(failure, wire.Reason_REASON_CONTRACT_FAILED)
	case failure.Kind == script.KindStepLimit:
		failure = &script.Error{StableMessage: fmt.Sprintf("the handler exceeded the limit of %d steps", script.MaxHandlerSteps)}
	}
	return failure, nil
}

// SendMessage implements script.Records.
func (r *callRecords) SendMessage(index int, key script.Key, data []byte) script.SentEvent {
	end, _ := r.program.FindChannel(key.Channel) // BindKeys has found it.
	record := end.BuildMessage(key.Name, r.input.Position, data)
	if r.settledNonce != nil {
		record = end.BuildFollowUpMessage(key.Name, r.settledNonce, data)
	}
	if r.rules.RefundsAfterDeparture {
		record.SentPosition, record.SendingCompany = r.input.Position, r.callingCompany
	}
	r.PutRecord(index, wire.Encode(record))
	return script.SentEvent{Channel: key.Channel, Name: key.Name, ID: hex.EncodeToString(record.Id), Address: hex.EncodeToString(end.GetAddress())}
}

// selectsMessageRecords reports whether query reads only message records.
func selectsMessageRecords(query *wire.Query) bool {
	keys := query.GetGet().GetKeys()
	return query.Collection == 0 && (channel.IsRecordKey(query.GetScan().GetPrefix()) || channel.IsRecordKey(query.GetFeed().GetPrefix()) ||
		len(keys) > 0 && !slices.ContainsFunc(keys, func(key []byte) bool { return !channel.IsRecordKey(key) }))
}

// CheckChannels returns an error unless each channel of program was created for the named contract of collection,
// and its signers are members. An end therefore exists in only one place, whatever its declaration's readers do.
func CheckChannels(directory *ledger.Directory, collection *ledger.Collection, members []*wire.NamedMember, name string, program *script.Program) error {
	for _, end := range program.Channels {
		if !end.BelongsTo(channel.Location{ConsortiumID: directory.ConsortiumID, Collection: collection, Contract: name}) {
			return fmt.Errorf("channel %+q was created for another collection, another contract or other signers", end.Name)
		}
		if missing := ListNonmemberSigners(end, members); len(missing) > 0 {
			return fmt.Errorf("signer %+q of channel %+q is listed twice, or is not a member of the collection", missing[0], end.Name)
		}
	}
	return nil
}
