package crypto

import (
	"bytes"
	"testing"

	"pinegate.example/cordon/internal/require"
)

func TestOnlyItsShareDecryptsAnUnchangedCiphertext(t *testing.T) {
	random, plaintext := newSeededReader(1), []byte("collection secret")
	keys := require.Value(GenerateThresholdKeys(random, 2, 3))
	ciphertext := require.Value(EncryptToShare(random, keys.ShareKeys[0], plaintext))
	if actual := require.Value(DecryptWithShare(keys.Shares[0], ciphertext)); !bytes.Equal(actual, plaintext) {
		t.Fatalf("the plaintext is %q, expected %q", actual, plaintext)
	}
	// The nonce is constant, so equal ciphertexts would mean a reused key.
	second := require.Value(EncryptToShare(random, keys.ShareKeys[0], plaintext))
	if bytes.Equal(second[ThresholdKeySize:], ciphertext[ThresholdKeySize:]) {
		t.Error("two encryptions used the same key")
	}
	if _, err := DecryptWithShare(keys.Shares[1], ciphertext); err == nil {
		t.Error("another share decrypts the ciphertext")
	}
	for index := range ciphertext {
		changed := bytes.Clone(ciphertext)
		changed[index] ^= 0x20 // In byte 0, this negates the ephemeral key.
		for _, invalid := range [][]byte{changed, ciphertext[:index]} {
			if _, err := DecryptWithShare(keys.Shares[0], invalid); err == nil {
				t.Errorf("a ciphertext that is changed or truncated at byte %d decrypts", index)
			}
		}
	}
}

func TestShareCipherRefusesIdentityAndPointsOutsideG2(t *testing.T) {
	const compressedFlag, infinityFlag = 0x80, 0x40
	share := require.Value(GenerateThresholdKeys(newSeededReader(1), 1, 1)).Shares[0]
	// The curve has a point with x = 2, which is outside the subgroup, and none with x = 1.
	for _, encoding := range []struct{ flags, x byte }{{compressedFlag | infinityFlag, 0}, {compressedFlag, 1}, {compressedFlag, 2}} {
		point := make([]byte, ThresholdKeySize)
		point[0], point[ThresholdKeySize-1] = encoding.flags, encoding.x
		if _, err := deriveShareCipher(share, point, point); err == nil {
			t.Errorf("the point %+v is accepted", encoding)
		}
	}
}
