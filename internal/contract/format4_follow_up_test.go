package contract

import (
	"errors"
	"fmt"
	"maps"
	"strings"
	"testing"

	"pinegate.example/cordon/internal/channel"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/ledger/ledgertest"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

func newFormat4ChannelEnds(t *testing.T) (source, destination *channelEnd) {
	source, destination = newChannelEnds(t)
	source.env.Rules, destination.env.Rules = ledger.Format4.GetRules(), ledger.Format4.GetRules()
	return source, destination
}

// installReturn installs a version whose handler of a verdict runs statement, and may send the message "name" on channels.
func (c *channelEnd) installReturn(statement string, channels ...*channel.End) {
	declarations, keys := "", ""
	for _, end := range append([]*channel.End{c.End}, channels...) {
		declarations, keys = declarations+end.FormatDeclaration(), keys+fmt.Sprintf("send(%q, verdict[\"name\"]), ", end.Name)
	}
	result := c.install("bank", strings.NewReplacer(
		`def settle_keys(verdict): return [`, `def settle_keys(verdict): return [`+keys,
		`add(ctx, 0 if verdict["accepted"] else verdict["data"])`, statement,
	).Replace(bankSource)+declarations)
	if result.Verdict != wire.Verdict_VERDICT_APPLIED {
		c.t.Fatal(result)
	}
}

// closeCopies closes the collection, and returns the copies of its two members.
func (c *channelEnd) closeCopies() (copies [2]*channelEnd) {
	c.env.RejectsMessages = true
	for index := range copies {
		copies[index] = new(*c)
		copies[index].testChain, copies[index].records = &testChain{c.env, maps.Clone(c.systemRecords)}, maps.Clone(c.records)
	}
	return copies
}

// returnAmount applies the rejection of message to the closed copy of owner, under a version that sends amount instead.
func (c *channelEnd) returnAmount(owner uint32, message *wire.MessageRecord, amount string) *wire.MessageRecord {
	c.installReturn(`ctx.send("c", "name", ` + amount + `)`)
	c.deliver(message, rejected, owner)
	return c.getMessageRecord(c.BuildOutboxKey("name"))
}

// forwardRejection imports signer's rejection of the message with name into the closed copy of owner.
func (c *channelEnd) forwardRejection(owner, signer uint32, name string, message *wire.MessageRecord) string {
	delivery := c.attest(signer, message, rejected)
	delivery.Name = name
	return c.submit(owner, c.buildCall(DeliveryFunction, wire.AppendEncoded(wire.Encode(delivery), &wire.DeliveryOptions{IsForwarded: true})))
}

// The signers have exported the two verdicts in different orders, and each return has a number from a record.
func TestCopiesThatImportTheSameFilesSendTheSameFollowUps(t *testing.T) {
	source, destination := newFormat4ChannelEnds(t)
	source.installReturn(`add(ctx, 1); ctx.send("c", verdict["name"], ctx.get_json("balance"))`)
	messages := map[string]*wire.MessageRecord{}
	for _, name := range []string{"first", "second"} {
		requirePrefix(t, source.submit(1, source.buildCall("pay", []any{name, 0})), "applied")
		messages[name] = source.getMessageRecord(source.BuildOutboxKey(name))
	}
	for index, closed := range source.closeCopies() {
		owner := uint32(index + 1)
		for _, line := range []struct {
			signer uint32
			name   string
		}{{1, "second"}, {2, "first"}, {2, "second"}, {1, "first"}} {
			requirePrefix(t, closed.forwardRejection(owner, line.signer, line.name, messages[line.name]), "applied")
		}
		for name := range messages {
			destination.deliver(closed.getMessageRecord(closed.BuildOutboxKey(name)), undecided, owner)
		}
	}
	destination.requireBalance("3")
}

func TestDifferentVariantsOfFollowUpAreRejectedAndCanBeSentAgain(t *testing.T) {
	source, destination := newFormat4ChannelEnds(t)
	message, copies := source.sendAmount(5), source.closeCopies()
	variants := []*wire.MessageRecord{copies[0].returnAmount(1, message, "5"), copies[1].returnAmount(2, message, "6")}
	destination.deliver(variants[0], undecided, 1, 1)
	destination.requireVerdict(variants[0], undecided)
	destination.deliver(variants[1], undecided, 2)
	// The second signer cannot revive the other variant.
	destination.deliver(variants[0], undecided, 2)
	for index, variant := range variants {
		destination.requireVerdict(variant, rejected)
		destination.requireBalance("")
		owner := uint32(index + 1)
		destination.deliver(copies[index].returnAmount(owner, variant, "5"), undecided, owner)
	}
	destination.requireBalance("5")
}

func TestFollowUpThatOneCopyNeverSendsIsRejectedAfterTheTimeout(t *testing.T) {
	source, destination := newFormat4ChannelEnds(t)
	message, copies := source.sendAmount(5), source.closeCopies()
	followUp := copies[0].returnAmount(1, message, "5")
	for _, expected := range []wire.MessageVerdict{undecided, undecided, rejected} {
		destination.deliver(message, undecided, 1)
		destination.deliver(followUp, undecided, 1)
		destination.requireVerdict(followUp, expected)
		destination.requireVerdict(message, undecided)
		destination.env.TimestampNs += int64(FollowUpTimeout)
	}
	destination.deliver(copies[1].returnAmount(2, message, "5"), undecided, 2)
	destination.requireBalance("")
}

func TestRestoredClosedCopiesReturnGoodsOnceFromFormat4(t *testing.T) {
	for format, expectedBalance := range map[ledger.Format]string{ledger.Format3: "11", ledger.Format4: "5"} {
		source, destination := newFormat4ChannelEnds(t)
		message := source.sendAmount(5)
		destination.env.Rules = format.GetRules()
		for _, amount := range []string{"5", "6"} {
			for index, restored := range source.closeCopies() {
				owner := uint32(index + 1)
				destination.deliver(restored.returnAmount(owner, message, amount), undecided, owner)
			}
			source.restartWithMembers(2)
		}
		destination.requireBalance(expectedBalance)
	}
}

// A destination of format 3 keeps no record of a nonce, so it cannot tell the second variant from a new follow-up.
func TestKnownBugVariantAcceptedInFormat3ArrivesAgainAfterRestore(t *testing.T) {
	source, destination := newFormat4ChannelEnds(t)
	message := source.sendAmount(5)
	for round, format := range []ledger.Format{ledger.Format3, ledger.Format4} {
		destination.env.Rules = format.GetRules()
		for index, restored := range source.closeCopies() {
			owner := uint32(index + 1)
			destination.deliver(restored.returnAmount(owner, message, fmt.Sprint(5+round)), undecided, owner)
		}
		source.restartWithMembers(2)
	}
	var violation error
	if balance := string(destination.records["falsebalance"].GetData()); balance != "5" {
		violation = fmt.Errorf("the balance is %s after both variants", balance)
	}
	require.ExpectFailure(t, violation, "is 11")
}

// The variants have different IDs, so a handler that copies the ID repeats the rejection until the signers replace it.
func TestHandlerThatResendsTheRejectedIDLosesNoGoods(t *testing.T) {
	source, destination := newFormat4ChannelEnds(t)
	message, copies := source.sendAmount(5), source.closeCopies()
	variants := [2]*wire.MessageRecord{message, message}
	for round, amounts := range [][2]string{{"5", "6"}, {`verdict["id"]`, `verdict["id"]`}, {`verdict["id"]`, `verdict["id"]`}, {"5", "5"}} {
		destination.requireBalance("")
		for index, closed := range copies {
			if round > 0 {
				destination.deliver(variants[index], undecided, uint32(index+1))
				destination.requireVerdict(variants[index], rejected)
			}
			variants[index] = closed.returnAmount(uint32(index+1), variants[index], amounts[index])
			destination.deliver(variants[index], undecided, uint32(index+1))
		}
	}
	destination.requireBalance("5")
}

func TestFollowUpNeedsTheRecordOfItsNonce(t *testing.T) {
	source, destination := newFormat4ChannelEnds(t)
	message := source.sendAmount(5)
	followUp := source.closeCopies()[0].returnAmount(1, message, "5")
	oldDelivery := destination.buildCall(DeliveryFunction, wire.Encode(destination.attest(1, followUp, undecided)))
	requirePrefix(t, destination.submit(1, oldDelivery), "REASON_CONTRACT_FAILED "+errUndeclaredFollowUp.Error())
}

// createChannel returns an end in the contract of c that only signer signs.
func (c *channelEnd) createChannel(signer string) *channel.End {
	location := channel.Location{Collection: c.env.Registry.collection, Contract: "bank"}
	keys := c.keys[strings.Count(signer, "second")].GroupKey
	return channel.Create(signer, []channel.Signer{{Name: signer, FirstReleaseKeys: [][]byte{keys}}}, [2]channel.Location{location, location})[0]
}

// Each signer's copy would send the goods on the channel that this signer attests alone.
func TestClosedCopiesSendNoGoodsOnTwoChannels(t *testing.T) {
	const refused = "REASON_COLLECTION_CLOSED the handler sends on channel"
	for choice, expected := range map[string]string{`ctx.get("mode") == "1"`: refused, `ctx.position < 100`: refused, `verdict["data"] == 5`: "applied"} {
		source, _ := newFormat4ChannelEnds(t)
		source.installReturn(`ctx.send("first" if `+choice+` else "second", "name", verdict["data"])`, source.createChannel("first"), source.createChannel("second"))
		message := source.sendAmount(5)
		for index, closed := range source.closeCopies() {
			closed.setMode(fmt.Sprint(index + 1))
			closed.env.Position += uint64(100 * index)
			owner := uint32(index + 1)
			requirePrefix(t, closed.forwardRejection(owner, 1, "name", message), "applied")
			requirePrefix(t, closed.forwardRejection(owner, 2, "name", message), expected)
			requirePrefix(t, closed.submit(owner, closed.buildDelivery(owner, message, rejected)), expected)
		}
	}
}

func TestVersionOfClosedCopyKeepsTheSignersOfItsChannels(t *testing.T) {
	source, _ := newFormat4ChannelEnds(t)
	source.env.RejectsMessages = true
	renamed := strings.Replace(source.FormatDeclaration(), `"second"`, `"third"`, 1)
	if result := source.approve(1, "bank", bankSource+renamed); result.Reason != wire.Reason_REASON_COLLECTION_CLOSED {
		t.Errorf("the approval of other signers has the result %v", result)
	}
}

// installRoute installs a version whose handler of a verdict declares a message on each of declared, and sends the amount on the last.
func (c *channelEnd) installRoute(ends []*channel.End, declared ...string) {
	source, keys := bankSource+c.FormatDeclaration(), ""
	for _, end := range ends {
		source += end.FormatDeclaration()
	}
	for _, name := range declared {
		keys += fmt.Sprintf(`send(%q, "name"), `, name)
	}
	if len(declared) > 0 {
		source = strings.NewReplacer(
			`def settle_keys(verdict): return [`, `def settle_keys(verdict): return [`+keys,
			`add(ctx, 0 if verdict["accepted"] else verdict["data"])`, fmt.Sprintf(`ctx.send(%q, "name", verdict["data"])`, declared[len(declared)-1]),
		).Replace(source)
	}
	if result := c.install("bank", source); result.Verdict != wire.Verdict_VERDICT_APPLIED {
		c.t.Fatal(result)
	}
}

// The channels "first" and "second" have one signer each, so their destinations would both accept the goods.
func TestVersionsOfClosedCopiesSendGoodsOnOneChannel(t *testing.T) {
	for _, test := range []struct {
		// commonRoute is the argument of installRoute before the closure. expected lists where the later versions can send.
		commonRoute []string
		expected    string
	}{{nil, "[c]"}, {[]string{"first"}, "[first]"}, {[]string{"second"}, "[second]"}, {[]string{"first", "second"}, "[]"}} {
		source, _ := newFormat4ChannelEnds(t)
		ends := []*channel.End{source.createChannel("first"), source.createChannel("second")}
		source.installRoute(ends, test.commonRoute...)
		message, commonSource, sentChannels := source.sendAmount(5), source.getInstalledSource(), []string{}
		for _, name := range []string{"c", "first", "second"} {
			closed := source.closeCopies()[0]
			// Neither an expiry of the replaced versions nor a reload may make one of the copy's own versions the common one.
			for range 3 {
				closed.installRoute(ends, name)
				closed.env.TimestampNs += 2 * int64(VersionRetention)
				closed.install("bank", closed.getInstalledSource()+"# next\n")
			}
			closed.env.Registry = require.Value(NewRegistry(source.env.Registry.directory, source.env.Registry.collection).Reload(closed.loadRecord))
			if result := closed.submit(1, closed.buildDelivery(1, message, rejected)); result == "applied" {
				sentChannels = append(sentChannels, name)
			} else {
				requirePrefix(t, result, "REASON_COLLECTION_CLOSED the handler sends on channel")
				closed.install("bank", commonSource)
				closed.deliver(message, rejected, 1)
			}
		}
		if fmt.Sprint(sentChannels) != test.expected {
			t.Errorf("after a version that declares %v, the copies send on %v, expected %s", test.commonRoute, sentChannels, test.expected)
		}
	}
}

// Two halves of the members that close separately need not agree on the last block, which here installs a version.
func TestUpgradeInFlightAtSeparateClosuresSendsGoodsTwiceOnlyInFormat4(t *testing.T) {
	requireViolationOnlyInFormat4(t, "each copy has sent", sendAfterUpgradeInFlight)
}

// requireViolationOnlyInFormat4 runs findViolation with a source of each format from 4 on, and a destination of format 4.
func requireViolationOnlyInFormat4(t *testing.T, expected string, findViolation func(source, destination *channelEnd) error) {
	ledgertest.RunFromFormat(t, ledger.Format4, func(t *testing.T, format ledger.Format) {
		source, destination := newFormat4ChannelEnds(t)
		source.env.Rules = format.GetRules()
		if violation := findViolation(source, destination); format == ledger.Format4 {
			require.ExpectFailure(t, violation, expected)
		} else {
			require.NoError(t, violation)
		}
	})
}

func sendAfterUpgradeInFlight(source, _ *channelEnd) error {
	ends := []*channel.End{source.createChannel("first"), source.createChannel("second")}
	source.installRoute(ends, "first")
	message, copies := source.sendAmount(5), source.closeCopies()
	copies[1].env.RejectsMessages = false
	copies[1].installRoute(ends, "second")
	copies[1].env.RejectsMessages = true
	violation := errors.New("each copy has sent the goods on its owner's channel")
	for index, closed := range copies {
		owner := uint32(index + 1)
		if closed.submit(owner, closed.buildDelivery(owner, message, rejected)); closed.getMessageRecord(ends[index].BuildOutboxKey("name")).Id == nil {
			violation = nil
		}
	}
	return violation
}

// The copies can have different variants of a follow-up, from which one version would select different channels.
func TestVerdictOfFollowUpSendsOnlyOnItsChannel(t *testing.T) {
	for route, expected := range map[string]string{"c": "applied", "first": "REASON_COLLECTION_CLOSED the handler sends on channel"} {
		source, _ := newFormat4ChannelEnds(t)
		source.installReturn(`ctx.send("c" if verdict["data"] == 5 else "`+route+`", "name", 6)`, source.createChannel("first"), source.createChannel("second"))
		message, closed := source.sendAmount(5), source.closeCopies()[0]
		closed.deliver(message, rejected, 1)
		requirePrefix(t, closed.submit(1, closed.buildDelivery(1, closed.getMessageRecord(closed.BuildOutboxKey("name")), rejected)), expected)
	}
}

func (c *channelEnd) getInstalledSource() string {
	return string(c.systemRecords[string(buildSourceKey(getInstalledDigest(c.env.Registry.manifest.Contracts[0])))])
}

// The handler reads a record, which differs in its second run.
func TestRestoredCopySendsGoodsTwiceOnlyInFormat4(t *testing.T) {
	requireViolationOnlyInFormat4(t, "is 10", sendAgainAfterRestore)
}

func sendAgainAfterRestore(source, destination *channelEnd) error {
	message := source.sendAmount(5)
	for _, name := range []string{"name", "other"} {
		for index, restored := range source.closeCopies() {
			owner := uint32(index + 1)
			restored.install("bank", strings.NewReplacer(
				`def settle_keys(verdict): return [`, `def settle_keys(verdict): return [send("c", "name"), send("c", "other"), `,
				`add(ctx, 0 if verdict["accepted"] else verdict["data"])`, `ctx.send("c", ctx.get("mode"), verdict["data"])`,
			).Replace(bankSource)+restored.FormatDeclaration())
			restored.setMode(name)
			for _, signer := range []uint32{1, 2} {
				restored.forwardRejection(owner, signer, "name", message)
			}
			if sent := restored.getMessageRecord(restored.BuildOutboxKey(name)); channel.IsFollowUpNonce(sent.Nonce) {
				destination.deliver(sent, undecided, owner)
			}
		}
		source.restartWithMembers(2)
	}
	if balance := string(destination.records["falsebalance"].GetData()); balance != "5" && balance != "" {
		return fmt.Errorf("the balance is %s after both runs", balance)
	}
	return nil
}

// Only one copy has the last block before the closures, whose verdict sends an ordinary message. Only follow-ups time out.
func TestVerdictInFlightAtSeparateClosuresLeavesMessageOpen(t *testing.T) {
	source, destination := newFormat4ChannelEnds(t)
	source.installReturn(`ctx.send("c", "name", verdict["data"])`)
	message := source.sendAmount(5)
	source.deliver(message, rejected, 1)
	ahead := source.closeCopies()[0]
	ahead.env.RejectsMessages = false
	ahead.deliver(message, rejected, 2)
	ahead.env.RejectsMessages = true
	sent := ahead.getMessageRecord(ahead.BuildOutboxKey("name"))
	for range 3 {
		destination.deliver(sent, undecided, 1)
		destination.env.TimestampNs += int64(FollowUpTimeout)
	}
	destination.requireVerdict(sent, undecided)
}
