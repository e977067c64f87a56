package thresholddh

import (
	"bytes"
	"crypto/ecdh"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"pinegate.example/cordon/internal/require"
)

// holders has all shares of a key. The standard library's X25519 is the reference for every result.
type holders struct {
	random  *rand.ChaCha8
	key     *ecdh.PrivateKey
	sharing Sharing
	shares  []*Share
}

func newHolders(seed byte, count int) *holders {
	h := &holders{random: rand.NewChaCha8([32]byte{seed})}
	h.key = h.generateKey()
	h.setSharing(require.Value(Split(h.random, h.key.Bytes(), count)))
	return h
}

func (h *holders) setSharing(sharing Sharing) {
	h.sharing, h.shares = sharing, nil
	for index, share := range sharing.Shares {
		h.shares = append(h.shares, require.Value(NewShare(index, share, sharing.VerificationKeys, h.key.PublicKey().Bytes())))
	}
}

func (h *holders) generateKey() *ecdh.PrivateKey {
	seed := make([]byte, 32)
	require.Value(h.random.Read(seed))
	return require.Value(ecdh.X25519().NewPrivateKey(seed))
}

func (h *holders) generateBase() *Base {
	return ParseBase([32]byte(h.generateKey().PublicKey().Bytes()))
}

func (h *holders) computeExpected(base *Base) [32]byte {
	return [32]byte(require.Value(h.key.ECDH(require.Value(ecdh.X25519().NewPublicKey(base.encoded[:])))))
}

func (h *holders) computePartials(base *Base) (partials []*Partial) {
	for _, share := range h.shares {
		partials = append(partials, ParsePartial(share.ComputePartial(base).Encoded))
	}
	return partials
}

// requireEverySubset checks that exactly the subsets of at least g+1 partials combine, each to the X25519 result.
func (h *holders) requireEverySubset(t *testing.T, base *Base, partials []*Partial) {
	t.Helper()
	expected := h.computeExpected(base)
	for mask := range uint(1) << len(partials) {
		subset := slices.Clone(partials)
		for index := range subset {
			if mask>>index&1 == 0 {
				subset[index] = nil
			}
		}
		count := bits.OnesCount(mask)
		if actual, ok := h.shares[0].CombineProven(subset); ok != (count > len(partials)/2) || ok && actual != expected {
			t.Fatalf("CombineProven of holders %b = %x, %v; X25519 gives %x", mask, actual, ok, expected)
		}
		if actual, ok := h.shares[0].CombineUnanimous(subset); ok != (count == len(partials)) || ok && actual != expected {
			t.Fatalf("CombineUnanimous of holders %b = %x, %v; X25519 gives %x", mask, actual, ok, expected)
		}
	}
}

func addPoint(partial *Partial, addend *curve.EdwardsPoint) *Partial {
	point, _ := decodePoint(partial.Encoded[:])
	return ParsePartial([32]byte(encodePoint(point.Add(point, addend))))
}

func TestEverySubsetComputesX25519DespiteTorsion(t *testing.T) {
	for seed := range byte(16) {
		h := newHolders(seed, 1+2*int(seed%4))
		for _, torsion := range curve.EIGHT_TORSION {
			base := ParseBase(encodeMontgomery(curve.NewEdwardsPoint().Add(&h.generateBase().point, torsion)))
			partials := h.computePartials(base)
			if sent, _ := decodePoint(partials[0].Encoded[:]); !sent.IsTorsionFree() {
				t.Fatal("a partial value has a torsion component, which discloses low bits of the share")
			}
			h.requireEverySubset(t, base, partials)
			partials[0] = addPoint(partials[0], torsion)
			h.requireEverySubset(t, base, partials)
		}
	}
}

func TestInvalidEncapsulationsAreRefused(t *testing.T) {
	aboveModulus := [32]byte(append(append([]byte{0xed + 9}, bytes.Repeat([]byte{0xff}, 30)...), 0x7f))
	minusOne := aboveModulus
	minusOne[0] = 0xec
	invalid := [][32]byte{aboveModulus, minusOne, {0: 9, 31: 0x80}, {2}}
	for _, torsion := range curve.EIGHT_TORSION {
		invalid = append(invalid, encodeMontgomery(torsion))
	}
	for _, encapsulation := range invalid {
		if ParseBase(encapsulation) != nil {
			t.Errorf("encapsulation %x is accepted", encapsulation)
		}
	}
	if ParseBase([32]byte{9}) == nil {
		t.Error("the generator is refused")
	}
}

