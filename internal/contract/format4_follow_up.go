package contract

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"pinegate.example/cordon/internal/channel"
	"pinegate.example/cordon/internal/contract/script"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// A follow-up is a message that the handler of a verdict has sent from a closed copy, which only format 4 allows. The signers' copies
// share no log, and a restored copy runs the handler again, so one follow-up can have several variants: messages with the same nonce and
// other data. With Rules.DecidesFollowUpsOnce, the destination keeps a record under the nonce, and gives all variants one verdict.

// FollowUpTimeout is how long, in log time, a destination waits for the other signers of a follow-up, whose copies may never send it.
const FollowUpTimeout = 30 * 24 * time.Hour

var errFollowUp = errors.New("a closed copy has sent the message in format 4, and another copy may have sent the same goods; the members of both ends must settle it")

var errUndeclaredFollowUp = errors.New("the message is from a closed source, and this client is too old to deliver it; install a newer version")

// isFollowUp reports whether d carries a follow-up to its destination.
func (d *delivery) isFollowUp() bool {
	return d.Verdict == undecided && channel.IsFollowUpNonce(d.Nonce)
}

// findAttestedID returns the ID whose verdict or message company attests in d. A signer can export only the verdict of its own variant,
// which counts in another member's copy too. The owner's attestation must be exact, since a destination of format 3 decides each variant.
func (e *execution) findAttestedID(d *delivery, company *ledger.Company) []byte {
	// Only the attestation of a forwarded verdict can be another company's.
	if data := d.options.AttestedData; len(data) > 0 && uint32(company.ID) != e.Caller.Company && channel.IsFollowUpNonce(d.Nonce) {
		return d.end.ComputeSentID(d.Nonce, data)
	}
	return d.messageID
}

// receiveFollowUp is receiveMessage for a follow-up. nonceReference is that of the record under its nonce, whose signers have attested any variant.
func (e *execution) receiveFollowUp(d *delivery, signerBit uint64, reference, nonceReference uint16, record *wire.MessageRecord, runHandler handlerFunc) *wire.Result {
	variants, logTimeNs := &wire.MessageRecord{}, e.TimestampNs+e.LogTimeOffsetNs
	_ = variants.UnmarshalVTUnsafe(e.records[nonceReference].GetData()) // Only this function writes it.
	if variants.Verdict != undecided {
		e.decideMessage(d, reference, record, variants.Verdict, variants.RejectionReason)
		return nil
	}
	if e.Rules.SendsOnlyFromMajority {
		return buildDeliveryRefusal(errFollowUp)
	}
	if refusal := e.receiveMessage(d, signerBit, reference, record, runHandler); refusal != nil {
		return refusal
	}
	earlierSigners := variants.Signers
	if variants.Signers |= signerBit; earlierSigners == 0 {
		variants.FirstAttestedLogTimeNs = logTimeNs
	}
	if len(d.end.ListMissingSigners(variants.Signers)) == 0 {
		e.decideMessage(d, reference, record, rejected, "the signers' copies of the closed source have sent different data")
	} else if logTimeNs-variants.FirstAttestedLogTimeNs > int64(FollowUpTimeout) {
		e.decideMessage(d, reference, record, rejected, "a signer's copy of the closed source has not sent the message in time")
	}
	if variants.Verdict, variants.RejectionReason = record.Verdict, record.RejectionReason; variants.Verdict != undecided || variants.Signers != earlierSigners {
		e.writeMessageRecord(nonceReference, variants)
	}
	return nil
}

