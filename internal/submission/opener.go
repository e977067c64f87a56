package submission

import (
	"bytes"
	"slices"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/crypto/seal"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

const (
	// maxCachedSessions bounds the sessions, of about 2 KiB each, that an Opener derives from a private key.
	maxCachedSessions = 2048
	// maxRequestFieldCount exceeds the fields of a CertifiedRequest.
	maxRequestFieldCount = 4 * ledger.MaxTransactionsPerSubmission
)

// Opener decrypts and authenticates one collection's submissions in the blocks of one key epoch. It is safe for concurrent use.
type Opener struct {
	roots          DependencyRoots
	directory      *ledger.Directory
	collection     *ledger.Collection
	key            *seal.CollectionKey
	keyEpoch       uint32
	sessionContext []byte
	sessions       *lru.Cache[seal.Encapsulation, *seal.Session]
	credentials    *credentialCache
}

// NewOpener returns the Opener of collection, whose key in keyEpoch is key.
func NewOpener(directory *ledger.Directory, collection *ledger.Collection, key *seal.CollectionKey, keyEpoch uint32) *Opener {
	return &Opener{
		directory:      directory,
		collection:     collection,
		key:            key,
		keyEpoch:       keyEpoch,
		sessionContext: buildSessionContext(directory, collection),
		sessions:       newCache[seal.Encapsulation, *seal.Session](maxCachedSessions),
		credentials:    newCredentialCache(directory),
	}
}

// ShareCredentials makes o use the credential cache of other, whose directory must
// be the same, so that a credential is verified once for all of their collections.
// It must precede the first use of o. Admit checks a credential's scope every time.
func (o *Opener) ShareCredentials(other *Opener) { o.credentials = other.credentials }

// AppendEncapsulations appends to list the encapsulations whose sessions OpenWith needs for submission.
func (o *Opener) AppendEncapsulations(list []seal.Encapsulation, submission *ledger.Submission) []seal.Encapsulation {
	if submission.Envelope.KeyEpoch == o.keyEpoch && submission.HasValidSizes() {
		for index := range submission.CountEncapsulations() {
			list = append(list, submission.GetEncapsulation(index))
		}
	}
	return list
}

// DeriveSession returns the session of encapsulation, given the X25519 function of
// the collection's private key and encapsulation. It returns nil if sharedPoint is zero.
func (o *Opener) DeriveSession(encapsulation seal.Encapsulation, sharedPoint [32]byte) *seal.Session {
	session, err := o.key.DeriveSession(encapsulation, sharedPoint, o.sessionContext)
	if err != nil {
		return nil
	}
	return session
}

// Open is OpenWith for an Opener whose key includes the private key.
func (o *Opener) Open(submission *ledger.Submission) *Opened {
	return o.OpenWith(submission, o.loadSession)
}

// loadSession derives a session from the private key. It returns nil if encapsulation is invalid.
func (o *Opener) loadSession(encapsulation seal.Encapsulation) *seal.Session {
	if session, isCached := o.sessions.Get(encapsulation); isCached {
		return session
	}
	session, err := o.key.OpenSession(append([]byte(nil), encapsulation[:]...), o.sessionContext)
	if err != nil {
		return nil
	}
	o.sessions.Add(encapsulation, session)
	return session
}

// OpenWith decrypts submission, verifies its certification and parses its transactions. getSession returns the session
// of each of AppendEncapsulations, or nil for an invalid encapsulation. The result depends on no block and no state.
// It is nil if the ciphertext does not decrypt; such a submission gets no reply.
//
// It does not verify the submission's signature, which the orderers have done if the submission is in a committed block.
func (o *Opener) OpenWith(submission *ledger.Submission, getSession func(seal.Encapsulation) *seal.Session) *Opened {
	if !submission.HasValidSizes() {
		return nil
	}
	opened, body := o.newOpened(submission), &submission.Body
	if opened.hasWrongKeyEpoch {
		return opened
	}
	opened.keys = opened.inline.keys[:0]
	for index := range submission.CountEncapsulations() {
		session := getSession(submission.GetEncapsulation(index))
		if session == nil {
			return nil
		}
		opened.keys = append(opened.keys, session)
	}
	buffer := requestBufferPool.Get().(*requestBuffer)
	defer requestBufferPool.Put(buffer)
	plaintext, err := opened.keys.OpenRequest(&buffer.plaintext, body.Counter, body.Ciphertext, body.Envelope)
	if err != nil {
		return nil
	}
	opened.keys[0].DeriveSaltSeed(&opened.seed, opened.id)
	o.parseRequest(opened, plaintext, buffer)
	return opened
}

// requestBuffer holds a request while it is opened. Only its transactions are kept, which are often its smaller part.
type requestBuffer struct {
	plaintext    seal.RequestBuffer
	transactions [ledger.MaxTransactionsPerSubmission][]byte
}

var requestBufferPool = sync.Pool{New: func() any { return new(requestBuffer) }}

func (o *Opener) newOpened(submission *ledger.Submission) *Opened {
	opened := &Opened{
		clientFormat: submission.DecodeClientFormat(), isFeedQuery: submission.IsFeedQuery(),
		Submission: submission, opener: o, id: ledger.ComputeSubmissionID(submission.Encoded),
		hasWrongKeyEpoch: submission.Envelope.KeyEpoch != o.keyEpoch,
	}
	opened.Transactions = opened.inline.transactions[:]
	if count := submission.Envelope.TransactionCount; count > 1 {
		opened.Transactions = make([]*contract.Transaction, count)
	}
	return opened
}

// parseRequest decodes transactions only under a valid certification, since they can take many times their size.
func (o *Opener) parseRequest(opened *Opened, plaintext []byte, buffer *requestBuffer) {
	request, count := wire.CertifiedRequest{Transactions: buffer.transactions[:0]}, len(opened.Transactions)
	if wire.ExceedsFieldLimit((*wire.CertifiedRequest)(nil), plaintext, maxRequestFieldCount) ||
		request.UnmarshalVTUnsafe(plaintext) != nil || len(request.Transactions) != count {
		return
	}
	source := opened.Submission
	opened.reservations = reservationTable{len(source.Body.Ciphertext), int(source.Envelope.ResultBytes), request.ResultBytes}
	if !opened.reservations.isValid(count) {
		return
	}
	opened.encodedTransactions = slices.Grow(opened.inline.encodedTransactions[:0], count)
	for _, encoded := range request.Transactions {
		opened.encodedTransactions = append(opened.encodedTransactions, bytes.Clone(encoded))
	}
	verified, holder := o.credentials.loadCertification(&source.Envelope, request.Certification)
	if holder != nil {
		opened.setCredential(holder)
	}
	if verified == nil {
		return
	}
	opened.certification, opened.isAuthentic = verified, true
	opened.IsExpensive = request.Expensive
	opened.parseStatements(plaintext)
	for index, encoded := range opened.encodedTransactions {
		opened.Transactions[index], _ = contract.Parse(encoded) // A malformed transaction stays nil.
	}
}
