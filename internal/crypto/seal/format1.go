package seal

import "fmt"

// In a block of format 1, the nonce of a reply is its position.

// AppendReply pads plaintext to a size class, encrypts it deterministically and appends it to buffer.
// position is the transaction's log position, which must determine plaintext.
func (s *Session) AppendReply(buffer []byte, position uint64, plaintext []byte) []byte {
	start := len(buffer)
	buffer = appendPadded(buffer, plaintext)
	return s.replyCipher.Seal(buffer[:start], buildNonce(position), buffer[start:], nil)
}

// OpenReply reverses AppendReply. It does not modify ciphertext.
func (s *Session) OpenReply(position uint64, ciphertext []byte) ([]byte, error) {
	plaintext, err := s.replyCipher.Open(nil, buildNonce(position), ciphertext, nil)
	if err == nil {
		plaintext, err = removePadding(plaintext)
	}
	if err != nil {
		return nil, fmt.Errorf("open reply at position %d: %w", position, err)
	}
	return plaintext, nil
}
