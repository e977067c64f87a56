package seal

import (
	"crypto/aes"
	"encoding/binary"
)

// A salt is the AES-256 CBC-MAC of two blocks: the ID of a request, and then a reply's position with the salt's index.
// For messages of one fixed length, that is a pseudorandom function.

// SaltSize is the size of one salt, in bytes.
const SaltSize = aes.BlockSize

// SaltSeed is the secret state after the first block, which all replies to one request share.
type SaltSeed [aes.BlockSize]byte

// DeriveSaltSeed sets seed to that of the request with requestID. Within a session, distinct IDs have distinct seeds.
func (s *Session) DeriveSaltSeed(seed *SaltSeed, requestID [aes.BlockSize]byte) {
	*seed = requestID
	s.saltCipher.Encrypt(seed[:], seed[:])
}

// DeriveSalts fills salts, whose length must be a multiple of SaltSize, for the reply at position.
func (s *Session) DeriveSalts(salts []byte, seed *SaltSeed, position uint64) {
	high, low := binary.BigEndian.Uint64(seed[:]), binary.BigEndian.Uint64(seed[8:])
	for index := range len(salts) / SaltSize {
		binary.BigEndian.PutUint64(salts[index*SaltSize:], high^position)
		binary.BigEndian.PutUint64(salts[index*SaltSize+8:], low^uint64(index))
	}
	for ; len(salts) > 0; salts = salts[SaltSize:] {
		s.saltCipher.Encrypt(salts, salts)
	}
}
