package audit

import (
	"context"
	"errors"
	"fmt"
	"time"

	"pinegate.example/cordon/internal/ledger"
)

// errLongerGap makes the audit read from another orderer, and is no evidence against this one.
var errLongerGap = errors.New("other orderers have deleted fewer blocks")

// errUnknownRetention means that an honest orderer has deleted blocks, although the directory has no retention.
var errUnknownRetention = errors.New("the orderers have deleted blocks under a retention which the operator's files lack")

// checkPrunedGap accepts that the blocks between parent and header are missing, if the retention can have deleted them.
// A certificate of the current epoch puts header on the log, once it or a descendant is finalized.
//
// The auditor's clock can prove that, but not refute it: log time runs ahead after a clock error, and a page starts at a
// self-contained header, which may be much later than the last deleted one. f+1 orderers with the gap include an honest one.
func (c *chain) checkPrunedGap(ctx context.Context, header, parent *ledger.Header) error {
	if header.HasVector() {
		retention := time.Duration(c.collection.LogRetention.GetShortestSeconds()) * time.Second
		if retention > 0 && -header.GetClockOffset(time.Now().Add(c.clockOffset)) >= retention-ledger.MaxClockError {
			return nil
		}
		switch gapCount, wholeGapCount := c.countOrderersWithGap(ctx, header, parent); {
		case gapCount <= c.directory.OrdererFaults:
		case retention == 0:
			return errUnknownRetention
		case wholeGapCount > c.directory.OrdererFaults:
			return nil
		default:
			return errLongerGap
		}
	}
	return fmt.Errorf("blocks %d to %d are missing, and no retention in this configuration explains that", parent.Height+1, header.Height-1)
}

// countOrderersWithGap counts the seat's orderers that skip the block after parent, and those that skip all before header.
func (c *chain) countOrderersWithGap(ctx context.Context, header, parent *ledger.Header) (gapCount, wholeGapCount int) {
	for _, orderer := range c.directory.ListOrderers(c.committee.GetCluster(c.company)) {
		if first := c.fetchFirstHeader(ctx, orderer, parent.Height+1); first != nil && first.Height > parent.Height+1 {
			if gapCount++; first.Height >= header.Height {
				wholeGapCount++
			}
		}
	}
	return gapCount, wholeGapCount
}

// fetchFirstHeader returns the orderer's unverified first header from height on, or nil. It names an orderer that does not answer.
func (c *chain) fetchFirstHeader(ctx context.Context, orderer ledger.NodeID, height uint64) (header *ledger.Header) {
	blocks, err := c.fetchPage(ctx, orderer, c.collection.Name, height)
	if err == nil && len(blocks) > 0 && len(blocks[0].GetHeader()) > 0 {
		header, err = c.directory.ParseHeader(c.collection, blocks[0].Header)
	}
	if err != nil {
		c.addFinding(orderer, c.collection, err)
		return nil
	}
	return header
}
