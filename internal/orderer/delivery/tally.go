package delivery

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/stream"
	"pinegate.example/cordon/internal/wire"
)

const (
	// maxAttestationsAhead bounds a message, and the heights held past the delivered one.
	maxAttestationsAhead = stream.WindowEntries
	// AttestationTimeout is how long a voter waits for the attestations of a block before it requests them.
	AttestationTimeout = 100 * time.Millisecond
)

// receivedAttestations holds one cluster's unverified signatures, by height and orderer index.
type receivedAttestations struct {
	*member
	signatures map[uint64][][]byte
}

func newReceivedAttestations(m *member) receivedAttestations {
	return receivedAttestations{m, map[uint64][][]byte{}}
}

func (r receivedAttestations) addMessage(signer ledger.NodeID, message *wire.Attestations) {
	deliveredHeight := r.log.GetDelivered().Height
	for offset, signature := range message.Signatures {
		height := message.FirstHeight + uint64(offset)
		if height <= deliveredHeight || height > deliveredHeight+maxAttestationsAhead {
			continue
		}
		if r.signatures[height] == nil {
			r.signatures[height] = make([][]byte, r.Directory.OrdererCount())
		}
		r.signatures[height][signer.Index()] = bytes.Clone(signature)
	}
}

func (r receivedAttestations) removeHeight(height uint64) { delete(r.signatures, height) }

// tally counts the valid attestations of one header.
type tally struct {
	header *ledger.Header
	// valid is in ascending order of signer.
	valid []*wire.Signature
	// invalid holds, by orderer index, the last signature that did not match header.
	invalid map[int][]byte
}

func (t *tally) findSigner(signer ledger.NodeID) (index int, found bool) {
	return slices.BinarySearchFunc(t.valid, uint32(signer), func(held *wire.Signature, signer uint32) int {
		return cmp.Compare(held.Signer, signer)
	})
}

// completeTally verifies as few of cluster's signatures as t needs for f+1, and reports whether it has them.
func (r receivedAttestations) completeTally(t *tally, cluster ledger.ClusterID, onInvalid func(ledger.NodeID, error)) bool {
	isComplete := func() bool { return len(t.valid) > r.Directory.OrdererFaults }
	for index, signature := range r.signatures[t.header.Height] {
		signer := cluster.Orderer(index)
		position, isCounted := t.findSigner(signer)
		if isComplete() || isCounted || bytes.Equal(signature, t.invalid[index]) {
			continue
		}
		attestation := &wire.Signature{Signer: uint32(signer), Signature: signature}
		message := ledger.FrameBlockAttestation(t.header.Hash)
		generation := r.Directory.GetAttestingGeneration(cluster.Company, r.getGeneration(t.header))
		err := r.Directory.VerifyOrdererSignatures(generation, message, []*wire.Signature{attestation})
		if err == nil {
			t.valid = slices.Insert(t.valid, position, attestation)
			continue
		}
		if t.invalid == nil {
			t.invalid = map[int][]byte{}
		}
		t.invalid[index] = signature
		onInvalid(signer, fmt.Errorf("attestation of block %d: %w", t.header.Height, err))
	}
	return isComplete()
}
