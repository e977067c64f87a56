package contract

import (
	"strings"
	"testing"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// restartWithMembers restarts the log of a collection that has memberCount members.
func (c *channelEnd) restartWithMembers(memberCount int) {
	collection := c.env.Registry.collection
	collection.Committee = collection.Committee[:memberCount]
	c.env.Restarts, c.env.Position = ledger.Restarts{{LastPosition: c.env.Position, NextPosition: 1000}}, 1000
}

func TestClosedSourceRefundsOnceOnItsOwnersAttestation(t *testing.T) {
	for _, earlierSigners := range [][]uint32{nil, {1}, {2}} {
		source, _ := newChannelEnds(t)
		message := source.sendAmount(5)
		source.deliver(message, rejected, earlierSigners...)
		source.env.RejectsMessages = true
		source.requireBalance("-5")
		source.deliver(message, rejected, 1, 1)
		source.requireBalance("0")
	}
}

func TestRestoredClosedCollectionRepeatsOnlyDeliveriesWithoutMessages(t *testing.T) {
	const applied, refused = "applied", "REASON_CONTRACT_FAILED a restore"
	for _, test := range []struct {
		format      ledger.Format
		memberCount int
		isSending   bool
		expected    string
	}{{ledger.Format4, 2, false, applied}, {ledger.Format4, 2, true, refused}, {ledger.Format4, 1, false, refused}, {ledger.Format3, 2, false, refused}} {
		source, destination := newChannelEnds(t)
		message := source.sendAmount(5)
		for end, verdict := range map[*channelEnd]wire.MessageVerdict{destination: undecided, source: rejected} {
			if test.isSending {
				end.install("bank", strings.ReplaceAll(bankSource, `read("mode")]`, `read("mode"), send("c", "next")]`)+end.FormatDeclaration())
			}
			end.env.RejectsMessages = true
			end.restartWithMembers(test.memberCount)
			end.env.Rules = test.format.GetRules()
			requirePrefix(t, end.submit(1, end.buildDelivery(1, message, verdict)), test.expected)
		}
		if test.expected == applied {
			destination.requireVerdict(message, rejected)
			source.requireBalance("0")
		}
	}
}
