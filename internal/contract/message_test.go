package contract

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/channel"
	"pinegate.example/cordon/internal/contract/script"
	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

// bankSource sends amounts. Its handlers refuse, fail or loop while the record "mode" says so.
const bankSource = `
def add(ctx, amount):
    ctx.put_json("balance", (ctx.get_json("balance") or 0) + amount)
    mode = ctx.get("mode")
    if mode == "refuse" or ctx.company + ctx.client + ctx.role and mode == "anonymous":
        refuse("closed")
    while mode == "loop":
        pass
def pay_keys(args): return [write("balance"), read("mode"), send("c", args[0])]
def pay(ctx, args):
    add(ctx, -args[1])
    ctx.send("c", args[0], args[1])
def receive_keys(message): return [write("balance"), read("mode")]
def receive(ctx, message): add(ctx, message["data"])
def settle_keys(verdict): return [write("balance"), read("mode")]
def settle(ctx, verdict): add(ctx, 0 if verdict["accepted"] else verdict["data"])
def burn_keys(args): return []
def burn(ctx, args):
    while args > 0:
        args -= 1
on_message(receive)
on_verdict(settle)
`

// channelEnd is one of two collections of the companies 1 and 2, which both sign the channel c.
type channelEnd struct {
	*testChain
	*channel.End
	t       *testing.T
	keys    *[2]crypto.ThresholdKeys
	records map[string]*wire.Value
}

func newChannelEnds(t *testing.T) (source, destination *channelEnd) {
	var keys [2]crypto.ThresholdKeys
	var signers []channel.Signer
	var ends [2]*channelEnd
	var locations [2]channel.Location
	for index, name := range []string{"first", "second"} {
		keys[index] = require.Value(crypto.GenerateThresholdKeys(rand.Reader, 1, 1))
		signers = append(signers, channel.Signer{Name: name, FirstReleaseKeys: [][]byte{keys[index].GroupKey}})
		ends[index] = &channelEnd{testChain: newTestChain(), t: t, keys: &keys, records: map[string]*wire.Value{}}
		registry := ends[index].env.Registry
		registry.collection.Name, registry.directory.Suite, registry.directory.ShardCount = fmt.Sprint("collection", index), crypto.NewSuite(), 1
		locations[index] = channel.Location{Collection: registry.collection, Contract: "bank"}
	}
	for index, end := range channel.Create("c", signers, locations) {
		ends[index].End = end
		if result := ends[index].install("bank", bankSource+end.FormatDeclaration()); result.Verdict != wire.Verdict_VERDICT_APPLIED {
			t.Fatal(result)
		}
	}
	return ends[0], ends[1]
}

func (c *channelEnd) buildCall(function string, arguments any) *wire.Call {
	installed := c.env.Registry.installed["bank"]
	call := &wire.Call{Contract: "bank", Version: installed.version, Function: function, Arguments: require.Value(json.Marshal(arguments))}
	_, _ = DeclareCallKeys(call, installed.program, "", nil) // A forged call is sent without keys.
	return call
}

// submit returns "applied", or the reason and the message.
func (c *channelEnd) submit(company uint32, calls ...*wire.Call) string {
	var operations []*wire.Operation
	for _, call := range calls {
		operations = append(operations, &wire.Operation{Kind: &wire.Operation_Call{Call: call}})
	}
	transaction := parseOperations(c.t, operations)
	var values []*wire.Value
	for _, key := range transaction.Keys {
		values = append(values, c.records[fmt.Sprint(key.IsMessage, string(key.Name))])
	}
	c.env.Position, c.env.Caller.Company = c.env.Position+1, company
	effect := transaction.ComputeEffect(&c.env, values)
	result, writes := effect.Result, effect.Writes
	c.env.Registry = cmp.Or(effect.Registry, c.env.Registry)
	for _, write := range writes {
		key := transaction.Keys[write.KeyIndex]
		c.records[fmt.Sprint(key.IsMessage, string(key.Name))] = write.Value
	}
	if result.Verdict != wire.Verdict_VERDICT_APPLIED {
		return fmt.Sprintf("%v %s", result.Reason, result.Message)
	}
	return "applied"
}

