package catchup

import (
	"encoding/binary"
	"fmt"
	"io"

	"pinegate.example/cordon/internal/node"
)

// ReadNonce returns size random bytes, and stops the node if it cannot.
func ReadNonce(env node.Env, size int) []byte {
	nonce := make([]byte, size)
	if _, err := io.ReadFull(env.Random(), nonce); err != nil {
		env.Fail(fmt.Errorf("read a random nonce: %w", err))
	}
	return nonce
}

// DrawRequestNonce returns the number that ties an answer to a request of this start. It
// is positive and even, and so differs from the request number of ordinary gossip.
func DrawRequestNonce(env node.Env) uint64 { return binary.BigEndian.Uint64(ReadNonce(env, 8))<<2 | 2 }
