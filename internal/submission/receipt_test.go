package submission_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/wire"
)

// advanceAll commits one transaction in "all".
func (f *fixture) advanceAll() {
	sealed := require.Value(f.identity.Seal(f.newSession(f.all), f.newDraft(buildIncrement("k"))))
	f.ExecuteBlock(require.Value(ledger.ParseSubmission(f.all, sealed.Encoded)))
}

func (f *fixture) signReply(reply []byte) *wire.Receipts {
	bundle := &wire.Bundle{Submissions: []*wire.SubmissionReplies{{Replies: [][]byte{reply}}}}
	return f.SignBundle(f.private.ID, f.newDraft().Cluster, bundle)[0]
}

func TestRetryGetsOriginalOutcome(t *testing.T) {
	f := newFixture(t)
	sealed := f.sealTransactions(buildIncrement("a"), buildIncrement("b"))
	first := f.executeAndVerify(sealed)
	f.advanceAll()
	f.session = f.newSession(f.private)
	for _, receipt := range []*submission.Receipt{&first[1], &f.executeAndVerify(sealed)[1], &f.executeAndVerify(f.sealTransactions(buildIncrement("b")))[0]} {
		if string(receipt.Result.Values[0].Data) != "2" || receipt.Position != 2 || !slices.Equal(receipt.DependencyPositions, []uint64{0, 0}) {
			t.Errorf("got %v at %d%v, expected the first outcome", &receipt.Result, receipt.Position, receipt.DependencyPositions)
		}
	}
}

// Executions 5 and 15: a copy after the expiry has its own nonce and discloses nothing.
func TestExpiredCopyIsNotExecuted(t *testing.T) {
	f := newFixture(t)
	f.executeAndVerify(f.sealTransactions(buildIncrement("a")))
	draft := f.newDraft(buildIncrement("a"))
	draft.Expiry = draft.Now.Add(-time.Minute)
	receipt := &f.executeAndVerify(require.Value(f.identity.Seal(f.session, draft)))[0]
	if receipt.Result.Verdict != wire.Verdict_VERDICT_NOT_EXECUTED || len(receipt.DependencyPositions) > 0 || len(receipt.Result.Values) > 0 {
		t.Errorf("got %v with dependency positions %v", &receipt.Result, receipt.DependencyPositions)
	}
}

func TestReplyToAnotherRequestIsInvalid(t *testing.T) {
	f := newFixture(t)
	transaction := buildIncrement("a")
	sealed := f.sealTransactions(transaction)
	expired := f.newDraft(transaction)
	expired.Expiry = time.Unix(1, 0)
	for name, other := range map[string]*submission.Sealed{
		"other transaction": f.sealTransactions(buildIncrement("b")),
		"other envelope":    require.Value(f.identity.Seal(f.session, expired)),
		// A member that holds the collection key can use the client's session.
		"other client": require.Value(f.newIdentity(maker, &wire.Credential{}).Seal(f.session, f.newDraft(transaction))),
	} {
		if _, err := sealed.VerifyReceipts(f.Directory, f.executeSealed(other)); err == nil {
			t.Errorf("%s: receipts verified", name)
		}
	}
}

func TestReplyToEqualEarlierReadIsInvalid(t *testing.T) {
	f := newFixture(t)
	for _, reservedBytes := range []int{64, 2 * ledger.BytesPerEncapsulation} {
		draft := f.newDraft(buildRead(0))
		draft.ResultBytes = []int{reservedBytes}
		earlier, later := require.Value(f.identity.Seal(f.session, draft)), require.Value(f.identity.Seal(f.session, draft))
		message := f.executeSealed(earlier)
		require.Value(earlier.VerifyReceipts(f.Directory, message))
		message.SubmissionId = later.ID[:]
		if _, err := later.VerifyReceipts(f.Directory, message); err == nil {
			t.Errorf("a read that reserves %d bytes accepted the reply to an earlier submission of its draft", reservedBytes)
		}
	}
}

func TestOnlyExecutedTransactionHasValidProof(t *testing.T) {
	f := newFixture(t)
	executed := &f.executeAndVerify(f.sealTransactions(buildIncrement("a")))[0]
	withoutResult := submission.Disclosure{Request: true, Position: true}
	victimKey := require.Value(submission.VerifyProof(f.Directory, executed.BuildProof(withoutResult))).ClientKey
	impostor := f.newIdentity(rival, &wire.Credential{PublicKey: victimKey})
	forged := &f.executeAndVerify(require.Value(impostor.Seal(f.session, f.newDraft(buildIncrement("b")))))[0]
	conclusive := []submission.Disclosure{{Request: true, Result: true}, {Request: true, Dependencies: f.private.Dependencies}}
	for _, disclosure := range append(conclusive, withoutResult) {
		for index, receipt := range []*submission.Receipt{forged.ConvertToFormat1(f.signReply), forged} {
			if _, err := submission.VerifyProof(f.Directory, receipt.BuildProof(disclosure)); err == nil {
				t.Errorf("format %d: the proof %+v of an unauthenticated request verified", index+1, disclosure)
			}
		}
	}
	for _, disclosure := range append(conclusive, submission.Disclosure{Position: true}) {
		if _, err := submission.VerifyProof(f.Directory, executed.ConvertToFormat1(f.signReply).BuildProof(disclosure)); err != nil {
			t.Errorf("format 1: the proof %+v of an executed transaction is invalid: %v", disclosure, err)
		}
	}
}

