package sim

import (
	"slices"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

// Faults that act on one message type stop a protocol between two of its steps,
// which uniform loss and crashes at random times rarely do.

func isVoteOfKind(kind wire.VoteKind) func(*wire.Message) bool {
	return func(message *wire.Message) bool { return message.GetVotes().GetKind() == kind }
}

func hasBody[Body any](message *wire.Message) bool {
	_, isMatch := message.Body.(Body)
	return isMatch
}

// consensusMessageTypes and otherMessageTypes each get half of the draws.
var (
	consensusMessageTypes = []func(*wire.Message) bool{
		isVoteOfKind(wire.VoteKind_VOTE_KIND_NOTARIZE), isVoteOfKind(wire.VoteKind_VOTE_KIND_FINALIZE),
		isVoteOfKind(wire.VoteKind_VOTE_KIND_COMPLAIN), hasBody[*wire.Message_Votes],
		hasBody[*wire.Message_Proposal], hasBody[*wire.Message_TermStart],
	}
	otherMessageTypes = []func(*wire.Message) bool{
		hasBody[*wire.Message_Status], hasBody[*wire.Message_Blocks], hasBody[*wire.Message_Batches],
		hasBody[*wire.Message_Attestations], hasBody[*wire.Message_Checkpoint], hasBody[*wire.Message_Delivery],
		hasBody[*wire.Message_Release], hasBody[*wire.Message_Probe], hasBody[*wire.Message_Ack],
		hasBody[*wire.Message_Executor], hasBody[*wire.Message_Receipts], hasBody[*wire.Message_StreamedBatch],
		hasBody[*wire.Message_FetchControl], hasBody[*wire.Message_Deliveries], hasBody[*wire.Message_BundleReceipts],
	}
)

// messageRule selects the messages of one type at some nodes.
type messageRule struct {
	isMatch  func(*wire.Message) bool
	isExempt map[ledger.NodeID]bool
}

// addMessageRule adds to *rules, for a random time, a rule from which a random part of the nodes is exempt.
func (i *injector) addMessageRule(rules *[]*messageRule) {
	types := drawElement(i.Random, [][]func(*wire.Message) bool{consensusMessageTypes, otherMessageTypes})
	rule := &messageRule{isMatch: drawElement(i.Random, types), isExempt: map[ledger.NodeID]bool{}}
	exemptQuarters := i.Random.IntN(4)
	for _, n := range i.Nodes {
		rule.isExempt[n.ID] = i.Random.IntN(4) < exemptQuarters
	}
	*rules = append(*rules, rule)
	i.scheduleRepair(func() { *rules = slices.DeleteFunc(*rules, func(other *messageRule) bool { return other == rule }) })
}

func findMessageRule(rules []*messageRule, id ledger.NodeID, message *wire.Message) int {
	return slices.IndexFunc(rules, func(rule *messageRule) bool { return rule.isMatch(message) && !rule.isExempt[id] })
}

func (i *injector) dropMessageType() bool {
	i.addMessageRule(&i.dropRules)
	return true
}

// crashAfterSend returns false: the fault is counted when it fires.
func (i *injector) crashAfterSend() bool {
	i.addMessageRule(&i.crashRules)
	return false
}

func (i *injector) installMessageRules() {
	previous := i.Network.OnDeliver
	i.Network.OnDeliver = func(from, to *simnet.Host, message *wire.Message) bool {
		if findMessageRule(i.dropRules, to.GetID(), message) >= 0 {
			i.Counters["event/message dropped by type"]++
			return false
		}
		return previous == nil || previous(from, to, message)
	}
	i.SendObservers = append(i.SendObservers, func(from, _ ledger.NodeID, message *wire.Message) {
		index := findMessageRule(i.crashRules, from, message)
		if index < 0 || i.GetNode(from) == nil {
			return
		}
		i.crashRules = slices.Delete(i.crashRules, index, index+1)
		i.Network.Schedule(0, func() {
			if !i.isStopped {
				i.Counters["fault/crash just after a send"]++
				i.crashNodes([]*Node{i.GetNode(from)}, LosePower)
			}
		})
	})
}