func (c *channelEnd) setMode(mode string) {
	c.records["falsemode"] = &wire.Value{Exists: true, Data: []byte(mode)}
}

func (c *channelEnd) getMessageRecord(key []byte) *wire.MessageRecord {
	record := &wire.MessageRecord{}
	require.NoError(c.t, record.UnmarshalVT(c.records["true"+string(key)].GetData()))
	return record
}

func (c *channelEnd) requireBalance(expected string) {
	c.t.Helper()
	if actual := string(c.records["falsebalance"].GetData()); actual != expected {
		c.t.Fatalf("the balance is %q, expected %q", actual, expected)
	}
}

func (c *channelEnd) requireVerdict(message *wire.MessageRecord, expected wire.MessageVerdict) {
	c.t.Helper()
	if actual := c.getMessageRecord(channel.BuildInboxKey(message.Id)).Verdict; actual != expected {
		c.t.Fatalf("got %v, expected %v", actual, expected)
	}
}

func (c *channelEnd) sendAmount(amount int) *wire.MessageRecord {
	requirePrefix(c.t, c.submit(1, c.buildCall("pay", []any{"name", amount})), "applied")
	return c.getMessageRecord(c.BuildOutboxKey("name"))
}

// attest returns company's delivery to c of message, or of its verdict.
func (c *channelEnd) attest(company uint32, message *wire.MessageRecord, verdict wire.MessageVerdict) *wire.MessageDelivery {
	attestation := c.attestLeaf(company, channel.ComputeLeaf(message.Id, verdict))
	return &wire.MessageDelivery{Address: c.GetAddress(), Nonce: message.Nonce, Data: message.Data, Name: "name", Verdict: verdict, Attestation: attestation}
}

func (c *channelEnd) attestLeaf(company uint32, leaf ledger.Hash) *wire.MessageAttestation {
	keys := c.keys[company-1]
	tree := channel.NewTree([]ledger.Hash{leaf}, ledger.Hash{})
	statement := wire.Encode(&wire.Statement{Sequence: 1, MessageRoot: new(tree.GetRoot())[:]})
	return &wire.MessageAttestation{
		Company: company, Path: tree.FindPath(leaf), StatementDigest: new(ledger.ComputeStatementDigest(statement))[:], FirstReleaseKeys: [][]byte{keys.GroupKey},
		Signature: require.Value(crypto.NewSuite().NewShareSigner(keys.Shares[0])).Sign(ledger.FrameStatement(statement)),
	}
}

func (c *channelEnd) buildDelivery(company uint32, message *wire.MessageRecord, verdict wire.MessageVerdict) *wire.Call {
	options := &wire.DeliveryOptions{DeclaresNonce: verdict == undecided && channel.IsFollowUpNonce(message.Nonce) && c.env.Rules.DecidesFollowUpsOnce}
	return c.buildCall(DeliveryFunction, wire.AppendEncoded(wire.Encode(c.attest(company, message, verdict)), options))
}

func (c *channelEnd) deliver(message *wire.MessageRecord, verdict wire.MessageVerdict, companies ...uint32) {
	c.t.Helper()
	for _, company := range companies {
		requirePrefix(c.t, c.submit(company, c.buildDelivery(company, message, verdict)), "applied")
	}
}

