package signatures

import (
	cryptorand "crypto/rand"
	"crypto/sha512"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"pinegate.example/cordon/internal/require"
)

// clientCount is the number of clients of one company in the workload pinegate.
const clientCount = 250

type clientKey struct {
	private  ed25519.PrivateKey
	public   ed25519.PublicKey
	expanded *ed25519.ExpandedPublicKey
	point    curve.EdwardsPoint
}

type signedMessage struct {
	key                *clientKey
	message, signature []byte
}

// signMessages returns count messages, each from a random client.
func signMessages(t testing.TB, count int) []signedMessage {
	source := rand.NewChaCha8([32]byte{})
	keys := make([]clientKey, clientCount)
	for index := range keys {
		key := &keys[index]
		var err error
		key.public, key.private, err = ed25519.GenerateKey(source)
		require.NoError(t, err)
		key.expanded = require.Value(ed25519.NewExpandedPublicKey(key.public))
		require.NoError(t, key.point.UnmarshalBinary(key.public))
	}
	messages, random := make([]signedMessage, count), rand.New(source)
	for index := range messages {
		key, message := &keys[random.IntN(clientCount)], fmt.Appendf(nil, "%53d", index)
		messages[index] = signedMessage{key, message, ed25519.Sign(key.private, message)}
	}
	return messages
}

func verifyWithLibrary(messages []signedMessage) bool {
	options := &ed25519.Options{Verify: ed25519.VerifyOptionsZIP_215}
	if len(messages) == 1 {
		return ed25519.VerifyExpandedWithOptions(messages[0].key.expanded, messages[0].message, messages[0].signature, options)
	}
	batch := ed25519.NewBatchVerifierWithCapacity(len(messages))
	for _, m := range messages {
		batch.AddExpandedWithOptions(m.key.expanded, m.message, m.signature, options)
	}
	return batch.VerifyBatchOnly(cryptorand.Reader)
}

// verifyWithSummedKeys checks the library's batch equation with one term for each distinct key.
func verifyWithSummedKeys(messages []signedMessage) bool {
	const coefficientBytes = 16
	scalars, points := []*scalar.Scalar{scalar.New()}, []*curve.EdwardsPoint{curve.ED25519_BASEPOINT_POINT}
	keyScalars := map[*clientKey]*scalar.Scalar{}
	for _, m := range messages {
		var entropy [scalar.ScalarSize]byte
		require.Value(cryptorand.Read(entropy[:coefficientBytes]))
		coefficient, commitment := require.Value(scalar.NewFromCanonicalBytes(entropy[:])), curve.NewEdwardsPoint()
		response, err := scalar.NewFromCanonicalBytes(m.signature[32:])
		if err != nil || commitment.UnmarshalBinary(m.signature[:32]) != nil {
			return false
		}
		digest := sha512.Sum512(slices.Concat(m.signature[:32], m.key.public, m.message))
		challenge := require.Value(scalar.NewFromBytesModOrderWide(digest[:]))
		if keyScalars[m.key] == nil {
			keyScalars[m.key] = scalar.New()
			scalars, points = append(scalars, keyScalars[m.key]), append(points, &m.key.point)
		}
		keyScalars[m.key].Add(keyScalars[m.key], challenge.Mul(challenge, coefficient))
		scalars[0].Sub(scalars[0], response.Mul(response, coefficient))
		scalars, points = append(scalars, coefficient), append(points, commitment)
	}
	return curve.NewEdwardsPoint().MultiscalarMulVartime(scalars, points).IsSmallOrder()
}

var methods = []struct {
	name        string
	verifyBatch func([]signedMessage) bool
}{{"library", verifyWithLibrary}, {"summed-keys", verifyWithSummedKeys}}

func TestBatchesDetectForgery(t *testing.T) {
	for _, method := range methods {
		messages := signMessages(t, 100)
		isGenuineValid := method.verifyBatch(messages)
		messages[50].message[0] ^= 1
		if isForgedValid := method.verifyBatch(messages); !isGenuineValid || isForgedValid {
			t.Errorf("%s: the verdicts are %t for the genuine batch and %t for the forged one", method.name, isGenuineValid, isForgedValid)
		}
	}
}

func BenchmarkVerification(b *testing.B) {
	for _, method := range methods {
		for _, batchSize := range []int{1, 4, 16, 64, 256, 1024, 4096} {
			b.Run(fmt.Sprintf("%s/%d", method.name, batchSize), func(b *testing.B) {
				messages := signMessages(b, batchSize)
				for b.Loop() {
					if !method.verifyBatch(messages) {
						b.Fatal("the batch is invalid")
					}
				}
				b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*batchSize), "us/signature")
			})
		}
	}
}