func TestProvisionalRefusalHasNoValidProof(t *testing.T) {
	f := newFixture(t)
	call := &wire.Call{Contract: "c", Version: 1, Function: "pay", Keys: [][]byte{[]byte("counter")}, Written: []bool{true}}
	sealed := f.sealTransactions(buildTransaction("a", &wire.Operation{Kind: &wire.Operation_Call{Call: call}}))
	opener, header := f.Openers[f.private.ID], &ledger.Header{Dependencies: f.private.Dependencies}
	opened := opener.Open(require.Value(ledger.ParseSubmission(f.private, sealed.Encoded)))
	for _, reason := range []wire.Reason{wire.Reason_REASON_CONTRACT_UPGRADED, wire.Reason_REASON_IDEMPOTENCY_KEY_REUSED} {
		result := &wire.Result{Verdict: wire.Verdict_VERDICT_REFUSED, Reason: reason, Provisional: true}
		outcome := &wire.Outcome{Result: result, Position: 1, DependencyPositions: []uint64{0, 0}}
		message := f.signReply(opener.NewReplySealer(header).SealReply(opened, 0, 1, outcome))
		refusal := &require.Value(sealed.VerifyReceipts(f.Directory, message))[0]
		for index, receipt := range []*submission.Receipt{refusal.ConvertToFormat1(f.signReply), refusal} {
			proof := receipt.BuildProof(submission.Disclosure{Request: true, Result: true})
			if _, err := submission.VerifyProof(f.Directory, proof); err == nil {
				t.Errorf("format %d: the proof of a provisional %v verified", index+1, reason)
			}
		}
	}
}

func TestEveryByteOfReceiptsIsVerified(t *testing.T) {
	f := newFixture(t)
	sealed := f.sealTransactions(buildIncrement("a"), buildIncrement("b"))
	message := f.executeSealed(sealed)
	for fieldIndex, field := range slices.Concat([][]byte{message.Statement, message.Signature}, message.Replies, message.Paths) {
		for index := range field {
			field[index] ^= 1
			if _, err := sealed.VerifyReceipts(f.Directory, message); err == nil {
				t.Errorf("byte %d of field %d is not verified", index, fieldIndex)
			}
			field[index] ^= 1
		}
	}
}

func TestProofOpensOnlyChosenParts(t *testing.T) {
	f := newFixture(t)
	f.advanceAll()
	transaction := buildIncrement("confidential")
	receipt := &f.executeAndVerify(f.sealTransactions(buildIncrement("a"), transaction))[1]

	proof := receipt.BuildProof(submission.Disclosure{Dependencies: []ledger.CollectionID{f.all.ID}})
	disclosed := require.Value(submission.VerifyProof(f.Directory, proof))
	if disclosed.Result != nil || disclosed.Position != 0 || len(disclosed.Dependencies) != 1 || disclosed.Dependencies[f.all.ID] != 1 ||
		bytes.Contains(proof, transaction.IdempotencyKey) || bytes.Contains(proof, wire.Encode(&wire.DependencyOpening{Collection: uint64(f.pair.ID)})) {
		t.Errorf("partial proof disclosed %+v", disclosed)
	}

	proof = receipt.BuildProof(submission.Disclosure{Request: true, Result: true, Position: true, Dependencies: f.private.Dependencies})
	disclosed = require.Value(submission.VerifyProof(f.Directory, proof))
	if !bytes.Equal(disclosed.Transaction, transaction.Encoded) || string(disclosed.Result.Values[0].Data) != "2" || disclosed.Position != 2 {
		t.Errorf("full proof disclosed %+v", disclosed)
	}
	var decoded wire.ReceiptProof
	if err := decoded.UnmarshalVT(proof); err != nil {
		t.Fatal(err)
	}
	fields := [][]byte{decoded.Signature, decoded.Reply, decoded.ClientKey, decoded.Transaction, decoded.Dependencies[0].Salt}
	for _, part := range decoded.Parts {
		fields = append(fields, part.Data)
	}
	for index, field := range fields {
		field[len(field)-1] ^= 1
		if _, err := submission.VerifyProof(f.Directory, wire.Encode(&decoded)); err == nil {
			t.Errorf("field %d is not verified", index)
		}
		field[len(field)-1] ^= 1
	}
}

func FuzzReceiptsAndProofs(fuzz *testing.F) {
	f := newFixture(fuzz)
	sealed := f.sealTransactions(buildIncrement("a"))
	fuzz.Add(wire.Encode(f.executeSealed(sealed)))
	fuzz.Add(f.executeAndVerify(sealed)[0].BuildProof(submission.Disclosure{Request: true, Result: true, Dependencies: f.private.Dependencies}))
	fuzz.Fuzz(func(t *testing.T, encoded []byte) {
		var message wire.Receipts
		if message.UnmarshalVT(encoded) == nil {
			if receipts, err := sealed.OpenReceipts(&message); err == nil && receipts[0].Position != 1 {
				t.Fatal("accepted a forged position")
			}
		}
		if disclosed, err := submission.VerifyProof(f.Directory, encoded); err == nil && disclosed.Position > 1 {
			t.Fatal("accepted a forged position")
		}
	})
}

func BenchmarkClient(b *testing.B) {
	f := newFixture(b)
	transaction := buildIncrement("k")
	sealed := f.sealTransactions(transaction)
	message := f.executeSealed(sealed)
	b.Run("Seal", func(b *testing.B) {
		draft := f.newDraft(transaction)
		draft.ResultBytes = []int{44} // The SDK reserves this for one integer.
		for b.Loop() {
			require.Value(f.identity.Seal(f.session, draft))
		}
	})
	b.Run("OpenReceipts", func(b *testing.B) {
		for b.Loop() {
			require.Value(sealed.OpenReceipts(message))
		}
	})
}