// checkFollowUpRoutes refuses the follow-ups with sentKeys if the copy of one of their signers
// may never have them, or may have them with other data or on another channel.
func (e *execution) checkFollowUpRoutes(call *wire.Call, d *delivery, sentKeys [][]byte) *wire.Result {
	installed, hasCommonSigner := e.Registry.installed[call.Contract], e.Registry.hasCommonSigner()
	var routeIndexes []int
	if !hasCommonSigner && installed.commonProgram != nil && !channel.IsFollowUpNonce(d.Nonce) {
		var refusal *wire.Result
		if routeIndexes, refusal = e.listCommonRoutes(&installed, d); refusal != nil {
			return refusal
		}
	}
	for index, end := range installed.program.Channels {
		hasSeveralCopies := len(end.Signers) > 1
		lacksVerdict := slices.ContainsFunc(end.Signers, func(signer string) bool { return d.end.GetSignerBit(signer) == 0 })
		var cause string
		switch {
		case !end.HasOutboxKey(sentKeys):
		case (e.callRecords.input.HasReadBlock || e.callRecords.hasReadRecord) && !hasCommonSigner:
			cause = "reads the time, the position or records, so another signer's copy may send the same goods elsewhere; approve a version that sends without reading"
		case channel.IsFollowUpNonce(d.Nonce) && end != d.end && !hasCommonSigner:
			cause = fmt.Sprintf("goods that a closed copy has sent must stay on channel %+q; approve a version that sends on that channel, or keeps the goods", d.end.Name)
		case len(routeIndexes) > 1:
			cause = "the version from before the closure declares several channels for this verdict; approve that source again, or a version that keeps the goods"
		case len(routeIndexes) == 1 && routeIndexes[0] != index:
			cause = fmt.Sprintf("another signer's copy may send the same goods on channel %+q; approve a version that sends on that channel, or keeps the goods",
				installed.program.Channels[routeIndexes[0]].Name)
		case hasSeveralCopies && e.callRecords.input.HasReadBlock:
			cause = "reads the time or the position, which differ between the signers' copies; each signer must approve a version that does not"
		case d.options.IsForwarded:
		case lacksVerdict:
			cause = "a signer of that channel gets the verdict only if it is forwarded"
		case hasSeveralCopies && e.callRecords.hasReadRecord:
			cause = "reads records, which relays could change in another order in each signer's copy; forward the verdict"
		}
		if cause != "" {
			return buildRefusal(wire.Reason_REASON_COLLECTION_CLOSED, fmt.Sprintf("the handler sends on channel %+q, and %s", end.Name, cause))
		}
	}
	return nil
}

// findReplacedCommonVersion returns the last version of entry that all members have approved, if a closed copy has installed another source.
func findReplacedCommonVersion(entry *wire.ContractEntry) *wire.ContractVersion {
	installed := GetInstalledVersion(entry)
	if common := installed.GetCommonVersion(); common != nil && !bytes.Equal(common.SourceDigest, installed.SourceDigest) {
		return common
	}
	return nil
}

// listCommonRoutes returns the indexes of the channels that installed.commonProgram declares for the verdict d, or that of d's
// channel if there are none. All copies get the same result, and one that still has that program sends on no other channel.
func (e *execution) listCommonRoutes(installed *installedContract, d *delivery) (indexes []int, _ *wire.Result) {
	common, ownIndex := installed.commonProgram, slices.Index(installed.program.Channels, d.end)
	input := script.Call{Collection: e.Registry.collection.Name, Handler: script.HandlerOfVerdict}
	input.Arguments = script.BuildVerdictArguments(common.Channels[ownIndex].Name, d.Name, d.messageID, d.Data, d.Verdict == accepted)
	budget := e.getBudget()
	withheldSteps := budget.Steps - script.MaxHandlerSteps
	budget.Steps -= max(withheldSteps, 0)
	keys, failure := common.DeclareKeys(&input, &budget)
	budget.Steps += max(withheldSteps, 0)
	// Any other failure occurs in every copy, where the program then sends nothing.
	if e.setBudget(budget); failure != nil && failure.Kind == script.KindStepLimit && withheldSteps < 0 {
		return nil, e.convertFailure(failure, wire.Reason_REASON_CONTRACT_FAILED)
	}
	for index, end := range common.Channels {
		if slices.ContainsFunc(keys, func(key script.Key) bool { return key.Channel == end.Name }) {
			indexes = append(indexes, index)
		}
	}
	if len(indexes) == 0 {
		indexes = []int{ownIndex}
	}
	return indexes, nil
}

// hasCommonSigner reports whether one company signs all installed channels. Its copy then has every message that can arrive.
func (r *Registry) hasCommonSigner() bool {
	channelCount, channelCounts := 0, map[string]int{}
	for _, installed := range r.installed {
		for _, end := range installed.program.Channels {
			channelCount++
			for _, signer := range end.Signers {
				channelCounts[signer]++
			}
		}
	}
	return slices.Contains(slices.Collect(maps.Values(channelCounts)), channelCount)
}