func TestEverySignerMustAttestTheSameMessageAndVerdict(t *testing.T) {
	source, destination := newChannelEnds(t)
	message := source.sendAmount(5)
	requirePrefix(t, source.submit(1, source.buildCall("pay", []any{"name", 1})), `REASON_CONTRACT_REFUSED message "name" on channel "c" still awaits`)
	destination.setMode("anonymous")
	destination.deliver(message, undecided, 1, 1)
	destination.deliver(source.BuildMessage("name", source.env.Position-1, []byte("500")), undecided, 2)
	destination.requireBalance("")
	destination.deliver(message, undecided, 2, 1, 2)
	destination.requireBalance("5")
	destination.requireVerdict(message, accepted)

	source.deliver(message, rejected, 2, 2)
	source.deliver(message, accepted, 1)
	requirePrefix(t, source.submit(1, source.buildCall("pay", []any{"name", 1})), "REASON_CONTRACT_REFUSED")
	source.deliver(message, accepted, 2)
	source.requireBalance("-5")
	source.sendAmount(1)
}

func TestRejectionIsPermanentAndRefundsOnce(t *testing.T) {
	for _, mode := range []string{"refuse", "loop"} {
		source, destination := newChannelEnds(t)
		message := source.sendAmount(5)
		destination.setMode(mode)
		destination.deliver(message, undecided, 1, 2)
		destination.setMode("")
		destination.deliver(message, undecided, 1, 2)
		destination.requireVerdict(message, rejected)
		destination.requireBalance("")

		source.setMode(mode)
		source.deliver(message, rejected, 1)
		requirePrefix(t, source.submit(2, source.buildDelivery(2, message, rejected)), "REASON_CONTRACT_")
		source.setMode("")
		source.deliver(message, rejected, 2, 1, 2)
		source.requireBalance("0")

		// The old verdict does not settle an equal message under the same name.
		source.sendAmount(5)
		source.deliver(message, rejected, 1, 2)
		source.requireBalance("-5")
	}
}

func TestForgedDeliveryChangesNothing(t *testing.T) {
	source, destination := newChannelEnds(t)
	otherSource, otherDestination := newChannelEnds(t)
	message := source.sendAmount(5)
	destination.deliver(message, undecided, 1)
	valid := destination.attest(2, message, undecided)
	for name, forge := range map[string]func(*wire.MessageDelivery){
		"data":           func(d *wire.MessageDelivery) { d.Data = []byte("6") },
		"nonce":          func(d *wire.MessageDelivery) { d.Nonce[0]++ },
		"address":        func(d *wire.MessageDelivery) { d.Address = source.GetAddress() },
		"verdict":        func(d *wire.MessageDelivery) { d.Verdict = rejected },
		"no verdict":     func(d *wire.MessageDelivery) { d.Verdict = 3 },
		"no attestation": func(d *wire.MessageDelivery) { d.Attestation = nil },
		"company":        func(d *wire.MessageDelivery) { d.Attestation.Company = 1 },
		"shard":          func(d *wire.MessageDelivery) { d.Attestation.Shard = 1 },
		"index":          func(d *wire.MessageDelivery) { d.Attestation.Path[0]++ },
		"no path":        func(d *wire.MessageDelivery) { d.Attestation.Path = nil },
		"short path":     func(d *wire.MessageDelivery) { d.Attestation.Path = d.Attestation.Path[:33] },
		"statement":      func(d *wire.MessageDelivery) { d.Attestation.StatementDigest[0]++ },
		"other signer":   func(d *wire.MessageDelivery) { d.Attestation = destination.attest(1, message, undecided).Attestation },
		"other key": func(d *wire.MessageDelivery) {
			d.Attestation = otherDestination.attest(2, message, undecided).Attestation
		},
		"other channel": func(d *wire.MessageDelivery) {
			proto.Reset(d)
			proto.Merge(d, destination.attest(2, otherSource.sendAmount(5), undecided))
		},
		"reflection": func(d *wire.MessageDelivery) {
			proto.Reset(d)
			proto.Merge(d, destination.attest(2, destination.BuildMessage("name", 1, []byte("5")), undecided))
		},
	} {
		forged := proto.CloneOf(valid)
		forge(forged)
		requirePrefix(t, name+" "+destination.submit(2, destination.buildCall(DeliveryFunction, wire.Encode(forged))), name+" REASON_CONTRACT_FAILED")
	}
	requirePrefix(t, destination.submit(2, destination.buildCall("receive", map[string]int{"data": 5})), "REASON_CONTRACT_FAILED bank.star has no entry point")
	destination.requireBalance("")

	// An attestation of the message, or of its acceptance, is none of its rejection.
	for _, verdict := range []wire.MessageVerdict{undecided, accepted} {
		forged := source.attest(1, message, verdict)
		forged.Verdict = rejected
		requirePrefix(t, source.submit(1, source.buildCall(DeliveryFunction, wire.Encode(forged))), "REASON_CONTRACT_FAILED the attestation's signature")
	}
}

