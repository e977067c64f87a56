package contract

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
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

// settleWithReturn closes a source whose on_verdict sends the amount on, and returns it with the result of the verdict's delivery.
func settleWithReturn(t *testing.T) (source *channelEnd, message *wire.MessageRecord, result string) {
	source, _ = newChannelEnds(t)
	returning := strings.NewReplacer(
		`def settle_keys(verdict): return [`, `def settle_keys(verdict): return [send("c", "return"), `,
		`add(ctx, 0 if verdict["accepted"] else verdict["data"])`, `ctx.send("c", "return", verdict["data"])`,
	).Replace(bankSource)
	source.install("bank", returning+source.FormatDeclaration())
	message = source.sendAmount(5)
	source.env.RejectsMessages = true
	return source, message, source.submit(1, source.buildDelivery(1, message, rejected))
}

func TestClosedSourceSendsNoMessageThatNeedsAnotherSigner(t *testing.T) {
	source, message, result := settleWithReturn(t)
	requirePrefix(t, result, `REASON_COLLECTION_CLOSED the handler sends on channel "c", whose signer second`)
	if !bytes.Equal(source.getMessageRecord(source.BuildOutboxKey("name")).Id, message.Id) {
		t.Error("the message is no longer open")
	}
}

// The second signer's copy cannot get the verdict, or would send the return under another ID.
func TestKnownBugClosedSourceCannotReturnGoodsThroughAnotherSigner(t *testing.T) {
	var violation error
	if _, _, result := settleWithReturn(t); result != "applied" {
		violation = errors.New("the rejected amount stays in transit: " + result)
	}
	require.ExpectFailure(t, violation, "stays in transit: REASON_COLLECTION_CLOSED")
}
