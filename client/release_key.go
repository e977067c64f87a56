package client

import (
	"bytes"
	"errors"

	"pinegate.example/cordon/internal/ledger"
)

// errRetiredKey is no misbehavior: an honest orderer's receipt may be in flight when the cluster switches keys.
var errRetiredKey = errors.New("the release key is retired")

// selectVerifier returns the verifier of the release key that an orderer has named by its encoded certificate.
// A later key than the cluster's current one replaces it, and an earlier one yields errRetiredKey.
func (c *cluster) selectVerifier(directory *ledger.Directory, certificate []byte) (*bundleVerifier, error) {
	for {
		current := c.verifier.Load()
		if bytes.Equal(certificate, current.key.Certificate) {
			return current, nil
		}
		if len(certificate) == 0 {
			return nil, errRetiredKey
		}
		decoded, err := ledger.VerifyReleaseKeyCertificate(directory.FindCompany(c.id.Company), c.id, certificate)
		if err != nil {
			return nil, err
		}
		if decoded.Generation <= current.key.Generation {
			return nil, errRetiredKey
		}
		key, err := directory.ResolveReleaseKey(c.id, certificate)
		if err != nil {
			return nil, err
		}
		c.verifier.CompareAndSwap(current, newBundleVerifier(key, current.pairings))
	}
}
