package client

import (
	"slices"
	"sync/atomic"

	"pinegate.example/cordon/internal/ledger"
)

// collectionFormat records the highest format that a collection is known to have reached.
// The client builds no submission for a later one, because a node of an earlier release may still get it.
type collectionFormat struct{ observed atomic.Uint32 }

func (f *collectionFormat) observeFormat(format ledger.Format) {
	next := uint32(min(format, ledger.CurrentFormat))
	for current := f.observed.Load(); current < next && !f.observed.CompareAndSwap(current, next); {
		current = f.observed.Load()
	}
}

// observeReports trusts more than faultBound orderers. That saves the round trip of a reply with ReasonClientTooOld.
func (f *collectionFormat) observeReports(reports []keyReport, faultBound int) {
	formats := make([]ledger.Format, len(reports))
	for index, report := range reports {
		formats[index] = report.format
	}
	slices.Sort(formats)
	f.observeFormat(formats[len(formats)-1-faultBound])
}

// getFormat returns the format to build submissions for. No submission executes in a block of format 1.
func (c *collectionState) getFormat() ledger.Format {
	return max(c.Format, ledger.Format(c.format.observed.Load()), ledger.Format2)
}
