package supplement

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/boundedfile"
	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/durable"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/wire"
)

// FileSuffix turns the path of a profile into that of its stored supplement. No client writes the profile itself, so none can overwrite a renewed one.
const FileSuffix = ".supplement"

// Profile is a client profile with the supplements that it has merged. It is immutable.
type Profile struct {
	*wire.ClientProfile
	// Revision is that of the latest update whose moves the profile has, or zero.
	Revision uint64

	issued *wire.ClientProfile
	// stored has the last parts that changed the profile.
	stored *wire.Supplement
}

// NewProfile returns issued without a supplement.
func NewProfile(issued *wire.ClientProfile) *Profile {
	digest := sha256.Sum256(wire.Encode(issued))
	return &Profile{ClientProfile: issued, issued: issued, stored: &wire.Supplement{ProfileDigest: digest[:]}}
}

// LoadFile merges the result of SaveFile. It returns p if that is absent, damaged or of another profile, since the orderers have it too.
func (p *Profile) LoadFile(profilePath string) *Profile {
	var stored wire.Supplement
	content, err := boundedfile.Read(profilePath+FileSuffix, ledger.MaxMessageBytes)
	if err != nil || stored.UnmarshalVT(content) != nil || !bytes.Equal(stored.ProfileDigest, p.stored.ProfileDigest) {
		return p
	}
	if merged, _, err := p.Merge(&stored); err == nil {
		return merged
	}
	return p
}

// SaveFile atomically stores the merged supplement beside the profile at profilePath.
func (p *Profile) SaveFile(profilePath string) error {
	return durable.ReplaceFile(profilePath+FileSuffix, wire.Encode(p.stored), 0o600)
}

// GetSignatures returns those of the last supplement that added a credential.
func (p *Profile) GetSignatures() []byte { return p.stored.Signatures }

// Merge verifies an untrusted supplement, and returns the profile with its additions. hasChanged is false if it adds no
// address and no credential. An earlier credential keeps its index.
func (p *Profile) Merge(supplement *wire.Supplement) (merged *Profile, hasChanged bool, _ error) {
	company := ledger.FindEncodedCompany(p.Directory, ledger.CompanyID(p.Company))
	if company == nil {
		return nil, false, fmt.Errorf("company %d is not in the profile's directory", p.Company)
	}
	issuer, err := ledger.NewDirectory(&wire.Directory{Parameters: p.Directory.Parameters, Companies: []*wire.Company{company}}, crypto.NewSuite())
	if err != nil {
		return nil, false, err
	}
	merged = &Profile{ClientProfile: proto.CloneOf(p.ClientProfile), Revision: p.Revision, issued: p.issued, stored: proto.CloneOf(p.stored)}
	hasMoves, movesErr := merged.mergeMoves(issuer, supplement.GetMoves())
	hasCredentials, credentialsErr := merged.mergeCredentials(issuer, supplement)
	return merged, hasMoves || hasCredentials, errors.Join(movesErr, credentialsErr)
}

func decodePart(issuer *ledger.Directory, domain string, part *wire.SupplementPart, message interface{ UnmarshalVT([]byte) error }) error {
	if !issuer.Companies[0].Authority.Verify(ledger.FrameMessage(domain, part.Content), part.Signature) {
		return fmt.Errorf("supplement part %s lacks the signature of the company's authority", domain)
	}
	return message.UnmarshalVT(part.Content)
}

// mergeMoves keeps an orderer's earlier addresses too, since the company publishes a move before the machine makes it.
func (p *Profile) mergeMoves(issuer *ledger.Directory, part *wire.SupplementPart) (hasChanged bool, _ error) {
	if part == nil {
		return false, nil
	}
	var moves wire.OrdererMoves
	if err := decodePart(issuer, movesDomain, part, &moves); err != nil || moves.Revision <= p.Revision {
		return false, err
	}
	p.Revision, p.stored.Moves = moves.Revision, part
	hasChanged = p.retireAuthorities(moves.FirstTrustedEpoch)
	for _, move := range moves.Moves {
		isKnown := slices.ContainsFunc(p.Orderers, func(endpoint *wire.Endpoint) bool { return proto.Equal(endpoint, move.Endpoint) })
		if move.MovedAt >= p.issued.IssuedAt && !isKnown {
			p.Orderers, hasChanged = append(p.Orderers, move.Endpoint), true
		}
	}
	return hasChanged, nil
}

