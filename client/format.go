package client

import (
	"sync/atomic"

	"pinegate.example/cordon/internal/ledger"
)

// collectionFormat records whether a collection has changed to ledger.CurrentFormat. Until the client knows that,
// it builds submissions for the previous format, because a node of the previous release may still get them.
type collectionFormat struct{ isCurrent atomic.Bool }

// observeReports trusts more than faultBound orderers. That saves the round trip of a reply with ReasonClientTooOld.
func (f *collectionFormat) observeReports(reports []keyReport, faultBound int) {
	reportCount := 0
	for _, report := range reports {
		if report.format >= ledger.CurrentFormat {
			reportCount++
		}
	}
	if reportCount > faultBound {
		f.isCurrent.Store(true)
	}
}

// getFormat returns the format to build submissions for. No submission executes in a block of a later format.
func (c *collectionState) getFormat() ledger.Format {
	if c.format.isCurrent.Load() {
		return ledger.CurrentFormat
	}
	return max(c.Format, ledger.CurrentFormat-1)
}
