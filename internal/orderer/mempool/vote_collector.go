package mempool

import (
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// collectorSweepBlocks is the number of blocks between the searches for expired certificates.
const collectorSweepBlocks = 64

// voteCollector assembles availability certificates at a voter.
type voteCollector struct {
	*member
	certificateByHash map[ledger.Hash]*certificate
	// voteCounts holds the number of certificates with a vote of each signer for each origin.
	voteCounts map[voteAccount]int
}

// voteAccount keeps a faulty origin from using up the quota of the honest signers of its batches.
type voteAccount struct{ signer, origin ledger.NodeID }

func newVoteCollector(m *member) *voteCollector {
	return &voteCollector{member: m, certificateByHash: map[ledger.Hash]*certificate{}, voteCounts: map[voteAccount]int{}}
}

// addVotes merges verified votes that sender sent, and returns the batch's certificate if that is complete.
//
// A complete certificate of a remote section is always accepted, since honest orderers' quotas bound those. Any other vote
// is accepted only from its signer, for twice as many batches as that one's shard pool can hold.
func (c *voteCollector) addVotes(sender ledger.NodeID, received *certificate, ancestors chain) *certificate {
	isComplete := c.isRemote(received.BatchSummary) && c.isComplete(received, ancestors)
	hasRoom := c.voteCounts[voteAccount{sender, received.Origin}] < 2*originQuota.batchCount
	held := c.certificateByHash[received.summaryHash]
	for index, vote := range received.votes {
		signer := received.Origin.Cluster().Orderer(index)
		if vote == nil || !isComplete && (signer != sender || !hasRoom) {
			continue
		}
		if held == nil {
			held = new(*received)
			held.votes = make([]*wire.AvailabilityVote, len(received.votes))
			c.certificateByHash[held.summaryHash] = held
		}
		if held.votes[index] == nil {
			c.voteCounts[voteAccount{signer, held.Origin}]++
		}
		if vote.Height >= held.votes[index].GetHeight() {
			held.votes[index] = vote
		}
	}
	if held == nil || !c.isComplete(held, ancestors) {
		return nil
	}
	return held
}

func (c *voteCollector) remove(removed *certificate) {
	if c.certificateByHash[removed.summaryHash] != removed {
		return
	}
	delete(c.certificateByHash, removed.summaryHash)
	for _, vote := range removed.votes {
		if vote != nil {
			c.voteCounts[voteAccount{ledger.NodeID(vote.Signature.Signer), removed.Origin}]--
		}
	}
}

// removeInvalidVotes reports whether one of held's votes has expired or become void.
func (c *voteCollector) removeInvalidVotes(held *certificate, ancestors chain) (isAnyRemoved bool) {
	for index, vote := range held.votes {
		if vote != nil && !ancestors.isVoteValid(vote) {
			c.voteCounts[voteAccount{ledger.NodeID(vote.Signature.Signer), held.Origin}]--
			held.votes[index], isAnyRemoved = nil, true
		}
	}
	return isAnyRemoved
}

// removeFinished runs after each commit.
func (c *voteCollector) removeFinished(ancestors chain) {
	if ancestors.tip.Height%collectorSweepBlocks != 0 {
		return
	}
	for _, held := range c.certificateByHash { // The result does not depend on the order.
		if ancestors.isFinished(held.BatchSummary) {
			c.remove(held)
		}
	}
}