func (p *Profile) mergeCredentials(issuer *ledger.Directory, supplement *wire.Supplement) (hasChanged bool, _ error) {
	if supplement.GetCollections() == nil || bytes.Equal(supplement.Signatures, p.stored.Signatures) || len(p.Credentials) == 0 {
		return false, nil
	}
	var followed wire.FollowedCollections
	if err := decodePart(issuer, collectionsDomain, supplement.Collections, &followed); err != nil {
		return false, err
	}
	if count := len(supplement.ScopeIndexes); count > len(followed.Scopes) || len(supplement.Signatures) != count*crypto.SignatureSize {
		return false, fmt.Errorf("supplement has %d bytes of signatures for %d of %d scopes", len(supplement.Signatures), count, len(followed.Scopes))
	}
	if !hasDescriptorsOf(followed.Directory, p.Directory) {
		return false, nil // The profile is later than the update.
	}
	credentials, indexByCollection := make([]wire.Credential, len(p.Credentials)), map[uint64]int{}
	for index, signed := range p.Credentials {
		if err := credentials[index].UnmarshalVT(signed.GetCredential()); err != nil {
			return false, err
		}
		indexByCollection[credentials[index].Collection] = index
	}
	isSeen := map[uint32]bool{}
	for position, scopeIndex := range supplement.ScopeIndexes {
		if int(scopeIndex) >= len(followed.Scopes) || isSeen[scopeIndex] {
			return false, fmt.Errorf("supplement repeats scope %d, or has only %d", scopeIndex, len(followed.Scopes))
		}
		isSeen[scopeIndex] = true
		scope := followed.Scopes[scopeIndex]
		index, isHeld := indexByCollection[scope.Collection]
		if isHeld && !AddsDependency(scope, &credentials[index]) {
			continue
		}
		signed := submission.AttachSignature(ApplyScope(&credentials[0], scope), supplement.Signatures[position*crypto.SignatureSize:][:crypto.SignatureSize])
		if submission.VerifyCredential(issuer, signed) == nil {
			return false, errors.New("supplement has a credential that the company has not signed for this profile")
		}
		if hasChanged = true; isHeld {
			p.Credentials[index] = signed
		} else {
			p.Credentials = append(p.Credentials, signed)
		}
	}
	if !hasChanged {
		return false, nil
	}
	p.stored.Collections, p.stored.ScopeIndexes, p.stored.Signatures = supplement.Collections, supplement.ScopeIndexes, supplement.Signatures
	if len(followed.Directory.Collections) > len(p.Directory.Collections) || followed.IssuedAt >= p.IssuedAt {
		firstTrustedEpoch := ledger.FindEncodedCompany(p.Directory, ledger.CompanyID(p.Company)).FirstTrustedEpoch
		p.Directory, p.KeyRotations, p.IssuedAt = followed.Directory, followed.KeyRotations, followed.IssuedAt
		p.retireAuthorities(firstTrustedEpoch)
	}
	return true, nil
}

// retireAuthorities makes the client refuse the orderers' certificates from before the authority epoch.
func (p *Profile) retireAuthorities(epoch uint32) (hasChanged bool) {
	company := ledger.FindEncodedCompany(p.Directory, ledger.CompanyID(p.Company))
	if hasChanged = company != nil && epoch > company.FirstTrustedEpoch; hasChanged {
		company.FirstTrustedEpoch = epoch
	}
	return hasChanged
}

func hasDescriptorsOf(later, earlier *wire.Directory) bool {
	isListed := map[string]bool{}
	for _, signed := range later.GetCollections() {
		isListed[string(signed.GetEncodedDescriptor())] = true
	}
	return later != nil && !slices.ContainsFunc(earlier.Collections, func(signed *wire.SignedDescriptor) bool { return !isListed[string(signed.GetEncodedDescriptor())] })
}

// AddsDependency compares two scopes of one collection. Its supersets only grow, so the later scope has the longer list.
func AddsDependency(scope, held *wire.Credential) bool {
	if scope.ReadsDescriptorDependencies != held.ReadsDescriptorDependencies {
		return scope.ReadsDescriptorDependencies
	}
	return len(scope.ReadableDependencies) > len(held.ReadableDependencies)
}
