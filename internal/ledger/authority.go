package ledger

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/wire"
)

// A company's authority key and TLS authority are replaced together. Each pair has an authority epoch, from 0 for those
// with which the company was founded. See docs/internals/keys.md, "Authority keys".

// MaxAuthorityEpoch bounds the signature checks that an invalid credential costs.
const MaxAuthorityEpoch = 32

// earlierAuthority is a replaced authority key.
type earlierAuthority struct {
	crypto.Verifier
	// keptDigests is wire.Authority.KeptDigests of its successor.
	keptDigests [][]byte
}

func (d *Directory) addAuthorities(company *Company, manifest *wire.Company) error {
	epoch := GetAuthorityEpoch(manifest)
	if epoch > MaxAuthorityEpoch || manifest.FirstTrustedEpoch > epoch {
		return fmt.Errorf("authority epoch %d exceeds %d, or precedes first_trusted_epoch", epoch, MaxAuthorityEpoch)
	}
	company.TLSAuthorities = [][]byte{manifest.TlsAuthority}
	for _, later := range manifest.LaterAuthorities {
		verifier, err := d.Suite.NewVerifier(later.GetAuthorityKey())
		if err != nil {
			return fmt.Errorf("later authority key: %w", err)
		}
		company.earlierAuthorities = append(company.earlierAuthorities, earlierAuthority{company.Authority, later.KeptDigests})
		company.Authority, company.TLSAuthorities = verifier, append(company.TLSAuthorities, later.TlsAuthority)
	}
	company.FirstTrustedEpoch, company.TLSAuthorities = manifest.FirstTrustedEpoch, company.TLSAuthorities[manifest.FirstTrustedEpoch:]
	return nil
}

// GetAuthorityEpoch returns the epoch of c.Authority.
func (c *Company) GetAuthorityEpoch() uint32 { return uint32(len(c.earlierAuthorities)) }

// FindSigningEpoch returns the lowest epoch from firstEpoch whose key satisfies isSigner. Directories
// that know different numbers of keys therefore agree on every result that both could have.
func (c *Company) FindSigningEpoch(firstEpoch uint32, isSigner func(authority crypto.Verifier) bool) (epoch uint32, found bool) {
	for epoch = firstEpoch; epoch < c.GetAuthorityEpoch(); epoch++ {
		if isSigner(c.earlierAuthorities[epoch]) {
			return epoch, true
		}
	}
	return epoch, epoch == c.GetAuthorityEpoch() && isSigner(c.Authority)
}

// VerifyFromEpoch reports whether the authority key of firstEpoch or of a later epoch has signed message.
func (c *Company) VerifyFromEpoch(firstEpoch uint32, message, signature []byte) bool {
	_, found := c.FindSigningEpoch(firstEpoch, func(authority crypto.Verifier) bool { return authority.Verify(message, signature) })
	return found
}

// VerifyKept reports whether c.Authority has signed message, or an earlier key has, and a successor of that key lists digest.
func (c *Company) VerifyKept(digest Hash, message, signature []byte) bool {
	isKept := false
	for _, earlier := range slices.Backward(c.earlierAuthorities) {
		isKept = isKept || digest != (Hash{}) && slices.ContainsFunc(earlier.keptDigests, func(kept []byte) bool { return bytes.Equal(kept, digest[:]) })
		if isKept && earlier.Verify(message, signature) {
			return true
		}
	}
	return c.Authority.Verify(message, signature)
}

// RevertToEpoch returns the company without the authority keys after epoch.
func (c *Company) RevertToEpoch(epoch uint32) *Company {
	if epoch >= c.GetAuthorityEpoch() {
		return c
	}
	reverted := *c
	reverted.Authority, reverted.earlierAuthorities = c.earlierAuthorities[epoch].Verifier, c.earlierAuthorities[:epoch]
	return &reverted
}

// GetAuthorityEpoch returns the epoch of the last authority key in manifest.
func GetAuthorityEpoch(manifest *wire.Company) uint32 {
	return uint32(len(manifest.GetLaterAuthorities()))
}

// GetAuthorityKey returns the last authority key in manifest, which may be nil.
func GetAuthorityKey(manifest *wire.Company) []byte {
	if epoch := GetAuthorityEpoch(manifest); epoch > 0 {
		return manifest.LaterAuthorities[epoch-1].GetAuthorityKey()
	}
	return manifest.GetAuthorityKey()
}

// ComputeAuthorityFingerprint covers every authority key in manifest, which may be nil. The last one signs the rest of a manifest.
func ComputeAuthorityFingerprint(manifest *wire.Company) string {
	later := wire.Encode(&wire.Company{LaterAuthorities: manifest.GetLaterAuthorities()})
	digest := sha256.Sum256(slices.Concat(manifest.GetAuthorityKey(), later))
	return hex.EncodeToString(digest[:])
}

// ExtendsAuthorities reports whether later has all authority keys of earlier, in the same epochs.
func ExtendsAuthorities(later, earlier *wire.Company) bool {
	count := len(earlier.GetLaterAuthorities())
	return bytes.Equal(later.GetAuthorityKey(), earlier.GetAuthorityKey()) && len(later.GetLaterAuthorities()) >= count &&
		slices.EqualFunc(later.GetLaterAuthorities()[:count], earlier.GetLaterAuthorities(), func(a, b *wire.Authority) bool { return proto.Equal(a, b) })
}

// FrameAuthority returns what a pinned key signs to make authority that of epoch, in the company with manifest.
func FrameAuthority(manifest *wire.Company, epoch uint32, authority *wire.Authority) []byte {
	unsigned := &wire.Authority{
		AuthorityKey: authority.GetAuthorityKey(), TlsAuthority: authority.GetTlsAuthority(), KeptDigests: authority.GetKeptDigests(), NextPin: authority.GetNextPin(),
	}
	return FrameMessage("authority", slices.Concat(manifest.AuthorityKey, binary.BigEndian.AppendUint32(nil, epoch), wire.Encode(unsigned)))
}

// GetAuthorityPin returns the public key that must sign the next authority of the company with manifest. firstPin, which may be empty, is that of epoch 0.
func GetAuthorityPin(manifest *wire.Company, firstPin []byte) []byte {
	if epoch := GetAuthorityEpoch(manifest); epoch > 0 {
		return manifest.LaterAuthorities[epoch-1].GetNextPin()
	}
	return firstPin
}

// ErrNotPinned means that the pinned key has not signed a later authority.
var ErrNotPinned = errors.New("the pinned recovery key has not signed its authority key")

// VerifyAuthorityChain checks that each authority which later adds to held is signed by the pin of the epoch before. later must extend held.
func VerifyAuthorityChain(suite crypto.Suite, later, held *wire.Company, firstPin []byte) error {
	pin := GetAuthorityPin(held, firstPin)
	for epoch := GetAuthorityEpoch(held) + 1; epoch <= GetAuthorityEpoch(later); epoch++ {
		authority := later.LaterAuthorities[epoch-1]
		if verifier, err := suite.NewVerifier(pin); err != nil || !verifier.Verify(FrameAuthority(held, epoch, authority), authority.GetSignature()) {
			return ErrNotPinned
		}
		pin = authority.NextPin
	}
	return nil
}

// FindEncodedCompany returns the manifest of company in directory, or nil.
func FindEncodedCompany(directory *wire.Directory, company CompanyID) *wire.Company {
	for _, manifest := range directory.GetCompanies() {
		if CompanyID(manifest.GetId()) == company {
			return manifest
		}
	}
	return nil
}