func TestDeliveringClientCannotCauseRejectionOrRepetition(t *testing.T) {
	source, destination := newChannelEnds(t)
	message := source.sendAmount(5)
	destination.deliver(message, undecided, 1)
	for _, falsify := range []func(*wire.Call){
		func(c *wire.Call) { c.Keys[0] = []byte("other") },
		func(c *wire.Call) { c.Keys[2] = channel.BuildInboxKey([]byte("other")) },
		func(c *wire.Call) { c.Collections[2] = 0 },
		func(c *wire.Call) { c.Keys[3] = channel.BuildGenerationKey(2, 1) },
		func(c *wire.Call) { c.Keys, c.Written, c.Collections = c.Keys[2:], c.Written[2:], c.Collections[2:] },
		func(c *wire.Call) { c.Keys, c.Written, c.Collections = nil, nil, nil },
	} {
		call := destination.buildDelivery(2, message, undecided)
		falsify(call)
		requirePrefix(t, destination.submit(2, call), "REASON_CONTRACT_FAILED the keys of the call")
	}
	destination.setMode("loop")
	requirePrefix(t, destination.submit(2, destination.buildCall("burn", 1000)), "applied")
	burn := destination.buildCall("burn", 1000*(script.MaxSteps*3/4)/destination.env.UsedSteps)
	requirePrefix(t, destination.submit(2, burn), "applied")
	requirePrefix(t, destination.submit(2, burn, destination.buildDelivery(2, message, undecided)), "REASON_CONTRACT_FAILED")
	destination.env.Steps = script.MaxHandlerSteps
	requirePrefix(t, destination.submit(2, destination.buildDelivery(2, message, undecided)), "REASON_BLOCK_STEPS_EXHAUSTED")
	destination.requireVerdict(message, undecided)

	destination.setMode("")
	call := destination.buildDelivery(2, message, undecided)
	requirePrefix(t, destination.submit(2, call, call), "applied")
	destination.requireBalance("5")
	if used := destination.env.UsedSteps; used < signatureSteps || used >= 2*signatureSteps {
		t.Errorf("two deliveries with one signature used %d steps", used)
	}
}

func TestReplacedReleaseKeyAttestsNothing(t *testing.T) {
	for _, isAnnounced := range []bool{false, true} {
		source, destination := newChannelEnds(t)
		message, suite := source.sendAmount(5), crypto.NewSuite()
		destination.deliver(message, undecided, 1)
		retired := destination.attest(2, message, undecided)
		seed, publicKey, err := crypto.GenerateSigningKey(rand.Reader)
		require.NoError(t, err)
		destination.env.Registry.directory.FindCompany(2).Authority = require.Value(suite.NewVerifier(publicKey))
		destination.keys[1] = require.Value(crypto.GenerateThresholdKeys(rand.Reader, 1, 1))
		submitCertified := func(authoritySeed []byte) string {
			current := destination.attest(2, source.BuildMessage("other", 1, []byte("1")), undecided)
			certificate := ledger.CertifyReleaseKey(require.Value(suite.NewSigner(authoritySeed)), ledger.ClusterID{Company: 2},
				&wire.ClusterKeys{ReleaseKey: destination.keys[1].GroupKey, ShareGeneration: 1})
			current.Attestation.FirstReleaseKeys, current.Attestation.KeyCertificate = retired.Attestation.FirstReleaseKeys, wire.Encode(certificate)
			if isAnnounced {
				current.Nonce, current.Data, current.Attestation.Path = message.Nonce, message.Data, nil
			}
			return destination.submit(2, destination.buildCall(DeliveryFunction, wire.Encode(current)))
		}
		requirePrefix(t, submitCertified(make([]byte, len(seed))), "REASON_CONTRACT_FAILED the attestation's key certificate")
		requirePrefix(t, submitCertified(seed), "applied")
		requirePrefix(t, destination.submit(2, destination.buildCall(DeliveryFunction, wire.Encode(retired))), "REASON_CONTRACT_FAILED "+errRetiredKey.Error())
		destination.requireBalance("")
	}
}

