package seal

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"testing"
)

func TestSaltsAreTheCBCMACOfRequestPositionAndIndex(t *testing.T) {
	const position = 0x0102030405060708
	block, err := aes.NewCipher(bytes.Repeat([]byte{7}, sessionKeySize))
	if err != nil {
		t.Fatal(err)
	}
	session, requestID := &Session{saltCipher: block}, [aes.BlockSize]byte([]byte("a request's ID.."))
	var seed SaltSeed
	var salts [4 * SaltSize]byte
	session.DeriveSaltSeed(&seed, requestID)
	session.DeriveSalts(salts[:], &seed, position)
	for index := range uint64(4) {
		message := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(requestID[:], position), index)
		cipher.NewCBCEncrypter(block, make([]byte, aes.BlockSize)).CryptBlocks(message, message)
		if actual, expected := salts[index*SaltSize:][:SaltSize], message[aes.BlockSize:]; !bytes.Equal(actual, expected) {
			t.Errorf("salt %d is %x, expected %x", index, actual, expected)
		}
	}
}
