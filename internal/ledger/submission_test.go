package ledger_test

import (
	"bytes"
	"slices"
	"testing"

	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/ledger/ledgertest"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

var submissionCollection = &ledger.Collection{ID: 7}

func buildSignedSubmission(resultBytes uint32) *ledger.Submission {
	envelope := &wire.Envelope{Collection: uint64(submissionCollection.ID), TransactionCount: 1, ResultBytes: resultBytes}
	encoded := ledgertest.BuildSubmission(crypto.NewSuite(), envelope, 1, []byte("ciphertext"))
	return require.Value(ledger.ParseSubmission(submissionCollection, encoded))
}

func TestSignatureCoversEveryByteOfSubmission(t *testing.T) {
	original := buildSignedSubmission(100)
	const unknownFieldTag = 14 << 3
	modifiedCopies := [][]byte{
		slices.Concat(original.Encoded, []byte{unknownFieldTag, 0}),
		slices.Concat([]byte{unknownFieldTag, 0}, original.Encoded),
	}
	for index := range original.Encoded {
		modified := bytes.Clone(original.Encoded)
		modified[index] ^= 1
		modifiedCopies = append(modifiedCopies, modified)
	}
	var submissions []*ledger.Submission
	for _, encoded := range modifiedCopies {
		if modified, err := ledger.ParseSubmission(submissionCollection, encoded); err == nil {
			submissions = append(submissions, original, modified)
		}
	}
	verifier := ledger.NewSubmissionVerifier(crypto.NewSuite())
	for pass := range 2 { // The second pass finds original in the cache.
		for index, isValid := range verifier.VerifySubmissions(submissions) {
			if expected := submissions[index] == original; isValid != expected {
				t.Errorf("pass %d, submission %x: verdict is %t, expected %t", pass, submissions[index].Encoded, isValid, expected)
			}
		}
	}
}

func TestSubmissionNeedsOneEncapsulationPer16KiB(t *testing.T) {
	suite := crypto.NewSuite()
	signer, verifier := require.Value(suite.NewSigner(make([]byte, crypto.SeedSize))), ledger.NewSubmissionVerifier(suite)
	const fittingBytes = 16<<10 - uint32(len("ciphertext"))
	for _, test := range []struct {
		resultBytes        uint32
		encapsulationCount int
		expected           bool
	}{
		{fittingBytes, 1, true},
		{fittingBytes, 2, false},
		{fittingBytes + 1, 1, false},
		{fittingBytes + 1, 2, true},
		{ledger.MaxReservedBytes, 321, true},
		{ledger.MaxReservedBytes + 1, 321, false},
	} {
		body := &buildSignedSubmission(test.resultBytes).Body
		body.Encapsulation = make([]byte, test.encapsulationCount*ledger.EncapsulationSize)
		submission := require.Value(ledger.ParseSubmission(submissionCollection, ledger.SignSubmission(signer, body)))
		if isValid := verifier.VerifySubmissions([]*ledger.Submission{submission})[0]; isValid != test.expected {
			t.Errorf("%+v: verdict is %t", test, isValid)
		}
	}
}

func TestFormat1SubmissionWithUnknownFieldsStillParses(t *testing.T) {
	const signingKeyAsVarint, signatureAsVarint = 9 << 3, 15 << 3
	envelope := wire.Encode(&wire.Envelope{Collection: uint64(submissionCollection.ID), TransactionCount: 3})
	encoded := wire.Encode(&wire.Submission{Envelope: append([]byte{signingKeyAsVarint, 127}, envelope...), Counter: 5})
	submission, err := ledger.ParseSubmission(submissionCollection, append([]byte{signatureAsVarint, 127}, encoded...))
	require.NoError(t, err)
	if submission.Envelope.TransactionCount != 3 || submission.Body.Counter != 5 || submission.HasValidSizes() {
		t.Errorf("parsed the envelope %v and the body %v", &submission.Envelope, &submission.Body)
	}
}
