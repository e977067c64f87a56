package contract

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"pinegate.example/cordon/internal/channel"
	"pinegate.example/cordon/internal/contract/script"
	"pinegate.example/cordon/internal/wire"
)

// After a closure for all members, each member continues its own copy, on which no other member relies.
// With Rules.SettlesAfterClosure, the copy's owner can still settle the open messages there.

// isOwnCopy reports whether the caller owns a closed copy that applies verdicts. The executors admit no other company's write to it.
func (env *Environment) isOwnCopy() bool { return env.RejectsMessages && env.Rules.SettlesAfterClosure }

// CanSettleMessages reports whether t may write to a closed copy: it has only deliveries, or approves a contract that has a channel.
func (t *Transaction) CanSettleMessages(env *Environment) bool {
	if t.Approval == nil {
		return t.hasCall && !slices.ContainsFunc(t.operations, func(o *wire.Operation) bool { return !isDelivery(o.GetCall(), env.Rules) })
	}
	program := env.Registry.installed[t.Approval.Contract].program
	return env.isOwnCopy() && program != nil && len(program.Channels) > 0
}

// hasSameChannels reports whether two versions of a contract declare the same ends in the same order.
func hasSameChannels(a, b *script.Program) bool {
	return slices.EqualFunc(a.Channels, b.Channels, (*channel.End).IsSameEnd)
}

// checkSentMessages refuses a delivery to a closed copy if its handler has sent a message that the copy of one of its signers
// may never have, or may have with other data or on another channel. It follows the handler, whose keys have references.
func (e *execution) checkSentMessages(call *wire.Call, d *delivery, references []uint16) *wire.Result {
	if !e.isOwnCopy() {
		return nil
	}
	var sentKeys [][]byte
	for _, reference := range references {
		if record := e.records[reference]; e.keys[reference].IsMessage && record.GetExists() && record.Position == e.Position {
			sentKeys = append(sentKeys, e.keys[reference].Name)
		}
	}
	if len(sentKeys) == 0 {
		return nil
	}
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