func TestMessageKeyMustBeDeclaredAsOne(t *testing.T) {
	source, _ := newChannelEnds(t)
	call := source.buildCall("pay", []any{"name", 5})
	call.Collections = nil
	requirePrefix(t, source.submit(1, call), "REASON_CONTRACT_FAILED the keys of the call")

	call.Collections, call.Keys[2] = []uint64{0, 0, messageCollection}, []byte{manifestTag}
	scan := &wire.Query{Kind: &wire.Query_Scan{Scan: &wire.ScanQuery{}}}
	get := &wire.Query{Kind: &wire.Query_Get{Get: &wire.GetQuery{Keys: splitKeys("mo o")}}}
	for _, body := range []*wire.Transaction{
		{Operations: []*wire.Operation{{Kind: &wire.Operation_Call{Call: call}}}}, {Query: scan, Inspection: &wire.Inspection{}}, {Query: get, Inspection: &wire.Inspection{}},
	} {
		body.IdempotencyKey = []byte("k")
		if _, err := Parse(wire.Encode(body)); err == nil {
			t.Errorf("%v reaches other system records", body)
		}
	}
}

func TestChannelIsInstalledOnlyWhereItWasCreated(t *testing.T) {
	source, destination := newChannelEnds(t)
	declaration := source.FormatDeclaration()
	requirePrefix(t, destination.approve(1, "bank", bankSource+declaration).Message, `channel "c" was created for another`)
	requirePrefix(t, source.approve(1, "other", bankSource+declaration).Message, `channel "c" was created for another`)
	requirePrefix(t, source.approve(1, "bank", strings.Replace(declaration, "first", "second", 1)).Message, `channel "c" was created for another`)
	requirePrefix(t, source.approve(1, "bank", declaration+strings.Replace(declaration, `"c"`, `"d"`, 1)).Message, "bank.star:2:8: in <toplevel>: channel: the name or the key")

	location := channel.Location{Collection: source.env.Registry.collection, Contract: "bank"}
	foreign := channel.Create("c", []channel.Signer{{Name: "third"}}, [2]channel.Location{location, location})[0]
	requirePrefix(t, source.approve(1, "bank", foreign.FormatDeclaration()).Message, `signer "third"`)
}

func TestFormat2HasNoMessageFunctions(t *testing.T) {
	chain := newTestChain()
	chain.env.Rules = ledger.Format2.GetRules()
	requirePrefix(t, chain.approve(1, "bank", "on_message(len)").Message, "bank.star:1:1: undefined: on_message")
	requirePrefix(t, chain.approve(1, "bank", "def f(ctx): ctx.send()").Message, "bank.star:1:17: no type has a method send")
}

func TestRestartStopsMessagesUntilTheNextVersion(t *testing.T) {
	source, destination := newChannelEnds(t)
	message := source.sendAmount(5)
	destination.env.Restarts, destination.env.Position = ledger.Restarts{{LastPosition: destination.env.Position, NextPosition: 1000}}, 1000
	for _, call := range []*wire.Call{destination.buildCall("pay", []any{"other", 1}), destination.buildDelivery(1, message, undecided)} {
		requirePrefix(t, destination.submit(1, call), "REASON_CONTRACT_FAILED a restore")
	}
	requirePrefix(t, destination.submit(1, destination.buildCall("burn", 1)), "applied")
	destination.install("bank", bankSource+"# Reconciled.\n"+destination.FormatDeclaration())
	destination.deliver(message, undecided, 1, 2)
	destination.sendAmount(1)
	destination.requireBalance("4")
}

