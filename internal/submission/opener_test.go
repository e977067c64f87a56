package submission_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/wire"
)

const (
	admitted     = wire.Reason_REASON_UNSPECIFIED
	unauthorized = wire.Reason_REASON_UNAUTHORIZED
)

func newHeader() *ledger.Header {
	header := &ledger.Header{}
	header.TimestampNs = time.Now().UnixNano()
	return header
}

func (f *fixture) admitFirst(collection *ledger.Collection, encoded []byte) wire.Reason {
	opener := f.Openers[collection.ID]
	opened := opener.Open(require.Value(ledger.ParseSubmission(collection, encoded)))
	header := newHeader()
	header.Dependencies = collection.Dependencies
	return opened.Admit(0, header)
}

func TestAdmitChecksCredential(t *testing.T) {
	f := newFixture(t)
	write, private, all := buildIncrement("k"), uint64(f.private.ID), uint64(f.all.ID)
	approval := require.Value(contract.Parse(wire.Encode(&wire.Transaction{IdempotencyKey: []byte("k"), Approval: &wire.Approval{Contract: "c"}})))
	buildCall := func(collection uint64, isWritten bool) *contract.Transaction {
		return buildTransaction("k", &wire.Operation{Kind: &wire.Operation_Call{Call: &wire.Call{
			Contract: "c", Function: "f", Keys: [][]byte{[]byte("k")}, Written: []bool{isWritten}, Collections: []uint64{collection},
		}}})
	}
	for name, test := range map[string]struct {
		issuer      ledger.CompanyID
		credential  *wire.Credential
		transaction *contract.Transaction
		expected    wire.Reason
	}{
		"unscoped":              {maker, &wire.Credential{}, buildRead(f.all.ID), admitted},
		"other company":         {supplier, &wire.Credential{Company: uint32(supplier)}, write, unauthorized},
		"other issuer":          {supplier, &wire.Credential{}, write, unauthorized},
		"other key":             {maker, &wire.Credential{PublicKey: f.consortium.GetMember(maker).Manifest.AuthorityKey}, write, unauthorized},
		"expired":               {maker, &wire.Credential{NotAfter: 1}, write, unauthorized},
		"not yet valid":         {maker, &wire.Credential{NotBefore: 1 << 39}, write, unauthorized},
		"read-only write":       {maker, &wire.Credential{ReadOnly: true}, write, unauthorized},
		"read-only read":        {maker, &wire.Credential{ReadOnly: true}, buildRead(0), admitted},
		"dependency in scope":   {maker, &wire.Credential{Collection: private, ReadableDependencies: []uint64{all}}, buildRead(f.all.ID), admitted},
		"dependency not listed": {maker, &wire.Credential{Collection: private, ReadableDependencies: []uint64{all}}, buildRead(f.pair.ID), unauthorized},
		"call, read-only":       {maker, &wire.Credential{ReadOnly: true}, buildCall(0, true), unauthorized},
		"call, in scope":        {maker, &wire.Credential{Collection: private, ReadableDependencies: []uint64{all}}, buildCall(all, false), admitted},
		"call, out of scope":    {maker, &wire.Credential{Collection: private}, buildCall(all, false), unauthorized},
		"approval":              {maker, &wire.Credential{AdministersContracts: true}, approval, admitted},
		"approval, no right":    {maker, &wire.Credential{}, approval, unauthorized},
		"approval, read-only":   {maker, &wire.Credential{AdministersContracts: true, ReadOnly: true}, approval, unauthorized},
		"not a dependency":      {maker, &wire.Credential{Collection: private}, buildRead(12345), admitted},
	} {
		draft := f.newDraft(test.transaction)
		draft.Cluster.Shard, draft.IsCrossShard = test.transaction.Locate(f.Directory.ShardCount)
		sealed := require.Value(f.newIdentity(test.issuer, test.credential).Seal(f.session, draft))
		// The second pass hits the caches.
		for range 2 {
			if actual := f.admitFirst(f.private, sealed.Encoded); actual != test.expected {
				t.Errorf("%s: got %s, expected %s", name, actual, test.expected)
			}
		}
	}
	if _, err := f.newIdentity(maker, &wire.Credential{Collection: all}).Seal(f.session, f.newDraft(write)); err == nil {
		t.Error("Seal used a credential that names another collection")
	}
}