func FuzzEncapsulation(f *testing.F) {
	h := newHolders(1, 3)
	for range 64 {
		f.Add(h.generateKey().Bytes())
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var encapsulation [32]byte
		copy(encapsulation[:], data)
		if base := ParseBase(encapsulation); base != nil {
			h.requireEverySubset(t, base, h.computePartials(base))
		}
	})
}

// The liars add a polynomial of degree g that vanishes at g honest holders, which is the closest that they can get.
func TestColludingHoldersFailThePolynomialCheck(t *testing.T) {
	for _, count := range []int{3, 5, 7} {
		h := newHolders(2, count)
		for range 20 {
			partials, order := h.computePartials(h.generateBase()), rand.New(h.random).Perm(count)
			for _, liar := range order[:count/2] {
				offset := scalar.One()
				for _, honest := range order[count/2+1:] {
					offset.Mul(offset, scalar.New().Sub(getAbscissa(liar), getAbscissa(honest)))
				}
				partials[liar] = addPoint(partials[liar], multiplyGenerator(offset))
			}
			if _, ok := h.shares[0].CombineUnanimous(partials); ok {
				t.Fatalf("the wrong values of holders %v are accepted", order[:count/2])
			}
			proven := slices.Clone(partials)
			for _, liar := range order[:count/2] {
				proven[liar] = nil
			}
			for index, partial := range partials {
				if IsImplied(proven, index, partial) != (proven[index] != nil) {
					t.Fatalf("IsImplied misjudges holder %d", index)
				}
			}
		}
	}
}

func (h *holders) buildStatement(count int) (bases []*Base, partials []*Partial) {
	for offset := range count {
		bases = append(bases, h.generateBase())
		partials = append(partials, h.shares[1].ComputePartial(bases[offset]))
	}
	return bases, partials
}

func TestProofCoversEveryValue(t *testing.T) {
	h := newHolders(3, 3)
	prover, verifier := h.shares[1], h.shares[0]
	for _, count := range []int{1, 2, 9} {
		bases, partials := h.buildStatement(count)
		proof := prover.Prove(bases, partials)
		for index := -1; index <= 3; index++ {
			if verifier.VerifyProof(index, bases, partials, proof) != (index == 1) {
				t.Fatalf("the proof of holder 1 for %d values has the wrong verdict as one of holder %d", count, index)
			}
		}
		for offset := range proof {
			altered := slices.Clone(proof)
			altered[offset] ^= 0x80
			if verifier.VerifyProof(1, bases, partials, altered) || verifier.VerifyProof(1, bases, partials, proof[:offset]) {
				t.Fatalf("a proof that is altered or truncated at byte %d is accepted", offset)
			}
		}
		for offset := range partials {
			wrong := slices.Clone(partials)
			wrong[offset] = addPoint(wrong[offset], curve.ED25519_BASEPOINT_POINT)
			if verifier.VerifyProof(1, bases, wrong, proof) || verifier.VerifyProof(1, bases, wrong, prover.Prove(bases, wrong)) {
				t.Fatalf("a wrong value at offset %d of %d is accepted", offset, count)
			}
			wrong[offset] = nil
			if verifier.VerifyProof(1, bases, wrong, proof) || verifier.VerifyProof(1, bases[:offset], partials[:offset], proof) {
				t.Fatalf("a list without the value at offset %d is accepted", offset)
			}
		}
	}
}

func TestErrorsThatCancelUnderEarlierWeightsAreRefused(t *testing.T) {
	h := newHolders(4, 3)
	bases, partials := h.buildStatement(2)
	weight := h.shares[1].buildStatement(1, bases, partials).weights[0]
	partials[0] = addPoint(partials[0], multiplyGenerator(scalar.New().Neg(weight)))
	partials[1] = addPoint(partials[1], curve.ED25519_BASEPOINT_POINT)
	if h.shares[0].VerifyProof(1, bases, partials, h.shares[1].Prove(bases, partials)) {
		t.Error("two wrong values with a right weighted sum are accepted")
	}
}