func TestRemovedSignerStopsNewMessagesOnly(t *testing.T) {
	source, _ := newChannelEnds(t)
	message := source.sendAmount(5)
	source.deliver(message, rejected, 2)
	source.env.RemovedMembers = []uint32{2}
	requirePrefix(t, source.submit(1, source.buildCall("pay", []any{"other", 1})), `REASON_CONTRACT_FAILED channel "c" is closed`)
	source.deliver(message, rejected, 1)
	source.requireBalance("0")
}

func TestClosedCollectionRejectsOnlyUndecidedMessages(t *testing.T) {
	for signerCount, expected := range []wire.MessageVerdict{rejected, rejected, accepted} {
		source, destination := newChannelEnds(t)
		message := source.sendAmount(5)
		destination.deliver(message, undecided, []uint32{1, 2}[:signerCount]...)
		source.env.RejectsMessages, destination.env.RejectsMessages, source.env.Rules = true, true, ledger.Format3.GetRules()
		destination.deliver(message, undecided, 1, 2)
		destination.requireVerdict(message, expected)
		destination.requireBalance(map[wire.MessageVerdict]string{accepted: "5"}[expected])
		requirePrefix(t, source.submit(1, source.buildDelivery(1, message, expected)), "REASON_COLLECTION_CLOSED")
	}
}

func TestAttestationNeedsTheAuthorityKeyOfItsBlock(t *testing.T) {
	suite, seeds := crypto.NewSuite(), [][]byte{bytes.Repeat([]byte{1}, crypto.SeedSize), bytes.Repeat([]byte{2}, crypto.SeedSize)}
	for logEpoch := range uint32(2) {
		source, destination := newChannelEnds(t)
		company := destination.env.Registry.directory.FindCompany(2)
		manifest := &wire.Company{Id: 2, Name: company.Name, AuthorityKey: require.Value(crypto.DerivePublicKey(seeds[0]))}
		manifest.LaterAuthorities = []*wire.Authority{{AuthorityKey: require.Value(crypto.DerivePublicKey(seeds[1]))}}
		parameters := &wire.Parameters{ConsortiumId: make([]byte, 16), ShardCount: 1, CheckpointBytes: ledger.DefaultCheckpointBytes}
		*company = *require.Value(ledger.NewDirectory(&wire.Directory{Parameters: parameters, Companies: []*wire.Company{manifest}}, suite)).Companies[0]
		destination.env.AuthorityEpochs = ledger.AuthorityEpochs{{Company: 2, Epoch: logEpoch}}
		message := source.sendAmount(5)
		firstKeys := destination.attest(2, message, undecided).Attestation.FirstReleaseKeys
		destination.keys[1] = require.Value(crypto.GenerateThresholdKeys(rand.Reader, 1, 1))
		submitCertified := func(seed []byte) string {
			delivery := destination.attest(2, message, undecided)
			delivery.Attestation.FirstReleaseKeys, delivery.Attestation.KeyCertificate = firstKeys, wire.Encode(ledger.CertifyReleaseKey(
				require.Value(suite.NewSigner(seed)), ledger.ClusterID{Company: 2}, &wire.ClusterKeys{ReleaseKey: destination.keys[1].GroupKey, ShareGeneration: 1}))
			return destination.submit(2, destination.buildCall(DeliveryFunction, wire.Encode(delivery)))
		}
		requirePrefix(t, submitCertified(seeds[1-logEpoch]), "REASON_CONTRACT_FAILED the attestation's key certificate")
		requirePrefix(t, submitCertified(seeds[logEpoch]), "applied")
	}
}
