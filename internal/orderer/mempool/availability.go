package mempool

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

const (
	// maxSummariesPerVote bounds a vote, which every certificate that uses it repeats.
	maxSummariesPerVote = 32
	maxVoteBytes        = maxSummariesPerVote*len(ledger.Hash{}) + 128
	// maxVotesPerMessage bounds the certificates of a block.
	maxVotesPerMessage = 4096
)

// certificate holds the verified availability votes for one batch. It is complete once 2f+1 of them are valid.
type certificate struct {
	*ledger.BatchSummary
	encodedSummary []byte
	summaryHash    ledger.Hash
	// votes holds, by orderer index, that orderer's vote or nil.
	votes []*wire.AvailabilityVote
}

func (c *certificate) countValidVotes(ancestors chain) (voteCount int) {
	for _, vote := range c.votes {
		if vote != nil && ancestors.isVoteValid(vote) {
			voteCount++
		}
	}
	return voteCount
}

func (m *member) isComplete(c *certificate, ancestors chain) bool {
	return c.countValidVotes(ancestors) >= m.getQuorumSize()
}

func computeSummaryHash(encoded []byte) ledger.Hash {
	return ledger.ComputeHash("batch-summary", encoded)
}

func frameVote(collection ledger.CollectionID, vote *wire.AvailabilityVote) []byte {
	data := binary.BigEndian.AppendUint64(make([]byte, 0, 16+len(vote.SummaryHashes)), uint64(collection))
	data = append(binary.BigEndian.AppendUint64(data, vote.Height), vote.SummaryHashes...)
	return ledger.FrameMessage("availability-vote", data)
}

// SignVote returns the availability vote of config.Self at height for at most 32 encoded summaries.
func SignVote(config Config, height uint64, summaries [][]byte) *wire.Availability {
	vote := &wire.AvailabilityVote{Height: height}
	for _, encoded := range summaries {
		hash := computeSummaryHash(encoded)
		vote.SummaryHashes = append(vote.SummaryHashes, hash[:]...)
	}
	signature := config.Signer.Sign(frameVote(config.Collection.GetSigningID(), vote))
	vote.Signature = &wire.Signature{Signer: uint32(config.Self), Signature: signature}
	return &wire.Availability{Summaries: summaries, Votes: []*wire.AvailabilityVote{vote}}
}

// parseCertificates returns a certificate for each summary of message, with the votes that cover it.
// It verifies no signature, and the result does not point into message.
func (m *member) parseCertificates(message *wire.Availability) ([]*certificate, error) {
	if len(message.Summaries) > ledger.MaxBatchesPerBlock || len(message.Votes) > maxVotesPerMessage ||
		len(message.Votes) > len(message.Summaries)*m.getQuorumSize() {
		return nil, fmt.Errorf("%d summaries with %d availability votes exceed a limit", len(message.Summaries), len(message.Votes))
	}
	certificates := make([]*certificate, len(message.Summaries))
	certificateByHash := make(map[ledger.Hash]*certificate, len(certificates))
	for index, encoded := range message.Summaries {
		summary, err := m.Directory.ParseBatchSummary(m.Collection, encoded)
		if err != nil {
			return nil, err
		}
		certificates[index] = &certificate{
			BatchSummary: summary, encodedSummary: bytes.Clone(encoded), summaryHash: computeSummaryHash(encoded),
			votes: make([]*wire.AvailabilityVote, m.Directory.OrdererCount()),
		}
		certificateByHash[certificates[index].summaryHash] = certificates[index]
	}
	for _, received := range message.Votes {
		signer := ledger.NodeID(received.GetSignature().GetSigner())
		if received.SizeVT() > maxVoteBytes || signer.Role() != ledger.RoleOrderer || !m.Directory.IsNode(signer) {
			return nil, errors.New("availability vote is too large, or not an orderer's")
		}
		vote := &wire.AvailabilityVote{
			Height: received.Height, SummaryHashes: bytes.Clone(received.SummaryHashes),
			Signature: ledger.CopySignature(received.Signature),
		}
		for hash := range ledger.SplitDigests(vote.SummaryHashes) {
			if covered := certificateByHash[hash]; covered != nil && covered.Origin.Cluster() == signer.Cluster() {
				covered.votes[signer.Index()] = vote
			}
		}
	}
	return certificates, nil
}

// verifyVotes checks the signatures of votes with the keys that are valid after tip.
func (m *member) verifyVotes(votes []*wire.AvailabilityVote, tip *ledger.Header) error {
	signatures := make([]*wire.Signature, len(votes))
	for index, vote := range votes {
		signatures[index] = vote.Signature
	}
	generation := tip.GetGeneration(m.Self.Cluster().Company)
	err := m.Directory.VerifyOrdererMessages(generation, signatures, func(index int) []byte {
		return frameVote(m.Collection.GetSigningID(), votes[index])
	})
	if err != nil {
		return fmt.Errorf("availability vote: %w", err)
	}
	return nil
}

// encodeCertificates returns the summaries of complete certificates, with 2f+1 valid votes for each.
func (m *member) encodeCertificates(certificates []*certificate, ancestors chain) *wire.Availability {
	message, isIncluded := &wire.Availability{}, map[*wire.AvailabilityVote]bool{}
	for _, complete := range certificates {
		message.Summaries = append(message.Summaries, complete.encodedSummary)
		missingCount := m.getQuorumSize()
		for _, vote := range complete.votes {
			if isIncluded[vote] {
				missingCount--
			}
		}
		for _, vote := range complete.votes {
			if missingCount > 0 && vote != nil && !isIncluded[vote] && ancestors.isVoteValid(vote) {
				message.Votes, isIncluded[vote] = append(message.Votes, vote), true
				missingCount--
			}
		}
	}
	// A signer's later vote replaces its earlier one at the receiver, and is valid if the earlier one is.
	slices.SortStableFunc(message.Votes, func(a, b *wire.AvailabilityVote) int { return cmp.Compare(a.Height, b.Height) })
	return message
}
