package crypto

import (
	"bytes"
	"fmt"
	"math/big"
	"testing"

	circl "github.com/cloudflare/circl/ecc/bls12381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
)

func TestShareDoesNotDependOnTheMask(t *testing.T) {
	signer := newTestCluster(t, 2, 3).signers[0].(*shareSigner)
	for index := range 40 {
		message := fmt.Append(nil, index)
		var expected circl.G1
		expected.Hash(message, []byte(hashDomain))
		expected.ScalarMult(&signer.share, &expected)
		if !bytes.Equal(signer.Sign(message), expected.BytesCompressed()) {
			t.Errorf("the share of message %q differs from that of circl", message)
		}
	}
}

func TestEveryBitOfBothSigningScalarsVaries(t *testing.T) {
	const sampleCount = 1024
	signer, isUsed := newTestCluster(t, 2, 3).signers[0].(*shareSigner), map[string]bool{}
	var setCounts [2][fr.Bits]int
	for range sampleCount {
		inverse, masked := signer.splitShare()
		for index, factor := range []circl.Scalar{inverse, masked} {
			encoded, _ := factor.MarshalBinary()
			if isUsed[string(encoded)] {
				t.Fatal("two multiplications use the same scalar")
			}
			isUsed[string(encoded)] = true
			scalar := new(big.Int).SetBytes(encoded)
			for bit := range fr.Bits {
				setCounts[index][bit] += int(scalar.Bit(bit))
			}
		}
	}
	for index := range setCounts {
		for bit, setCount := range setCounts[index][:] {
			if setCount == 0 || setCount == sampleCount {
				t.Errorf("bit %d of scalar %d is constant in %d samples", bit, index, sampleCount)
			}
		}
	}
}
