package executor

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/crypto/seal"
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/deploy/provision/provisiontest"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

// shortLivedKey builds submissions with any certification, which an Identity never would.
type shortLivedKey struct {
	world     *world
	signer    crypto.Signer
	publicKey []byte
	counter   uint64
}

func (w *world) newShortLivedKey() *shortLivedKey {
	seed := make([]byte, crypto.SeedSize)
	signer, publicKey := require.Value(w.suite.NewSigner(seed)), require.Value(crypto.DerivePublicKey(seed))
	return &shortLivedKey{world: w, signer: signer, publicKey: publicKey}
}

// encodeCredential returns the credential of profile for the collection of log.
func encodeCredential(profile *wire.ClientProfile, log *testLog) []byte {
	return wire.Encode(profile.Credentials[slices.IndexFunc(profile.Credentials, func(signed *wire.SignedCredential) bool {
		var credential wire.Credential
		return credential.UnmarshalVT(signed.Credential) == nil && credential.Collection == uint64(log.collection.ID)
	})])
}

// buildCertification returns the certification of k for log by the client with profile.
func (k *shortLivedKey) buildCertification(
	profile *wire.ClientProfile, credential []byte, log *testLog, notAfter time.Time,
) *wire.Certification {
	digest := ledger.ComputeHash("signed-credential", credential)
	scope := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(log.collection.ID)), uint64(notAfter.Unix()))
	message := ledger.FrameMessage("certification", slices.Concat(scope, digest[:], k.publicKey))
	signature := require.Value(k.world.suite.NewSigner(profile.SigningSeed)).Sign(message)
	return &wire.Certification{Credential: credential, NotAfter: notAfter.Unix(), Signature: signature}
}

// newRequest returns a put of recordKey. All requests to one log have the same encapsulation.
func (k *shortLivedKey) newRequest(log *testLog, certification *wire.Certification, recordKey []byte) *request {
	r := log.newRequest(newPut(recordKey, []byte("value")))
	envelope := &require.Value(ledger.ParseSubmission(log.collection, r.Encoded)).Envelope
	envelope.SigningKey = k.publicKey
	context := binary.BigEndian.AppendUint64(slices.Clone(log.Parameters.ConsortiumID), uint64(log.collection.ID))
	session := require.Value(
		seal.NewSession(rand.NewChaCha8([32]byte{2}), log.collection.PublicKey, ledger.FrameMessage("session", context)))
	plaintext := wire.Encode(&wire.CertifiedRequest{
		Certification: wire.Encode(certification), Transactions: [][]byte{r.draft.Transactions[0].Encoded},
	})
	k.counter++
	body := &wire.Submission{Envelope: wire.Encode(envelope), Encapsulation: session.GetEncapsulation(), Counter: k.counter}
	body.Ciphertext = seal.SessionList{session}.SealRequest(new(seal.RequestBuffer), k.counter, plaintext, body.Envelope)
	r.Encoded = ledger.SignSubmission(k.signer, body)
	return r
}

// The batch that warms the first executor's cache is never committed. Its peers get another batch with the
// same encapsulation, so that they help to decrypt it. addRelease compares the replies of all three.
func TestUncommittedBatchInOneCertificationCacheChangesNoVerdict(t *testing.T) {
	f := getFixture()
	env := provisiontest.NewEnvironment(f.suite)
	issueProfile := func(name string) *wire.ClientProfile {
		spec := provision.ClientSpec{Name: name}
		return require.Value(f.GetMember(maker).BuildClientProfile(env, spec, provisiontest.GetUnusedAddress))
	}
	owner, other := issueProfile("owner"), issueProfile("other")
	for _, name := range []string{"genuine", "invalid signature", "other credential", "other collection", "expired", "revoked"} {
		t.Run(name, func(t *testing.T) {
			w := newStreamingWorld(t, f, 1)
			key, recordKey, log := w.newShortLivedKey(), formatKeyOnShard(w, 0, 0), w.all
			credential := encodeCredential(owner, log)
			if name == "other collection" {
				credential = encodeCredential(owner, w.private) // Only the certification then excludes w.private.
			}
			certification := key.buildCertification(owner, credential, log, simnet.StartTime.Add(time.Minute))
			executors := w.Parameters.ListExecutors(getExecutorID(0, 0).Cluster())
			for index, streamed := range []*wire.Certification{certification, {}, {}} {
				message := buildStreamedMessage(uint64(log.collection.ID), log.buildBatch(key.newRequest(log, streamed, recordKey)))
				w.network.FindHost(executors[0].Cluster().Filter(1, 0)).GetEnv().Send(message, executors[index])
			}
			w.network.RunFor(100 * time.Millisecond)

			switch name {
			case "invalid signature":
				certification.Signature[0] ^= 1
			case "other credential":
				certification.Credential = encodeCredential(other, log)
			case "other collection":
				log = w.private
			case "expired":
				log.elapsedTime = 2 * time.Minute
			case "revoked":
				w.commitBlock(log, log.newRevocation(maker, maker, require.Value(crypto.DerivePublicKey(owner.SigningSeed))))
			}
			w.commitBlock(log, key.newRequest(log, certification, recordKey))
			w.waitUntilIdle()
			for _, id := range executors {
				if isApplied := string(w.readRecord(log, id, recordKey).Data) == "value"; isApplied != (name == "genuine") {
					t.Errorf("at %s, isApplied is %v", id, isApplied)
				}
				if w.findPipeline(id, log).progress.digest != w.findPipeline(executors[0], log).progress.digest {
					t.Errorf("the state digest of %s differs from that of the executor with the warm cache", id)
				}
			}
		})
	}
}
