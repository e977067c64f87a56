package submission

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/crypto/seal"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// MaxPayloadBytes is the total size of encoded transactions that always fits in
// one submission, beside the envelope, the encapsulations, the certification and the framing.
const MaxPayloadBytes = ledger.MaxSubmissionBytes - 32<<10

// Draft is the content of a submission.
type Draft struct {
	// Cluster replies. Its shard and IsCrossShard must be every transaction's Locate, except that another shard in CheckedShards needs IsCrossShard.
	Cluster      ledger.ClusterID
	IsCrossShard bool
	// Now selects the credential. Expiry is rounded down to seconds.
	Now, Expiry time.Time
	// FirstCredentialIndex excludes the credentials before it.
	FirstCredentialIndex int
	// ClockEra is that of the latest result of the collection that has named one.
	ClockEra uint32
	// Format is the latest that the collection is known to have. Zero means the descriptor's.
	Format   ledger.Format
	Minimums []*wire.MinimumPosition
	// AllowsStaleReads is wire.ReadExtension.AllowsStaleReads. It is omitted in a format whose reads never wait for an isolation.
	AllowsStaleReads bool
	// IsExpensive asks for more writes, and in format 2 more steps, for transactions that an earlier block had too few for.
	IsExpensive bool
	// ExtraSteps is what each transaction may use beyond ledger.FreeSteps. Seal raises it for approvals and inspections.
	ExtraSteps int
	// IsKeyClaimed states that the shard of each transaction's idempotency key has granted a claim for it.
	IsKeyClaimed bool
	// CheckedShards has a bit for each further shard on which the calls that write check and store their outcomes, from format 4 on.
	CheckedShards uint64
	// Only Encoded and Digest reach the submission.
	Transactions []*contract.Transaction
	// ResultBytes reserves the size of each transaction's result, as ComputeRequiredBytes counts it.
	// If it is nil, the transactions share a few KiB.
	ResultBytes []int
}

// Sealed is a signed and encrypted submission, with what verifies its replies. It is immutable.
type Sealed struct {
	// Encoded is the value of Message.submission.
	Encoded []byte
	ID      ledger.SubmissionID
	Cluster ledger.ClusterID

	session      *Session
	credential   *credential
	transactions []*contract.Transaction
	// keys is nil in a key probe.
	keys         seal.SessionList
	reservations reservationTable
	seed         seal.SaltSeed
	// known is the vector on which the replies may build, or nil.
	known *knownVector
}

