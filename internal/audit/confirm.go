package audit

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"pinegate.example/cordon/internal/ledger"
)

// compareCurrent names each orderer of the seat that does not answer, or has another block at the current height.
func (c *chain) compareCurrent(ctx context.Context) {
	if c.current.Height < c.firstHeight {
		return
	}
	for _, orderer := range c.directory.ListOrderers(c.currentSeat) {
		if header := c.fetchFirstHeader(ctx, orderer, c.current.Height); header != nil && header.Height == c.current.Height && header.Hash != c.current.Hash {
			c.addFinding(orderer, c.collection, fmt.Errorf("it has another block %d than the committed one", header.Height))
		}
	}
}

// confirmCurrent requires that f+1 orderers hold the current block, if a member has retired a key.
// Stolen retired keys can certify a fork of their generation, but cannot make an honest orderer store it. The hash
// chain extends the confirmation to all earlier blocks.
func (c *chain) confirmCurrent(ctx context.Context) error {
	header := c.current
	hasRetiredKey := func(id ledger.CompanyID) bool {
		company := c.directory.FindCompany(id) // It is nil if it was removed before this company joined.
		return company != nil && company.GetGeneration() > 0
	}
	if header.Height < c.collection.GetFirstHeight() || !slices.ContainsFunc(c.collection.ListMembers(), hasRetiredKey) {
		return nil
	}
	for _, delay := range []time.Duration{0, storeDelay} {
		time.Sleep(delay)
		holderCount := 0
		for _, orderer := range c.directory.ListOrderers(c.currentSeat) {
			if blocks, err := c.fetchPage(ctx, orderer, c.collection.Name, header.Height); err != nil {
				c.addFinding(orderer, c.collection, err)
			} else if len(blocks) > 0 && bytes.Equal(blocks[0].GetHeader(), header.Encoded) {
				holderCount++
			}
			if holderCount > c.directory.OrdererFaults {
				return nil
			}
		}
	}
	return fmt.Errorf("fewer than %d orderers confirm block %d of %s, which retired keys may have forged",
		c.directory.OrdererFaults+1, header.Height, c.collection.Name)
}
