package seal

import (
	"bytes"
	"errors"
	"math/bits"
	"slices"
)

// A padded reply is the plaintext, paddingMarker, and zeros up to the size class (ISO/IEC 7816-4).
const (
	paddingMarker  = 0x80
	minPaddingStep = 64
)

// ComputePaddedSize returns the size class of a plaintext: the next multiple of 64 bytes or, above
// 2 KiB, of the larger Padmé step (Nikitin et al., 2019), which adds at most 6.25%.
func ComputePaddedSize(plaintextSize int) int {
	size := plaintextSize + 1
	exponent := bits.Len(uint(size)) - 1
	step := max(minPaddingStep, 1<<(exponent-bits.Len(uint(exponent))))
	return (size + step - 1) / step * step
}

// appendPadded appends plaintext and its padding, and leaves capacity for encryption in place.
func appendPadded(buffer, plaintext []byte) []byte {
	size := ComputePaddedSize(len(plaintext))
	buffer = append(append(slices.Grow(buffer, size+Overhead), plaintext...), paddingMarker)
	return append(buffer, make([]byte, size-len(plaintext)-1)...)
}

func removePadding(padded []byte) ([]byte, error) {
	plaintext, hasMarker := bytes.CutSuffix(bytes.TrimRight(padded, "\x00"), []byte{paddingMarker})
	if !hasMarker || len(padded) != ComputePaddedSize(len(plaintext)) {
		return nil, errors.New("invalid padding")
	}
	return plaintext, nil
}