func TestAdmitChecksEnvelope(t *testing.T) {
	f := newFixture(t)
	for _, test := range []struct {
		modify   func(*submission.Draft)
		expected wire.Reason
	}{
		{func(d *submission.Draft) { d.Expiry = d.Now.Add(-time.Second) }, wire.Reason_REASON_EXPIRED},
		{func(d *submission.Draft) { d.Cluster.Shard ^= 1 }, wire.Reason_REASON_MISPLACED},
		{func(d *submission.Draft) { d.IsCrossShard = true }, wire.Reason_REASON_MISPLACED},
		{func(d *submission.Draft) { d.Transactions[0] = &contract.Transaction{Encoded: []byte{0xff}} }, wire.Reason_REASON_MALFORMED},
	} {
		draft := f.newDraft(buildIncrement("k"))
		test.modify(draft)
		if actual := f.admitFirst(f.private, require.Value(f.identity.Seal(f.session, draft)).Encoded); actual != test.expected {
			t.Errorf("got %s, expected %s", actual, test.expected)
		}
	}
}

// Execution 2: a non-member's validly signed read is injected into a collection.
func TestNonMemberIsUnauthorized(t *testing.T) {
	f := newFixture(t)
	identity := f.newIdentity(rival, &wire.Credential{Company: uint32(rival)})
	for _, company := range []ledger.CompanyID{maker, supplier, rival} {
		draft := f.newDraft(buildRead(0))
		draft.Cluster.Company = company
		if actual := f.admitFirst(f.pair, require.Value(identity.Seal(f.newSession(f.pair), draft)).Encoded); actual != unauthorized {
			t.Errorf("replying company %d: got %s", company, actual)
		}
	}
}

func FuzzOpen(fuzz *testing.F) {
	f := newFixture(fuzz)
	original := f.identity.Unseal(f.sealTransactions(buildIncrement("k")))
	fuzz.Add(wire.Encode(original.Request))
	fuzz.Add([]byte{0})
	fuzz.Add(slices.Repeat([]byte{0x12, 0}, 1000))
	fuzz.Fuzz(func(t *testing.T, plaintext []byte) {
		if len(plaintext) == 0 {
			t.Skip("an empty plaintext has no ciphertext")
		}
		opener := f.Openers[f.private.ID]
		opened := opener.Open(require.Value(ledger.ParseSubmission(f.private, f.session.SealPlaintext(original, plaintext))))
		reason := opened.Admit(0, newHeader())
		signature := original.Request.Certification[len(original.Request.Certification)-crypto.SignatureSize:]
		if len(opened.Transactions) != 1 || reason == admitted && !bytes.Contains(plaintext, signature) {
			t.Fatal("admitted a transaction without the certification")
		}
		opener.NewReplySealer(newHeader()).SealReply(opened, 0, 1, &wire.Outcome{Result: &wire.Result{Verdict: wire.Verdict_VERDICT_NOT_EXECUTED}})
	})
}

func BenchmarkExecutor(b *testing.B) {
	f := newFixture(b)
	opener, header := f.Openers[f.private.ID], newHeader()
	header.Dependencies, header.DependencyPositions = f.private.Dependencies, []uint64{1, 2}
	parsed := require.Value(ledger.ParseSubmission(f.private, f.sealTransactions(buildIncrement("k")).Encoded))
	opened, sealer := opener.Open(parsed), opener.NewReplySealer(header)
	result, _ := opened.Transactions[0].Execute(&contract.Environment{Rules: ledger.CurrentFormat.GetRules(), Position: 1, Registry: &contract.Registry{}}, []*wire.Value{nil})
	b.Run("Open", func(b *testing.B) {
		for b.Loop() {
			opener.Open(parsed)
		}
	})
	b.Run("SealReply", func(b *testing.B) {
		for b.Loop() {
			sealer.SealReply(opened, 0, 1, &wire.Outcome{Result: result, Position: 1, DependencyPositions: header.DependencyPositions})
		}
	})
}