// Seal signs draft and encrypts it in session. The result retains draft.Transactions.
func (i *Identity) Seal(session *Session, draft *Draft) (*Sealed, error) {
	count := len(draft.Transactions)
	if count < 1 || count > ledger.MaxTransactionsPerSubmission {
		return nil, fmt.Errorf("transaction count %d is outside 1..%d", count, ledger.MaxTransactionsPerSubmission)
	}
	selected := i.selectCredential(session.collection, draft)
	if selected == nil {
		return nil, fmt.Errorf("the profile has no credential for collection %q", session.collection.Name)
	}
	key, err := i.getSigningKey(selected, session.collection, draft.Expiry.Unix())
	if err != nil {
		return nil, err
	}
	reservations, err := buildReservations(draft)
	if err != nil {
		return nil, err
	}
	request := &wire.CertifiedRequest{
		Certification: key.certification, Transactions: make([][]byte, count),
		ResultBytes: reservations.sizes, Expensive: draft.IsExpensive,
	}
	extraSteps := draft.ExtraSteps
	for index, transaction := range draft.Transactions {
		request.Transactions[index], extraSteps = transaction.Encoded, max(extraSteps, transaction.EstimateSourceSteps())
	}
	announced, err := session.announceKey(draft.Now)
	if err != nil {
		return nil, err
	}
	buffers, size := sealingBufferPool.Get().(*sealingBuffers), request.SizeVT()
	defer sealingBufferPool.Put(buffers)
	prefix := draft.appendStatements(buffers.plaintext[:0], announced)
	buffers.plaintext = slices.Grow(prefix, size)[:len(prefix)+size]
	// Unlike wire.AppendEncoded, a direct call leaves the message on the stack.
	if _, err := request.MarshalToSizedBufferVT(buffers.plaintext[len(prefix):]); err != nil {
		return nil, err
	}
	envelope := &wire.Envelope{
		Collection:       uint64(session.collection.ID),
		Company:          uint32(draft.Cluster.Company),
		Shard:            uint32(draft.Cluster.Shard),
		CrossShard:       draft.IsCrossShard,
		TransactionCount: uint32(count),
		Expiry:           draft.Expiry.Unix(),
		ClockEra:         draft.ClockEra,
		Minimums:         draft.Minimums,
		KeyEpoch:         session.Key.Epoch,
		SigningKey:       key.publicKey,
		ResultBytes:      uint32(reservations.totalBytes),
	}
	rules := max(draft.Format, session.collection.Format).GetRules()
	isNoFeedQuery := func(t *contract.Transaction) bool { return t.Query.GetFeed() == nil }
	if !slices.ContainsFunc(draft.Transactions, isNoFeedQuery) && rules.MarksFeedQueries {
		envelope.ProtoReflect().SetUnknown(wire.Encode(&wire.EnvelopeExtension{FeedQuery: true}))
	}
	if draft.AllowsStaleReads && rules.DefersIsolatedReads {
		envelope.ProtoReflect().SetUnknown(wire.AppendEncoded(envelope.ProtoReflect().GetUnknown(), &wire.ReadExtension{AllowsStaleReads: true}))
	}
	known := session.Roots.findKnownVector(selected)
	sealed, err := session.sealRequest(key.signer, buffers, draft, extraSteps, envelope, known)
	if err != nil {
		return nil, err
	}
	sealed.Cluster, sealed.credential, sealed.transactions = draft.Cluster, selected, draft.Transactions
	sealed.reservations.sizes, sealed.known = reservations.sizes, known
	return sealed, nil
}

// sealingBuffers holds the intermediate encodings of one submission.
type sealingBuffers struct {
	plaintext  []byte
	ciphertext seal.RequestBuffer
}

var sealingBufferPool = sync.Pool{New: func() any { return new(sealingBuffers) }}

// sealRequest encrypts buffers.plaintext under envelope, and signs the submission.
func (s *Session) sealRequest(
	signer crypto.Signer, buffers *sealingBuffers, draft *Draft, extraSteps int, envelope *wire.Envelope, known *knownVector,
) (*Sealed, error) {
	reservations := reservationTable{ciphertextBytes: seal.ComputeRequestSize(len(buffers.plaintext)), totalBytes: int(envelope.ResultBytes)}
	if reservations.ciphertextBytes > ledger.MaxSubmissionBytes {
		return nil, fmt.Errorf("request of %d bytes exceeds %d", reservations.ciphertextBytes, ledger.MaxSubmissionBytes)
	}
	allocated, counter, err := s.allocateKeys(reservations.ciphertextBytes+reservations.totalBytes, draft.Now)
	if err != nil {
		return nil, err
	}
	encodedEnvelope, err := ledger.EncodeEnvelope(envelope, max(draft.Format, s.collection.Format), extraSteps)
	if err != nil {
		return nil, err
	}
	if position := known.getNamedPosition(); position > 0 {
		encodedEnvelope = wire.AppendEncoded(encodedEnvelope, &wire.EnvelopeExtension{KnownPosition: position})
	}
	encoded := ledger.SignSubmission(signer, &wire.Submission{
		Envelope:      encodedEnvelope,
		Encapsulation: allocated.encapsulations,
		Counter:       counter,
		Ciphertext:    allocated.keys.SealRequest(&buffers.ciphertext, counter, buffers.plaintext, encodedEnvelope),
	})
	if len(encoded) > ledger.MaxSubmissionBytes {
		return nil, fmt.Errorf("submission of %d bytes exceeds %d", len(encoded), ledger.MaxSubmissionBytes)
	}
	sealed := &Sealed{
		Encoded: encoded, ID: ledger.ComputeSubmissionID(encoded), session: s, keys: allocated.keys, reservations: reservations,
	}
	sealed.keys[0].DeriveSaltSeed(&sealed.seed, sealed.ID)
	return sealed, nil
}
