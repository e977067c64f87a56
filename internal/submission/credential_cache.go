package submission

import (
	"encoding/binary"
	"fmt"
	"sync"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/ledger"
)

// maxCachedCredentials bounds the credentials, which take about 2 KiB each, and also the certifications.
const maxCachedCredentials = 32768

// credentialCache remembers the signature checks of credentials and certifications. It is safe for concurrent use.
type credentialCache struct {
	directory      *ledger.Directory
	credentials    *lru.Cache[ledger.Hash, *cachedCredential]
	certifications *lru.Cache[certificationID, *certification]
	// recentCertifications is a direct-mapped cache before certifications, which needs no lock and no list update.
	recentCertifications [maxCachedCredentials / 4]atomic.Pointer[certification]
}

// cachedCredential checks the authority's signature on first use.
type cachedCredential struct {
	*credential
	clientKey        [crypto.PublicKeySize]byte
	clientHash       ledger.Hash
	nameHash         ledger.Hash
	author           string
	format1ClientIDs []contract.ClientID
	checkSignature   func() (_ crypto.Verifier, authorityEpoch uint32)
	dependencyChecks map[ledger.CollectionID]func() bool
}

func (c *cachedCredential) getVerifier() crypto.Verifier {
	verifier, _ := c.checkSignature()
	return verifier
}

func newCredentialCache(directory *ledger.Directory) *credentialCache {
	return &credentialCache{
		directory:      directory,
		credentials:    newCache[ledger.Hash, *cachedCredential](maxCachedCredentials),
		certifications: newCache[certificationID, *certification](maxCachedCredentials),
	}
}

func newCache[K comparable, V any](capacity int) *lru.Cache[K, V] {
	cache, err := lru.New[K, V](capacity)
	if err != nil {
		panic(fmt.Sprintf("create cache with capacity %d: %v", capacity, err))
	}
	return cache
}

// findCertification returns the last verified certification with id, or nil.
func (c *credentialCache) findCertification(id *certificationID) *certification {
	slot := c.findRecentSlot(id)
	if recent := slot.Load(); recent != nil && recent.id == *id {
		return recent
	}
	cached, isCached := c.certifications.Get(*id)
	if isCached {
		slot.Store(cached)
	}
	return cached
}

func (c *credentialCache) addCertification(verified *certification) {
	c.certifications.Add(verified.id, verified)
	c.findRecentSlot(&verified.id).Store(verified)
}

// findRecentSlot needs no keyed hash: a client that chooses a colliding key only causes lookups in certifications.
func (c *credentialCache) findRecentSlot(id *certificationID) *atomic.Pointer[certification] {
	return &c.recentCertifications[int(binary.LittleEndian.Uint16(id.signingKey[:]))%len(c.recentCertifications)]
}

// loadCredential returns the credential with the given digest and encoding, or nil if it is malformed.
func (c *credentialCache) loadCredential(digest ledger.Hash, encoded []byte) *cachedCredential {
	if cached, isCached := c.credentials.Get(digest); isCached {
		return cached
	}
	parsed, err := parseCredential(encoded)
	if err != nil {
		return nil
	}
	cached := &cachedCredential{
		credential: parsed, clientHash: computeClientHash(parsed.PublicKey), nameHash: parsed.computeNameHash(),
		author:           parsed.formatAuthor(),
		clientKey:        [crypto.PublicKeySize]byte(parsed.PublicKey),
		format1ClientIDs: parsed.decodeFormat1ClientIDs(),
		dependencyChecks: parsed.buildDependencyChecks(c.directory),
		checkSignature:   sync.OnceValues(func() (crypto.Verifier, uint32) { return parsed.buildVerifier(c.directory) }),
	}
	c.credentials.Add(digest, cached)
	return cached
}