// Two proofs with one nonce would disclose the share.
func TestProofsUseDistinctNonces(t *testing.T) {
	h, nonces := newHolders(5, 3), map[string]bool{}
	bases, partials := h.buildStatement(3)
	for count := 1; count <= len(bases); count++ {
		proof := h.shares[1].Prove(bases[:count], partials[:count])
		nonce := scalar.New().Mul(require.Value(scalar.NewFromCanonicalBytes(proof[:32])), h.shares[1].secret)
		nonces[string(encodeScalar(nonce.Add(nonce, require.Value(scalar.NewFromCanonicalBytes(proof[32:])))))] = true
	}
	if len(nonces) != len(bases) {
		t.Errorf("%d proofs have %d nonces", len(bases), len(nonces))
	}
}

func TestInconsistentShareIsRefused(t *testing.T) {
	h, other := newHolders(6, 3), newHolders(7, 3)
	share, keys, publicKey := h.sharing.Shares[0], h.sharing.VerificationKeys, h.key.PublicKey().Bytes()
	var keysWithTorsion [][]byte
	for _, key := range h.shares[0].verificationKeys {
		torsion := curve.EIGHT_TORSION[len(keysWithTorsion)]
		keysWithTorsion = append(keysWithTorsion, encodePoint(curve.NewEdwardsPoint().Add(key, torsion)))
	}
	getError := func(_ *Share, err error) error { return err }
	for name, err := range map[string]error{
		"another index":      getError(NewShare(1, share, keys, publicKey)),
		"index out of range": getError(NewShare(3, share, keys, publicKey)),
		"no share":           getError(NewShare(0, nil, keys, publicKey)),
		"no keys":            getError(NewShare(0, share, nil, publicKey)),
		"another public key": getError(NewShare(0, share, keys, other.key.PublicKey().Bytes())),
		"one foreign key":    getError(NewShare(0, share, append(keys[:2:2], other.sharing.VerificationKeys[2]), publicKey)),
		"torsion":            getError(NewShare(0, share, keysWithTorsion, publicKey)),
	} {
		if err == nil {
			t.Errorf("%s: the share is accepted", name)
		}
	}
}

func TestResharingKeepsKeyAndRetiresShares(t *testing.T) {
	for _, count := range []int{3, 5} {
		h := newHolders(8, count)
		base := h.generateBase()
		for range 4 {
			oldPartials, oldID := h.computePartials(base), h.shares[0].GetSharingID()
			dealings := make([][]*Dealing, count)
			for _, dealer := range rand.New(h.random).Perm(count)[:count/2+1] {
				dealt := require.Value(h.shares[dealer].Deal(h.random))
				for recipient, subShare := range dealt.Shares {
					dealing := require.Value(VerifyDealing(h.sharing.VerificationKeys, dealer, recipient, subShare, dealt.VerificationKeys))
					dealings[recipient] = append(dealings[recipient], dealing)
				}
			}
			var next Sharing
			for _, received := range dealings {
				share, keys, err := CombineDealings(received)
				require.NoError(t, err)
				next = Sharing{append(next.Shares, share), keys}
				for _, insufficient := range [][]*Dealing{nil, received[1:], append(slices.Clone(received[1:]), received[1])} {
					if _, _, err := CombineDealings(insufficient); err == nil {
						t.Fatal("the dealings of at most g holders combine")
					}
				}
			}
			h.setSharing(next)
			partials := h.computePartials(base)
			h.requireEverySubset(t, base, partials)
			mixed := slices.Concat(oldPartials[:count/2], partials[count/2:count-1], []*Partial{nil})
			if actual, _ := h.shares[0].CombineProven(mixed); actual == h.computeExpected(base) || oldID == h.shares[0].GetSharingID() {
				t.Fatal("g old shares and g new ones combine, or have the same sharing ID")
			}
		}
	}
}

func TestWrongDealingIsRefused(t *testing.T) {
	h := newHolders(9, 3)
	dealt, other := require.Value(h.shares[0].Deal(h.random)), require.Value(h.shares[1].Deal(h.random))
	for name, dealing := range map[string]Sharing{
		"another secret":    other,
		"another sub-share": {other.Shares, dealt.VerificationKeys},
		"a higher degree":   {other.Shares, append(dealt.VerificationKeys[:2:2], other.VerificationKeys[2])},
		"too few keys":      {dealt.Shares, dealt.VerificationKeys[:1]},
	} {
		if _, err := VerifyDealing(h.sharing.VerificationKeys, 0, 2, dealing.Shares[2], dealing.VerificationKeys); err == nil {
			t.Errorf("a dealing with %s is accepted", name)
		}
	}
}
