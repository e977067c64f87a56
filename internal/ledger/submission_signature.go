package ledger

import (
	"fmt"
	"slices"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/wire"
)

// maxCachedSigningKeys bounds a SubmissionVerifier's memory to about 13 MiB.
const maxCachedSigningKeys = 8192

// emptySignature reserves the end of an encoded submission. It is never modified.
var emptySignature [crypto.SignatureSize]byte

// splitSignature returns the message that the last bytes of an encoded submission sign, and those bytes.
// The message covers every other byte, so only the signer can produce another valid encoding.
func splitSignature(encoded []byte) (message, signature []byte) {
	end := len(encoded) - crypto.SignatureSize
	digest := ComputeHash("unsigned-submission", encoded[:end])
	return FrameMessage("submission", digest[:]), encoded[end:]
}

// SignSubmission sets body.Signature and returns the encoding of body. signer must be that of the envelope's key.
func SignSubmission(signer crypto.Signer, body *wire.Submission) []byte {
	body.Signature = emptySignature[:]
	encoded := wire.Encode(body)
	message, signature := splitSignature(encoded)
	copy(signature, signer.Sign(message))
	body.Signature = signature
	return encoded
}

// SubmissionVerifier checks that submissions are signed by the keys that their envelopes name. Only executors
// can tell whose keys those are. It is safe for concurrent use, and its caches change no verdict.
type SubmissionVerifier struct {
	suite crypto.Suite
	keys  *lru.Cache[[crypto.PublicKeySize]byte, crypto.Verifier]
	// valid has the digests of the recent submissions with a valid signature. During an overload, a voter gets each one
	// in the batches of its client's retries, and each of those in several offers and proposals.
	valid digestCache
}

// NewSubmissionVerifier returns a verifier with empty caches.
func NewSubmissionVerifier(suite crypto.Suite) *SubmissionVerifier {
	keys, err := lru.New[[crypto.PublicKeySize]byte, crypto.Verifier](maxCachedSigningKeys)
	if err != nil {
		panic(fmt.Sprintf("create cache with capacity %d: %v", maxCachedSigningKeys, err))
	}
	return &SubmissionVerifier{suite: suite, keys: keys}
}

// VerifySubmissions reports for each submission whether it has the sizes of format 2 and a valid signature.
// It verifies them in batches, and a verdict does not depend on the other submissions.
func (v *SubmissionVerifier) VerifySubmissions(submissions []*Submission) []bool {
	verdicts, items := make([]bool, len(submissions)), make([]crypto.SignedMessage, 0, len(submissions))
	indexes, digests := make([]int, 0, len(submissions)), make([]Hash, 0, len(submissions))
	for index, submission := range submissions {
		if submission.HasValidSizes() {
			message, signature := splitSignature(submission.Encoded)
			digest := ComputeHash("verified-submission", slices.Concat(message, signature))
			if verdicts[index] = v.valid.containsDigest(digest); !verdicts[index] {
				items = append(items, crypto.SignedMessage{Verifier: v.loadKey(submission.Envelope.SigningKey), Message: message, Signature: signature})
				indexes, digests = append(indexes, index), append(digests, digest)
			}
		}
	}
	for itemIndex, isValid := range v.suite.VerifyBatch(items) {
		if verdicts[indexes[itemIndex]] = isValid; isValid {
			v.valid.addDigest(digests[itemIndex])
		}
	}
	return verdicts
}

// EstimateVerificationTime returns about how long VerifySubmissions takes for a few submissions.
func EstimateVerificationTime(submissions []*Submission) (duration time.Duration) {
	const signatureTime, byteTime = 35 * time.Microsecond, 2 * time.Nanosecond
	for _, submission := range submissions {
		duration += signatureTime + time.Duration(len(submission.Encoded))*byteTime
	}
	return duration
}

// loadKey returns nil if publicKey is not a point of the curve.
func (v *SubmissionVerifier) loadKey(publicKey []byte) crypto.Verifier {
	cacheKey := [crypto.PublicKeySize]byte(publicKey)
	if verifier, isCached := v.keys.Get(cacheKey); isCached {
		return verifier
	}
	// The copy keeps a verifier from retaining the submission's batch.
	verifier, err := v.suite.NewVerifier(append([]byte(nil), publicKey...))
	if err != nil {
		return nil
	}
	v.keys.Add(cacheKey, verifier)
	return verifier
}
