package main

func init() {
	const message, channel = "internal/contract/message.go", "internal/channel/"
	const departure, attestation = "internal/contract/departure.go", "internal/executor/apply/attestation.go"
	mutations = append(mutations, []mutation{
		disable("Transfer: the attestation's signature", message, "!check.Verify(e.Registry.directory.Suite)"),
		disable("Transfer: the signer's keys", channel+"attestation.go", "!e.HasKeysOf(Signer{company.Name, attestation.GetFirstReleaseKeys()})"),
		disable("Transfer: a replaced release key", "internal/contract/release_key.go", "uint64(generation) < highest"),
		disable("Transfer: a message is received once", message, "record.Signers&signerBit != 0"),
		{"Transfer: every signer attests a message", message, "len(d.end.ListMissingSigners(record.Signers)) == 0", "true"},
		disable("Transfer: every signer attests a verdict", message, "len(d.end.ListMissingSigners(*signers)) > 0"),
		disable("Transfer: a verdict settles only its message", message, "!bytes.Equal(record.Id, d.messageID)"),
		disable("Transfer: false keys cause no rejection", message, "e.callRecords.hasFalseKeys"),
		disable("Transfer: a lack of steps causes no rejection", message, "!hasFullBudget"),
		{"Transfer: an end has one location", channel + "end.go", "return bytes.Equal(e.key.Address, e.computeAddress(location))", "return true"},
		{"Transfer: an ID covers the direction", channel + "message.go", "e.id[:], recipientAddress, nonce", "e.id[:], nonce"},
		{"Transfer: an undecided message has no leaf", channel + "message.go", " && record.Verdict != wire.MessageVerdict_MESSAGE_VERDICT_UNSPECIFIED", ""},
		disable("Transfer: no message record in format 2", "internal/submission/opened.go", "!header.GetRules().HasMessages"),
		disable("Transfer: a restart stops messages", "internal/contract/message.go", "installed.position < e.Restarts.GetPosition()"),
		disable("Transfer: a removed signer closes its channels", "internal/contract/message.go", "len(removed) > 0"),
		disable("Transfer: a departed signer closes its channel", message, "bytes.Equal(end.GetAddress(), departure.Address)"),
		{"Transfer: a client uses no attestation of a minority's copy", "client/message_requests.go", "len(target.Committee) > 1", "false"},
		{"Transfer: a minority's copy attests nothing", departure, "isClosedByMinority && env.Rules.AttestsOnlyCommonState", "false"},
		disable("Transfer: a copy attests only the departure from its own end", departure, "!registry.isChannelInstalled[string(address)]"),
		disable("Transfer: an attested message is not refunded", departure, "e.records[d.refundReferences[index]].GetPosition() >= record.SentPosition"),
		disable("Transfer: a message from before a restart is not refunded", departure, "record.SentPosition <= departure.RestartPosition"),
		disable("Transfer: a refund sees the markers of its section", attestation, "slot != plan.NoSlot"),
		disable("Transfer: a departure's block attests no refund", attestation, "departure.Position >= r.Block.Header.FirstPosition"),
		disable("Transfer: a departed signer attests no message", departure, "registry.hasDeparted(company.Name, decoded)"),
		{"Transfer: only a closed copy takes a forwarded verdict", message, "e.isOwnCopy() && d.options.IsForwarded", "d.options.IsForwarded"},
		{"Transfer: a term's first block attests nothing", "internal/executor/release/attest.go", " && parent.Term == header.Term", " && parent != nil"},
		disable("Transfer: a closed copy sends nothing", "internal/contract/closed_copy.go", "e.Rules.SendsOnlyFromMajority"),
		disable("Transfer: no follow-up arrives in format 5", "internal/contract/format4_follow_up.go", "e.Rules.SendsOnlyFromMajority"),
		{"Transfer: half of the members are no majority", "internal/ledger/membership.go", " && !parent.GetRules().SendsOnlyFromMajority", ""},
		disable("Transfer: a client carries no follow-up", "client/majority_rule.go", "channel.IsFollowUpNonce(sent.record.Nonce)"),
		{"Transfer: a client asks for a closure by half", "client/majority_rule.go", "len(target.Committee) == 1", "true"},
		disable("Transfer: a closed copy's version keeps the route", "internal/contract/format4_follow_up.go", "installed.commonProgram != nil"),
		disable("Transfer: a follow-up stays on its channel", "internal/contract/format4_follow_up.go", "end != d.end"),
		{"Transfer: a restored closed source sends nothing", message, "return end.HasOutboxKey(handlerKeys)", "return false"},
	}...)
}
