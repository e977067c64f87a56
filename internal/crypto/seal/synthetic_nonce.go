package seal

import (
	"crypto/hmac"
	"crypto/sha256"
	"hash"
	"sync"
)

// nonceDeriver computes the nonce of a reply from its content, as in the SIV construction (Rogaway and
// Shrimpton, 2006). Executors that compute the same reply produce the same bytes, and executors that
// compute different replies for one position use different nonces.
type nonceDeriver struct {
	key [sessionKeySize]byte

	mutex sync.Mutex
	// state is created on first use, since only the replying cluster needs it.
	state  hash.Hash
	digest [sha256.Size]byte
}

// deriveNonce fills nonce with a prefix of the HMAC-SHA-256 of position, which has a fixed length, and plaintext.
func (d *nonceDeriver) deriveNonce(nonce, position, plaintext []byte) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.state == nil {
		d.state = hmac.New(sha256.New, d.key[:])
	}
	d.state.Reset()
	d.state.Write(position)
	d.state.Write(plaintext)
	copy(nonce, d.state.Sum(d.digest[:0]))
}
