package contract

import (
	"bytes"
	"fmt"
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
	return slices.EqualFunc(a.Channels, b.Channels, func(a, b *channel.End) bool { return bytes.Equal(a.GetAddress(), b.GetAddress()) })
}

// checkSentMessages refuses a delivery to a closed copy if its handler has sent a message whose signer does not get
// the verdict from its own relay, unless the client has forwarded the verdict. references are those of the handler's keys.
func (e *execution) checkSentMessages(call *wire.Call, d *delivery, references []uint16) *wire.Result {
	if !e.isOwnCopy() || d.options.IsForwarded {
		return nil
	}
	var sentKeys [][]byte
	for _, reference := range references {
		if record := e.records[reference]; e.keys[reference].IsMessage && record.GetExists() && record.Position == e.Position {
			sentKeys = append(sentKeys, e.keys[reference].Name)
		}
	}
	for _, end := range e.Registry.installed[call.Contract].program.Channels {
		index := slices.IndexFunc(end.Signers, func(signer string) bool { return d.end.GetSignerBit(signer) == 0 })
		if index >= 0 && end.HasOutboxKey(sentKeys) {
			return buildRefusal(wire.Reason_REASON_COLLECTION_CLOSED, fmt.Sprintf("the handler sends on channel %+q, whose signer %s has another copy", end.Name, end.Signers[index]))
		}
	}
	return nil
}
