package byzantine

import (
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

func (n *Node) delayMessages(delay time.Duration, isDelayed func(to ledger.NodeID, message *wire.Message) bool) {
	n.OnSend = func(to ledger.NodeID, message *wire.Message) bool {
		if !isDelayed(to, message) {
			return true
		}
		n.InjectLater(delay, message, to)
		return false
	}
}

// NewSlowLeader returns the variant that sends each proposal late by delay.
func NewSlowLeader(delay time.Duration) Variant {
	return Variant{"slow-leader", func(n *Node) {
		n.delayMessages(delay, func(_ ledger.NodeID, message *wire.Message) bool { return message.GetProposal() != nil })
	}}
}

// NewSelectivelySlowLeader returns the variant that delays its proposals and votes, except toward the favored voters.
func NewSelectivelySlowLeader(delay time.Duration, isFavored func(ledger.NodeID) bool) Variant {
	return Variant{"selectively-slow-leader", func(n *Node) {
		n.delayMessages(delay, func(to ledger.NodeID, message *wire.Message) bool {
			return (message.GetProposal() != nil || message.GetVotes() != nil) && !isFavored(to)
		})
	}}
}

// NewSlowRelay returns the variant that delays the votes that it relays.
func NewSlowRelay(delay time.Duration) Variant {
	return Variant{"slow-relay", func(n *Node) {
		n.delayMessages(delay, func(_ ledger.NodeID, message *wire.Message) bool {
			return len(message.GetVotes().GetSignatures()) > 1
		})
	}}
}

// installFalseDelays tries to make its peers look slow beside it. It complains about every
// leader, answers pings in advance, and marks each vote as if its relay had been late.
func installFalseDelays(n *Node) {
	installComplaints(n)
	n.OnSend = func(to ledger.NodeID, message *wire.Message) bool {
		if message.GetPing().GetAnswer() {
			guess := CloneMessage(message)
			guess.GetPing().Nonce++
			n.Inject(guess, to)
		}
		if votes := message.GetVotes(); len(votes.GetSignatures()) == 1 && !votes.Direct {
			votes.Direct = true
			n.Inject(message, n.ListOtherVoters(n.findCollection(message))...)
			return false
		}
		return true
	}
}
