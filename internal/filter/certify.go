package filter

import (
	"bytes"
	"fmt"
	"slices"

	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// certifiedRelease is a release whose every byte is covered by a valid threshold signature.
// Its body may be missing.
type certifiedRelease struct {
	statement       *ledger.Statement
	body, signature []byte
	keyGeneration   uint32
}

func (c *certifiedRelease) lacksBody() bool { return isBodyMissing(c.statement, c.body) }

func (c *certifiedRelease) buildMessage() *wire.Message {
	return &wire.Message{Collection: c.statement.Collection, Body: &wire.Message_Release{
		Release: &wire.Release{Statement: c.statement.Encoded, Body: c.body, Signature: c.signature, ShareGeneration: c.keyGeneration},
	}}
}

// certifier does the cryptography of the outward path. It is immutable and runs off the event loop.
type certifier struct {
	key           crypto.ThresholdVerifier
	keyGeneration uint32
	// shareGeneration is that of key's shares. previousKey has the share keys of the
	// generation before, and is nil unless the executors are switching between two sharings of that key.
	shareGeneration uint32
	previousKey     crypto.ThresholdVerifier
	// isCombining is true in the last row, whose inner neighbors send shares.
	isCombining bool
	// quorum is the number of copies of one statement that make a release.
	quorum int
	// neighborCount is the size of the inner tier.
	neighborCount int
}

// batchResult is the outcome of certifyBatch.
type batchResult struct {
	// certified is aligned with the batch, and nil where a quorum was not valid.
	certified []*certifiedRelease
	// faults holds, by sender, the reason that one of its copies is invalid.
	faults map[int]error
}

// certifyBatch certifies quorums, each of copies of one statement and generation in the order of
// their senders. Those that are not unanimous share one batch verification. Each quorum
// that fails includes a sender in faults, unless the keys are inconsistent.
func (c certifier) certifyBatch(quorums [][]*releaseCopy) batchResult {
	result := batchResult{certified: make([]*certifiedRelease, len(quorums)), faults: map[int]error{}}
	var indexes []int
	var messages, signatures [][]byte
	for index, copies := range quorums {
		if result.certified[index] = c.certifyUnanimous(copies); result.certified[index] != nil {
			continue
		}
		if release := c.assembleRelease(copies, result.faults); release != nil {
			result.certified[index] = release
			indexes = append(indexes, index)
			messages = append(messages, ledger.FrameStatement(release.statement.Encoded))
			signatures = append(signatures, release.signature)
		}
	}
	if len(indexes) == 0 {
		return result
	}
	for batchIndex, isValid := range c.key.VerifyBatch(messages, signatures) {
		if index := indexes[batchIndex]; !isValid {
			result.certified[index] = nil
			c.findInvalidSignatures(quorums[index][:c.quorum], result.faults)
		}
	}
	return result
}

func (c certifier) hasEveryShare(copies []*releaseCopy) bool {
	return c.isCombining && len(copies) == c.neighborCount
}

// certifyUnanimous returns the release that every executor sent, or nil. It needs no pairing and no
// hash of the body: the executors include g+1 honest ones, whose shares fix the polynomial. The
// other rows always verify, so that one honest row suffices even if another is entirely faulty.
func (c certifier) certifyUnanimous(copies []*releaseCopy) *certifiedRelease {
	if !c.hasEveryShare(copies) {
		return nil
	}
	signatures := make([][]byte, len(copies))
	for index, each := range copies {
		if !bytes.Equal(each.body, copies[0].body) {
			return nil
		}
		signatures[index] = each.signature
	}
	signature := c.getKey(copies[0]).CombineUnanimous(signatures)
	if signature == nil {
		return nil
	}
	return &certifiedRelease{copies[0].statement, copies[0].body, signature, c.keyGeneration}
}

// selectBody returns the first body in copies that matches their statement, or nil if all
// are missing. isValid is false if there are bodies and none matches.
func selectBody(copies []*releaseCopy, faults map[int]error) (body []byte, isValid bool) {
	isValid = true
	for _, candidate := range copies {
		if isBodyMissing(candidate.statement, candidate.body) {
			continue
		}
		err := candidate.statement.CheckBody(candidate.body)
		if err == nil {
			return candidate.body, true
		}
		faults[candidate.sender], isValid = err, false
	}
	return nil, isValid
}

// assembleRelease returns a release with a matching or missing body and an unverified signature, or nil.
func (c certifier) assembleRelease(copies []*releaseCopy, faults map[int]error) *certifiedRelease {
	body, isValid := selectBody(copies, faults)
	if !isValid {
		return nil
	}
	copies = copies[:c.quorum]
	release := &certifiedRelease{copies[0].statement, body, copies[0].signature, c.keyGeneration}
	if !c.isCombining {
		return release
	}
	shares := make([]crypto.Share, len(copies))
	for index, each := range copies {
		shares[index] = each.getShare()
	}
	var err error
	if release.signature, err = c.getKey(copies[0]).Combine(shares); err != nil {
		c.findInvalidSignatures(copies, faults)
		return nil
	}
	return release
}

// findInvalidSignatures adds to faults the senders that made a quorum's
// signature invalid. A sender that is already there explains the failure, so a
// faulty executor costs one search however many of its shares are in the batch.
func (c certifier) findInvalidSignatures(copies []*releaseCopy, faults map[int]error) {
	if hasFaultySender(copies, faults) {
		return
	}
	for _, each := range copies {
		if !c.isCombining || !c.verifySignature(each) {
			faults[each.sender] = each.describeInvalidSignature()
		}
	}
}

func hasFaultySender(copies []*releaseCopy, faults map[int]error) bool {
	return slices.ContainsFunc(copies, func(each *releaseCopy) bool { return faults[each.sender] != nil })
}

// checkCopy verifies one sender's copy by itself.
func (c certifier) checkCopy(checked *releaseCopy) error {
	if !c.verifySignature(checked) {
		return checked.describeInvalidSignature()
	}
	return checked.statement.CheckBody(checked.body)
}

func (c certifier) verifySignature(checked *releaseCopy) bool {
	message := ledger.FrameStatement(checked.statement.Encoded)
	if c.isCombining {
		return c.getKey(checked).VerifyShare(message, checked.getShare())
	}
	return c.key.Verify(message, checked.signature)
}

func (c *releaseCopy) getShare() crypto.Share {
	return crypto.Share{Index: c.sender, Signature: c.signature}
}

func (c *releaseCopy) describeInvalidSignature() error {
	return fmt.Errorf("invalid signature on release %d", c.statement.Sequence)
}
