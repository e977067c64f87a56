package ledger

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"

	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/wire"
)

const maxReleaseKeyCertificateBytes = 256

// ReleaseKey is one generation of the threshold key that signs a cluster's releases. It is immutable.
type ReleaseKey struct {
	crypto.ThresholdVerifier
	// Generation is 0, and Certificate empty, for the cluster's first key.
	Generation uint32
	// Certificate is an encoded wire.ReleaseKeyCertificate.
	Certificate []byte
	// ShareKeys is nil at a verifier that checks no shares.
	ShareKeys [][]byte
}

func computeShareKeysDigest(shareKeys [][]byte) []byte {
	digest := ComputeHash("share-keys", wire.Encode(&wire.ClusterKeys{ShareKeys: shareKeys}))
	return digest[:]
}

func copyKnownFields(certificate *wire.ReleaseKeyCertificate, signature []byte) *wire.ReleaseKeyCertificate {
	return &wire.ReleaseKeyCertificate{
		Company: certificate.Company, Shard: certificate.Shard, Generation: certificate.Generation,
		ReleaseKey: certificate.ReleaseKey, ShareKeysDigest: certificate.ShareKeysDigest, Signature: signature,
	}
}

func frameReleaseKeyCertificate(certificate *wire.ReleaseKeyCertificate) []byte {
	return FrameMessage("release-key", wire.Encode(copyKnownFields(certificate, nil)))
}

// ComputeReleaseKeyDigest returns the element of wire.Authority.KeptDigests for certificate, whose signature it ignores.
func ComputeReleaseKeyDigest(certificate *wire.ReleaseKeyCertificate) Hash {
	return ComputeHash("kept-release-key", frameReleaseKeyCertificate(certificate))
}

// DescribeReleaseKey returns the result of CertifyReleaseKey without its signature.
func DescribeReleaseKey(cluster ClusterID, keys *wire.ClusterKeys) *wire.ReleaseKeyCertificate {
	return &wire.ReleaseKeyCertificate{
		Company: uint32(cluster.Company), Shard: uint32(cluster.Shard), Generation: keys.ShareGeneration,
		ReleaseKey: keys.ReleaseKey, ShareKeysDigest: computeShareKeysDigest(keys.ShareKeys),
	}
}

// CertifyReleaseKey returns the certificate that makes keys.ReleaseKey the release key of cluster.
func CertifyReleaseKey(authority crypto.Signer, cluster ClusterID, keys *wire.ClusterKeys) *wire.ReleaseKeyCertificate {
	certificate := DescribeReleaseKey(cluster, keys)
	certificate.Signature = authority.Sign(frameReleaseKeyCertificate(certificate))
	return certificate
}

// VerifyReleaseKeyCertificate returns the decoded certificate if company has issued exactly those bytes for cluster.
func VerifyReleaseKeyCertificate(company *Company, cluster ClusterID, encoded []byte) (*wire.ReleaseKeyCertificate, error) {
	certificate := &wire.ReleaseKeyCertificate{}
	switch {
	case len(encoded) > maxReleaseKeyCertificateBytes || certificate.UnmarshalVT(encoded) != nil ||
		!bytes.Equal(encoded, wire.Encode(copyKnownFields(certificate, certificate.Signature))):
		return nil, errors.New("release key certificate is malformed")
	case certificate.Company != uint32(cluster.Company) || certificate.Shard != uint32(cluster.Shard):
		return nil, errors.New("release key certificate names another cluster")
	case !company.VerifyKept(ComputeReleaseKeyDigest(certificate), frameReleaseKeyCertificate(certificate), certificate.Signature):
		return nil, errors.New("release key certificate lacks the signature of the company's authority")
	}
	return certificate, nil
}

