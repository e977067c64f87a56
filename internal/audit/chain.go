package audit

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// maxUnfinalizedCount bounds the headers that wait for a finalization. Each term that ends without one adds at most a few.
const maxUnfinalizedCount = 1 << 16

// chain reads a collection's committed headers in order. It takes them from one orderer
// of the seat until that has no more, and then asks the next, so none can hide the end.
type chain struct {
	*auditor
	collection *ledger.Collection
	// committee orders the blocks after current.
	committee *consensus.Committee
	// orderers are those that have not been read to their end.
	orderers []ledger.NodeID
	// current is the header that advance reached. The first finalizedCount of verified are committed.
	current        *ledger.Header
	verified       []*ledger.Header
	finalizedCount int
	// firstHeight follows the last blocks that the retention has deleted.
	firstHeight uint64
	// lostHeight is that of a block which a join block names, and which the company does not have.
	lostHeight uint64
	// currentSeat is the company's cluster that ordered current.
	currentSeat ledger.ClusterID
	// hasAnswer is true once an orderer has been read to its end.
	hasAnswer bool
	// notarized is the highest notarized round that an orderer has shown before isNotarizedFixed was set.
	notarized        consensus.Round
	isNotarizedFixed bool
}

func (a *auditor) newChain(collection *ledger.Collection) *chain {
	collection = new(*collection) // adoptApprovals changes it.
	c := &chain{auditor: a, collection: collection, committee: consensus.NewCommittee(a.directory.Parameters, collection), current: ledger.NewGenesisHeader(collection)}
	c.firstHeight = collection.GetFirstHeight()
	c.resetOrderers()
	return c
}

func (c *chain) resetOrderers() {
	c.orderers = c.directory.ListOrderers(c.committee.GetCluster(c.company))
}

// advance moves to the next committed header, and reports whether there is one.
func (c *chain) advance(ctx context.Context) bool {
	for c.finalizedCount == 0 && len(c.orderers) > 0 && ctx.Err() == nil {
		hasMore, err := c.readPage(ctx, c.orderers[0])
		switch {
		case errors.Is(err, consensus.ErrUnknownTier) || err != nil && !c.collection.KnowsMembers(c.getLastVerified()):
			c.outdatedErr = fmt.Errorf("%s has a block of %s that follows a change of members which the operator's files lack; issue them again with \"cordon operator issue\"",
				c.directory.FormatNodeName(c.orderers[0]), c.collection.Name)
		case errors.Is(err, errUnknownRetention):
			c.outdatedErr = fmt.Errorf("%s: %w; issue them again with \"cordon operator issue\"", c.collection.Name, errUnknownRetention)
		case err != nil && !errors.Is(err, errLongerGap):
			c.addFinding(c.orderers[0], c.collection, err)
		}
		if !hasMore {
			c.orderers, c.verified, c.hasAnswer = c.orderers[1:], c.verified[:c.finalizedCount], c.hasAnswer || err == nil
		}
	}
	if c.finalizedCount == 0 {
		return false
	}
	if height := c.verified[0].Height; height > c.current.Height+1 {
		c.firstHeight = height
	}
	c.current, c.verified, c.finalizedCount = c.verified[0], c.verified[1:], c.finalizedCount-1
	c.currentSeat = c.committee.GetCluster(c.company)
	if c.current.EndsEpoch() {
		c.committee, c.hasAnswer = c.committee.BuildNext(c.directory, c.company, c.current), false
		c.verified, c.finalizedCount = nil, 0 // The rest are closing blocks.
		c.resetOrderers()
	}
	return true
}

func (c *chain) getLastVerified() *ledger.Header {
	if len(c.verified) > 0 {
		return c.verified[len(c.verified)-1]
	}
	return c.current
}

// adoptApprovals takes the company's own signature from each removal or closure in headers, whose approvers alone certify its
// block. The operator's files may be older than that approval.
func (c *chain) adoptApprovals(blocks []checkedBlock) {
	for _, block := range blocks {
		if block.header == nil || block.header.Change.GetMembership() == nil || c.directory.VerifyChange(c.company, block.header) != nil {
			continue
		}
		change := block.header.Change
		index := slices.Index(change.GetMembership().Approvers, c.company)
		if index >= 0 && !slices.ContainsFunc(c.collection.Approvals, func(held *ledger.Approval) bool { return bytes.Equal(held.Encoded, change.Encoded) }) {
			approval := &ledger.Approval{Change: change, Company: c.company, Signature: block.header.SignedChange.Signatures[index]}
			c.collection.Approvals = append(slices.Clip(c.collection.Approvals), approval)
		}
	}
}

func (c *chain) readPage(ctx context.Context, orderer ledger.NodeID) (hasMore bool, err error) {
	parent := c.getLastVerified()
	if len(c.verified) > maxUnfinalizedCount {
		return false, fmt.Errorf("over %d blocks after block %d have no finalization", maxUnfinalizedCount, c.current.Height)
	}
	blocks, err := c.fetchPage(ctx, orderer, c.collection.Name, parent.Height+1)
	if err == nil {
		blocks, err = c.takeNotarization(blocks)
	}
	if err != nil {
		return false, err
	}
	for index, block := range c.verifyCertificates(blocks) {
		if block.err == nil {
			checkLink := c.directory.CheckExtends
			if index == 0 && block.header.Height > parent.Height+1 {
				// No finalization can reach the verified headers across the gap.
				parent, c.verified = c.current, nil
				checkLink = func(header, parent *ledger.Header) error { return c.checkPrunedGap(ctx, header, parent) }
			}
			block.err = errors.Join(checkLink(block.header, parent), c.directory.VerifyChange(c.company, block.header), block.header.CheckSeats(c.committee.ListSeats()))
		}
		if block.err != nil {
			return false, fmt.Errorf("block %d: %w", parent.Height+1, block.err)
		}
		if parent, c.verified = block.header, append(c.verified, block.header); block.isFinalized {
			c.finalizedCount = len(c.verified)
		}
	}
	return len(blocks) == pageBlockCount, nil
}

type checkedBlock struct {
	header      *ledger.Header
	isFinalized bool
	err         error
}

func (c *chain) verifyCertificates(blocks []*wire.Block) []checkedBlock {
	results := make([]checkedBlock, len(blocks))
	for index, block := range blocks {
		results[index].header, results[index].err = c.directory.ParseHeader(c.collection, block.GetHeader())
	}
	c.adoptApprovals(results)
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index, block := range blocks {
		group.Go(func() error {
			if result := &results[index]; result.err == nil {
				result.isFinalized, result.err = c.committee.VerifyBlockCertificate(c.directory, result.header, block.Certificate)
			}
			return nil
		})
	}
	_ = group.Wait() // Each result has its own error.
	return results
}

var errNoAnswer = errors.New("no orderer of the company's seat gave a valid answer")
