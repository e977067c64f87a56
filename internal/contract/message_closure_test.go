package contract

import (
	"maps"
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

// The signers' copies apply the verdict at different positions.
func TestClosedCopiesOfAllSignersReturnGoodsWithOneMessage(t *testing.T) {
	source, destination := newFormat4ChannelEnds(t)
	returning := strings.NewReplacer(
		`def settle_keys(verdict): return [`, `def settle_keys(verdict): return [send("c", "return"), `,
		`add(ctx, 0 if verdict["accepted"] else verdict["data"])`, `ctx.send("c", "return", verdict["data"])`,
	).Replace(bankSource)
	source.install("bank", returning+source.FormatDeclaration())
	message := source.sendAmount(5)
	source.env.RejectsMessages = true
	commonRecords := source.records
	for owner := range uint32(2) {
		source.records = maps.Clone(commonRecords)
		source.deliver(message, rejected, owner+1)
		destination.deliver(source.getMessageRecord(source.BuildOutboxKey("return")), undecided, owner+1)
	}
	destination.requireBalance("5")
}

func TestForwardedVerdictNeedsClosureAndEverySigner(t *testing.T) {
	const outsider = 3
	source, _ := newChannelEnds(t)
	directory := source.env.Registry.directory
	directory.Companies = append(directory.Companies, &ledger.Company{ID: outsider, Name: "third"})
	message := source.sendAmount(5)
	forward := func(signer uint32, verdict wire.MessageVerdict) string {
		encoded := wire.AppendEncoded(wire.Encode(source.attest(signer, message, verdict)), &wire.DeliveryOptions{IsForwarded: true})
		return source.submit(outsider, source.buildCall(DeliveryFunction, encoded))
	}
	requirePrefix(t, forward(1, rejected), "REASON_CONTRACT_FAILED the caller's company is no signer")
	source.env.RejectsMessages = true
	requirePrefix(t, forward(1, undecided), "REASON_CONTRACT_FAILED the caller's company is no signer")
	requirePrefix(t, forward(1, rejected), "applied")
	requirePrefix(t, forward(2, accepted), "applied")
	source.requireBalance("-5")
	requirePrefix(t, forward(2, rejected), "applied")
	source.requireBalance("0")
}

func TestClosedCopySendsNoMessageWhoseDataMayDifferInAnotherSignersCopy(t *testing.T) {
	const refused = "REASON_COLLECTION_CLOSED the handler sends on channel \"c\", and reads "
	for data, expected := range map[string][2]string{
		"ctx.time":           {refused + "the time", refused + "the time"},
		"ctx.position":       {refused + "the time", refused + "the time"},
		`ctx.get("balance")`: {refused + "records", "applied"},
	} {
		source, _ := newFormat4ChannelEnds(t)
		source.install("bank", strings.NewReplacer(
			`def settle_keys(verdict): return [`, `def settle_keys(verdict): return [send("c", "return"), `,
			`add(ctx, 0 if verdict["accepted"] else verdict["data"])`, `ctx.send("c", "return", `+data+`)`,
		).Replace(bankSource)+source.FormatDeclaration())
		message := source.sendAmount(5)
		source.env.RejectsMessages = true
		requirePrefix(t, source.submit(1, source.buildDelivery(1, message, rejected)), expected[0])
		requirePrefix(t, source.forwardRejection(1, 2, "name", message), "applied")
		requirePrefix(t, source.forwardRejection(1, 1, "name", message), expected[1])
	}
}

func TestClosedCopySendsNothingAndAppliesVerdictThatKeepsTheGoods(t *testing.T) {
	source, _ := newChannelEnds(t)
	source.installReturn(`ctx.send("c", "name", verdict["data"])`)
	message, closed := source.sendAmount(5), source.closeCopies()[0]
	const refused = "REASON_COLLECTION_CLOSED a closed collection sends no message"
	requirePrefix(t, closed.submit(1, closed.buildDelivery(1, message, rejected)), refused)
	requirePrefix(t, closed.forwardRejection(1, 2, "name", message), "applied")
	requirePrefix(t, closed.forwardRejection(1, 1, "name", message), refused)
	closed.requireBalance("-5")
	// This version still declares the message.
	closed.installReturn(`add(ctx, verdict["data"])`)
	closed.deliver(message, rejected, 1)
	closed.requireBalance("0")
}

func TestFollowUpOfFormat4KeepsItsVerdictAndGetsNoNewOne(t *testing.T) {
	for _, hasArrived := range []bool{false, true} {
		source, destination := newFormat4ChannelEnds(t)
		message := source.sendAmount(5)
		first, variant := source.closeCopies()[0].returnAmount(1, message, "5"), source.closeCopies()[0].returnAmount(1, message, "6")
		expected, expectedVerdict, expectedBalance := "REASON_CONTRACT_FAILED "+errFollowUp.Error(), undecided, ""
		if destination.deliver(first, undecided, 1); hasArrived {
			destination.deliver(first, undecided, 2)
			expected, expectedVerdict, expectedBalance = "applied", accepted, "5"
		}
		destination.env.Rules = ledger.Format5.GetRules()
		for _, followUp := range []*wire.MessageRecord{first, variant} {
			requirePrefix(t, destination.submit(2, destination.buildDelivery(2, followUp, undecided)), expected)
			destination.requireVerdict(followUp, expectedVerdict)
		}
		destination.requireBalance(expectedBalance)
	}
}
