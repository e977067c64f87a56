package submission

import (
	"bytes"
	"slices"
	"time"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/crypto/seal"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// Opened is a decrypted submission.
type Opened struct {
	Submission *ledger.Submission
	// Transactions has the envelope's count of entries. An entry is nil if it is
	// malformed, and all are nil if the certification is invalid.
	Transactions []*contract.Transaction
	// ClientKey is the public key that the credential names, or nil if that is
	// unusable. It is only a claim unless Admit accepts the transaction.
	ClientKey []byte
	// ClientHash is the hash of ClientKey, or zero if that is nil.
	ClientHash ledger.Hash
	// IsExpensive and IsKeyClaimed are those of the Draft.
	IsExpensive, IsKeyClaimed bool

	isAuthentic, hasWrongKeyEpoch bool
	clientFormat                  ledger.Format
	isFeedQuery                   bool
	checkedShards                 uint64
	announced                     *seal.Encapsulation

	opener *Opener
	id     ledger.SubmissionID
	keys   seal.SessionList
	seed   seal.SaltSeed
	// encodedTransactions is empty if the request is malformed.
	encodedTransactions [][]byte
	reservations        reservationTable
	credential          *cachedCredential
	certification       *certification
	// format1 is nil for a submission of a later format.
	format1 *format1Request

	// inline backs the slices of a submission with one transaction and one encapsulation,
	// which saves allocations and later cache misses.
	inline struct {
		transactions        [1]*contract.Transaction
		encodedTransactions [1][]byte
		keys                [1]*seal.Session
		clientKey           [crypto.PublicKeySize]byte
	}
}

// CopyID identifies one transaction of one submission, and so of all replays of that submission.
type CopyID [len(ledger.SubmissionID{}) + 1]byte

// ApplyLimits makes the transactions malformed that a block with rules does not allow. o may be nil.
func (o *Opened) ApplyLimits(rules *ledger.Rules) {
	if o == nil {
		return
	}
	for index, transaction := range o.Transactions {
		if transaction != nil && (transaction.IsTooWide(rules) || transaction.UsesStaging() && !rules.StagesValues ||
			transaction.UsesCompactStaging() && !rules.HasCompactStaging) {
			o.Transactions[index] = nil
		}
	}
}

// ApplyAuthorities makes o equal to a submission with a forged credential, unless epochs trusts the key that has signed that.
// An executor that does not know the key yet therefore gets the same result. o may be nil.
func (o *Opened) ApplyAuthorities(epochs ledger.AuthorityEpochs) {
	if o == nil || o.credential == nil || o.format1 == nil && !o.isAuthentic {
		return
	}
	if _, epoch := o.credential.checkSignature(); epochs.TrustsCredentials(ledger.CompanyID(o.credential.Company), epoch) {
		return
	}
	if o.format1 != nil {
		o.format1.signature = nil
		return
	}
	o.certification, o.isAuthentic, o.IsExpensive, o.IsKeyClaimed, o.checkedShards = nil, false, false, false, 0
	clear(o.Transactions)
}

// GetID returns the ID of the submission.
func (o *Opened) GetID() ledger.SubmissionID { return o.id }

// GetSaltSeed returns a read-only secret that only the client and those who decrypt the submission can
// compute. It is zero if the submission has no session, and in format 1.
func (o *Opened) GetSaltSeed() []byte { return o.seed[:] }

// GetCopyID returns the CopyID of the transaction at index.
func (o *Opened) GetCopyID(index int) CopyID {
	var id CopyID
	copy(id[:], o.id[:])
	id[len(id)-1] = byte(index)
	return id
}

// GetReservedBytes returns the reservation of the transaction at index. Format 1 has no limit of its own.
func (o *Opened) GetReservedBytes(index int) int {
	if o.format1 != nil {
		return ledger.MaxReservedBytes
	}
	reservation := o.getReservation(index)
	return reservation.End - reservation.Start
}

// getReservation returns an empty reservation if the request is malformed.
func (o *Opened) getReservation(index int) seal.Reservation {
	if len(o.encodedTransactions) == 0 {
		return seal.Reservation{}
	}
	return o.reservations.getReservation(index)
}

// getDigest returns the digest of the transaction at index, or zero if the request is malformed.
func (o *Opened) getDigest(index int) ledger.Hash {
	switch {
	case o.Transactions[index] != nil:
		return o.Transactions[index].Digest
	case len(o.encodedTransactions) > 0:
		return contract.ComputeDigest(o.encodedTransactions[index])
	default:
		return ledger.Hash{}
	}
}

func (o *Opened) setCredential(holder *cachedCredential) {
	o.inline.clientKey = holder.clientKey
	o.credential, o.ClientKey, o.ClientHash = holder, o.inline.clientKey[:], holder.clientHash
}

func (o *Opened) hasInvalidCertification() bool {
	return o.format1 == nil && len(o.encodedTransactions) > 0 && o.certification == nil
}

// GetCredential returns the credential of a submission that Admit accepts. It is read-only.
func (o *Opened) GetCredential() *wire.Credential { return &o.credential.Credential }

// GetNameHash returns a hash of the company and the client's name, for a submission that has a transaction.
func (o *Opened) GetNameHash() ledger.Hash { return o.credential.nameHash }

// CanReadDependency reports whether the credential of a submission that Admit accepts covers the dependency id.
func (o *Opened) CanReadDependency(id ledger.CollectionID) bool {
	if o.credential.hasWildcard() {
		return o.isCoveredByWildcard(id)
	}
	return o.credential.canReadDependency(id, o.getDescriptorScope())
}

// getDescriptorScope returns the dependencies that Credential.ReadsDescriptorDependencies covers.
func (o *Opened) getDescriptorScope() []ledger.CollectionID {
	if o.format1 != nil {
		return nil
	}
	return o.opener.collection.Dependencies
}

// IsInScope reports whether a member's authentic credential covers the well-formed transaction at index.
// Of header it uses only the dependencies.
func (o *Opened) IsInScope(index int, header *ledger.Header) bool {
	transaction, envelope, collection := o.Transactions[index], &o.Submission.Envelope, o.opener.collection
	switch {
	case !o.isAuthentic, o.credential.Company != envelope.Company, !collection.HasMember(ledger.CompanyID(envelope.Company)),
		!o.credential.coversCollection(collection),
		!o.credential.permitsTransaction(header.Dependencies, o.getDescriptorScope(), transaction):
		return false
	}
	return !o.credential.hasWildcard() || !slices.ContainsFunc(transaction.Keys, func(key contract.Key) bool {
		return slices.Contains(header.Dependencies, key.Collection) && !o.CanReadDependency(key.Collection)
	})
}

// Admit returns REASON_UNSPECIFIED if the transaction at index may execute in the
// block with the given header, and otherwise why it is not executed. Nothing of format 1 is
// admitted before Authenticate. A read of a collection that is no dependency is
// admitted unless it has a minimum, and the caller must refuse it.
func (o *Opened) Admit(index int, header *ledger.Header) wire.Reason {
	transaction, envelope := o.Transactions[index], &o.Submission.Envelope
	blockSeconds := header.TimestampNs / int64(time.Second)
	switch {
	case o.hasWrongKeyEpoch:
		return wire.Reason_REASON_WRONG_KEY_EPOCH
	case o.hasInvalidCertification(), o.certification != nil && o.credential.hasPermissions() && !header.GetRules().HasPermissions:
		return wire.Reason_REASON_UNAUTHORIZED
	case o.clientFormat < header.GetRules().MinClientFormat:
		return wire.Reason_REASON_CLIENT_TOO_OLD
	case transaction == nil, transaction.Claim != nil && !header.GetRules().OwnsIdempotencyKeys,
		transaction.UsesMessages && !header.GetRules().HasMessages, transaction.HasPurge && !header.GetRules().HasVersionRetention,
		transaction.QueriesContracts && !header.GetRules().QueriesContracts,
		transaction.HasDiscoveredKeys() && !header.GetRules().HasDiscoveredKeys,
		o.isFeedQuery && transaction.Query.GetFeed() == nil && header.GetRules().MarksFeedQueries:
		return wire.Reason_REASON_MALFORMED
	case header.IsExpired(envelope):
		return wire.Reason_REASON_EXPIRED
	case o.certification != nil && blockSeconds > o.certification.notAfter:
		return wire.Reason_REASON_UNAUTHORIZED
	case header.HasRemoved(ledger.CompanyID(envelope.Company)), !o.IsInScope(index, header), !o.credential.isValidAt(blockSeconds):
		return wire.Reason_REASON_UNAUTHORIZED
	case transaction.QueriesContracts && transaction.Query.Collection != 0 && !o.canInspectDependency(transaction, header):
		return wire.Reason_REASON_UNAUTHORIZED
	case transaction.Revocation != nil &&
		!IsRevocationBy(header.GetAuthorityEpochs().RevertCompany(o.opener.directory.FindCompany(ledger.CompanyID(envelope.Company))), transaction.Revocation):
		return wire.Reason_REASON_UNAUTHORIZED
	}
	shard, isCrossShard := transaction.Locate(o.opener.directory.ShardCount)
	isCrossShard = isCrossShard || o.GetCheckedShards(index, header.GetRules())&^(1<<shard) != 0
	if shard != int(envelope.Shard) || isCrossShard != envelope.CrossShard {
		return wire.Reason_REASON_MISPLACED
	}
	return checkDependencyReads(transaction, envelope, header)
}

// canInspectDependency reports whether the signer is a client of the dependency whose contracts transaction queries.
// The right to read its records from another collection does not cover those.
func (o *Opened) canInspectDependency(transaction *contract.Transaction, header *ledger.Header) bool {
	if o.credential.Collection == 0 {
		return true
	}
	shown, err := parseCredential(transaction.DependencyCredential)
	if err != nil || shown.Collection != transaction.Query.Collection || shown.Company != o.credential.Company ||
		!bytes.Equal(shown.PublicKey, o.credential.PublicKey) || !shown.isValidAt(header.TimestampNs/int64(time.Second)) {
		return false
	}
	verifier, epoch := shown.buildVerifier(o.opener.directory)
	return verifier != nil && header.GetAuthorityEpochs().TrustsCredentials(ledger.CompanyID(shown.Company), epoch)
}

// checkDependencyReads compares the collections that transaction reads with envelope's minimums and header's vector.
//
// A minimum for a collection that header lacks is the client's claim that a later block will have it: executors cannot
// decide that from their directories, which differ during an update. Without a minimum, voters have not checked
// that the entry is fresh.
func checkDependencyReads(transaction *contract.Transaction, envelope *wire.Envelope, header *ledger.Header) wire.Reason {
	for index := range transaction.Keys {
		id := transaction.Keys[index].Collection
		if id == 0 {
			continue
		}
		isDeclared := slices.ContainsFunc(envelope.Minimums, func(minimum *wire.MinimumPosition) bool { return minimum.GetCollection() == uint64(id) })
		switch isInVector := slices.Contains(header.Dependencies, id); {
		case isDeclared && !isInVector:
			return wire.Reason_REASON_DEPENDENCY_PENDING
		case !isDeclared && isInVector && header.GetRules().AdvancesOnlyReadDependencies:
			return wire.Reason_REASON_UNDECLARED_READ
		}
	}
	return wire.Reason_REASON_UNSPECIFIED
}
