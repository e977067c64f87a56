package submission_test

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/wire"
)

func editCertification(content *submission.Unsealed, edit func(*wire.Certification)) {
	certification := &wire.Certification{}
	edit(require.Value(certification, certification.UnmarshalVT(content.Request.Certification)))
	content.Request.Certification = wire.Encode(certification)
}

// Each forgery is judged before and after the genuine submission has filled the caches, as an uncommitted batch does.
func TestShortLivedKeySignsOnlyWhatItIsCertifiedFor(t *testing.T) {
	for name, forge := range map[string]func(f *fixture, content, other *submission.Unsealed){
		"another key": func(_ *fixture, content, other *submission.Unsealed) {
			content.Signer, content.Envelope.SigningKey = other.Signer, other.Envelope.SigningKey
		},
		"another certification": func(_ *fixture, content, other *submission.Unsealed) {
			content.Request.Certification = other.Request.Certification
		},
		"another collection": func(f *fixture, content, _ *submission.Unsealed) { content.Envelope.Collection = uint64(f.all.ID) },
		"later expiry": func(_ *fixture, content, _ *submission.Unsealed) {
			editCertification(content, func(c *wire.Certification) { c.NotAfter++ })
		},
		"another credential of the same key": func(f *fixture, content, _ *submission.Unsealed) {
			editCertification(content, func(c *wire.Certification) {
				signed, credential := &wire.SignedCredential{}, &wire.Credential{}
				require.NoError(t, signed.UnmarshalVT(c.Credential))
				require.NoError(t, credential.UnmarshalVT(signed.Credential))
				credential.AdministersContracts = true
				authority := require.Value(f.Directory.Suite.NewSigner(f.consortium.GetMember(maker).AuthoritySeed))
				c.Credential = wire.Encode(submission.IssueCredential(authority, credential))
			})
		},
	} {
		f := newFixture(t)
		f.Openers[f.all.ID].ShareCredentials(f.Openers[f.private.ID])
		genuine, otherIdentity := f.sealTransactions(buildIncrement("k")), f.newIdentity(maker, &wire.Credential{})
		content := f.identity.Unseal(genuine)
		forge(f, content, otherIdentity.Unseal(require.Value(otherIdentity.Seal(f.session, f.newDraft(buildIncrement("k"))))))
		collection := f.Directory.FindCollection(ledger.CollectionID(content.Envelope.Collection))
		forged := f.newSession(collection).Reseal(content)
		actual := []wire.Reason{f.admitFirst(collection, forged), f.admitFirst(f.private, genuine.Encoded), f.admitFirst(collection, forged)}
		if expected := []wire.Reason{unauthorized, admitted, unauthorized}; !slices.Equal(actual, expected) {
			t.Errorf("%s: got %v, expected %v", name, actual, expected)
		}
	}
}

func TestCachedCertificationExpiresWithBlockTime(t *testing.T) {
	f := newFixture(t)
	content, opener := f.identity.Unseal(f.sealTransactions(buildIncrement("k"))), f.Openers[f.private.ID]
	expiry := time.Unix(content.Envelope.Expiry, 0)
	content.Envelope.Expiry = expiry.Add(24 * time.Hour).Unix()
	parsed := require.Value(ledger.ParseSubmission(f.private, f.session.Reseal(content)))
	for index, expected := range []wire.Reason{admitted, unauthorized} {
		opened, header := opener.Open(parsed), newHeader()
		header.TimestampNs = expiry.Add(time.Duration(index) * 601 * time.Second).UnixNano()
		if actual := opened.Admit(0, header); actual != expected {
			t.Errorf("block %d: got %s, expected %s", index, actual, expected)
		}
	}
}

func TestEnvelopeKeyDiffersByCollectionAndPeriod(t *testing.T) {
	f := newFixture(t)
	keys := map[string]bool{}
	for _, collection := range []*ledger.Collection{f.private, f.all} {
		draft := f.newDraft(buildIncrement("k"))
		for range 2 {
			sealed := require.Value(f.identity.Seal(f.newSession(collection), draft))
			keys[string(f.identity.Unseal(sealed).Envelope.SigningKey)] = true
			draft.Expiry = draft.Expiry.Add(10 * time.Minute)
		}
	}
	if len(keys) != 4 {
		t.Errorf("2 collections in 2 periods have %d keys", len(keys))
	}
}

func TestUncertifiedTransactionsAreNotDecoded(t *testing.T) {
	f := newFixture(t)
	content := f.identity.Unseal(f.sealTransactions(buildIncrement("k")))
	operation := &wire.Operation{Kind: &wire.Operation_Copy{Copy: &wire.Copy{Destinations: make([][]byte, 3900)}}}
	const count = ledger.MaxTransactionsPerSubmission
	content.Request.Transactions = slices.Repeat([][]byte{wire.Encode(&wire.Transaction{Operations: []*wire.Operation{operation}})}, count)
	content.Envelope.TransactionCount, content.Request.ResultBytes = count, make([]uint32, count-1)
	editCertification(content, func(c *wire.Certification) { c.Signature[0] ^= 1 })
	encoded := f.session.Reseal(content)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	reason := f.admitFirst(f.private, encoded)
	runtime.ReadMemStats(&after)
	if allocatedBytes := int(after.TotalAlloc - before.TotalAlloc); reason != unauthorized || allocatedBytes > 4*len(encoded) {
		t.Errorf("a submission of %d bytes allocated %d, and got %s", len(encoded), allocatedBytes, reason)
	}
}
