package audit

import (
	"fmt"

	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/wire"
)

// takeNotarization removes the certificate without a header that may end a page. Its block can have
// receipts although a power loss has discarded its commit, so the audit must not end before it is decided.
func (c *chain) takeNotarization(blocks []*wire.Block) ([]*wire.Block, error) {
	lastIndex := len(blocks) - 1
	if lastIndex < 0 || len(blocks[lastIndex].GetHeader()) > 0 {
		return blocks, nil
	}
	if certificate := blocks[lastIndex].GetCertificate(); !c.isNotarizedFixed && consensus.GetEpoch(certificate.GetTerm()) == c.committee.Epoch {
		ballot, err := c.committee.VerifyCertificate(c.directory, certificate)
		if err != nil {
			return nil, fmt.Errorf("highest notarization: %w", err)
		}
		if ballot.IsAfter(c.notarized) {
			c.notarized = ballot.Round
		}
	}
	return blocks[:lastIndex], nil
}

// isUndecided reports whether the highest notarization is neither committed nor superseded.
func (c *chain) isUndecided() bool {
	return consensus.GetEpoch(c.notarized.Term) == c.committee.Epoch &&
		c.notarized.IsAfter(consensus.Round{Term: c.current.Term, Height: c.current.Height})
}