// addReleaseKeys makes each of certificates the current key of its cluster.
func (d *Directory) addReleaseKeys(encoded *wire.Directory) error {
	for _, certificate := range encoded.ReleaseKeys {
		cluster := ClusterID{CompanyID(certificate.GetCompany()), int(certificate.GetShard())}
		keys, err := d.findClusterKeys(cluster)
		if err != nil {
			return fmt.Errorf("release key certificate: %w", err)
		}
		content, shareKeys := wire.Encode(certificate), FindEncodedClusterKeys(encoded, cluster).GetShareKeys()
		if _, err := VerifyReleaseKeyCertificate(d.FindCompany(cluster.Company), cluster, content); err != nil {
			return err
		}
		keys.release = sync.OnceValues(func() (*ReleaseKey, error) { return d.parseReleaseKey(cluster, content, shareKeys) })
	}
	return nil
}

// parseReleaseKey verifies a certificate of a cluster that the directory has, and shareKeys unless that is empty.
func (d *Directory) parseReleaseKey(cluster ClusterID, encoded []byte, shareKeys [][]byte) (*ReleaseKey, error) {
	certificate, err := VerifyReleaseKeyCertificate(d.FindCompany(cluster.Company), cluster, encoded)
	if err != nil {
		return nil, err
	}
	if len(shareKeys) > 0 && !bytes.Equal(computeShareKeysDigest(shareKeys), certificate.ShareKeysDigest) {
		return nil, fmt.Errorf("share keys are not those of release key generation %d", certificate.Generation)
	}
	key := &ReleaseKey{Generation: certificate.Generation, Certificate: bytes.Clone(encoded)}
	for _, shareKey := range shareKeys {
		key.ShareKeys = append(key.ShareKeys, bytes.Clone(shareKey))
	}
	if key.ThresholdVerifier, err = d.Suite.NewThresholdVerifier(certificate.ReleaseKey, key.ShareKeys); err != nil {
		return nil, err
	}
	return key, nil
}

// ResolveReleaseKey returns the key of cluster that an encoded certificate names, or the first key if certificate is
// empty. The key may be retired, or later than the directory's.
func (d *Directory) ResolveReleaseKey(cluster ClusterID, certificate []byte) (*ReleaseKey, error) {
	keys, err := d.findClusterKeys(cluster)
	if err != nil {
		return nil, err
	}
	if len(certificate) == 0 {
		return keys.firstRelease()
	}
	if current, err := keys.release(); err != nil || bytes.Equal(certificate, current.Certificate) {
		return current, err
	}
	return d.parseReleaseKey(cluster, certificate, nil)
}

// AdvanceReleaseKey returns the later of current and the key in announcement, which may be nil.
func (d *Directory) AdvanceReleaseKey(cluster ClusterID, current *ReleaseKey, announcement *wire.ReleaseKeyAnnouncement) (*ReleaseKey, error) {
	if announcement == nil || bytes.Equal(announcement.Certificate, current.Certificate) {
		return current, nil
	}
	if len(announcement.ShareKeys) != d.ExecutorCount() {
		return current, fmt.Errorf("release key announcement has %d share keys, expected %d", len(announcement.ShareKeys), d.ExecutorCount())
	}
	certificate, err := VerifyReleaseKeyCertificate(d.FindCompany(cluster.Company), cluster, announcement.Certificate)
	if err != nil || certificate.Generation <= current.Generation {
		return current, err
	}
	key, err := d.parseReleaseKey(cluster, announcement.Certificate, announcement.ShareKeys)
	if err != nil {
		return current, err
	}
	return key, nil
}

// ReplaceReleaseKey returns a copy of certificates in which added is the only one of its cluster.
func ReplaceReleaseKey(certificates []*wire.ReleaseKeyCertificate, added *wire.ReleaseKeyCertificate) []*wire.ReleaseKeyCertificate {
	return append(slices.DeleteFunc(slices.Clone(certificates), func(held *wire.ReleaseKeyCertificate) bool {
		return held.Company == added.Company && held.Shard == added.Shard
	}), added)
}
