package contract

import (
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

// checkSentMessages refuses a delivery to a closed copy if its handler, whose keys have references, has sent a message.
// Another member's copy could send the same goods elsewhere, and so could this copy after a restore.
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
	if e.Rules.SendsOnlyFromMajority {
		return buildRefusal(wire.Reason_REASON_COLLECTION_CLOSED, "a closed collection sends no message; approve a version whose on_verdict keeps the goods")
	}
	return e.checkFollowUpRoutes(call, d, sentKeys)
}
