package filter

import (
	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/wire"
)

// loadGenerations sets which generations of shares the last row accepts.
func (c *certifier) loadGenerations(suite crypto.Suite, keys *wire.ClusterKeys) (err error) {
	c.shareGeneration = keys.GetShareGeneration()
	if len(keys.GetPreviousShareKeys()) > 0 {
		c.previousKey, err = suite.NewThresholdVerifier(keys.ReleaseKey, keys.PreviousShareKeys)
	}
	return err
}

// classifyGeneration looks up the generation that a sender claims. One that is not accepted
// is no misbehavior: an honest executor may be one update behind or ahead of this filter.
func (c certifier) classifyGeneration(generation uint32) (isPrevious, isAccepted bool) {
	isPrevious = c.previousKey != nil && generation == c.shareGeneration-1
	return isPrevious, isPrevious || generation == c.shareGeneration
}

// selectSignatures returns the signatures of release that are of the current and of the previous generation. Each is nil
// if release lacks it or the filter does not accept it.
func (c certifier) selectSignatures(release *wire.Release) (current, previous []byte) {
	for offset, signature := range [][]byte{release.Signature, release.NextSignature} {
		switch isPrevious, isAccepted := c.classifyGeneration(release.ShareGeneration + uint32(offset)); {
		case !isAccepted || len(signature) != crypto.ThresholdSignatureSize:
		case isPrevious:
			previous = signature
		default:
			current = signature
		}
	}
	return current, previous
}

func (c certifier) getKey(held *releaseCopy) crypto.ThresholdVerifier {
	if held.isPreviousGeneration {
		return c.previousKey
	}
	return c.key
}
