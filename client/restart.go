package client

import (
	"errors"
	"slices"

	"pinegate.example/cordon/internal/ledger"
)

// A restart abandons the last blocks of a log, and with them any upgrade of a contract. The numbers of the lost versions
// are used again. Each call waits for the orderers' key reports or for a later reply, and both show a restart.

var errContractsOutdated = errors.New("the collection was restored after the client had read its contracts")

// observeRestarts trusts the latest restart that more than faultBound orderers have reported.
func (c *collectionState) observeRestarts(reports []keyReport, faultBound int) {
	positions := make([]uint64, len(reports))
	for index, report := range reports {
		positions[index] = report.restartPosition
	}
	slices.Sort(positions)
	c.raiseRestartPosition(positions[len(positions)-1-faultBound])
}

// observeReplyPosition takes the position of a verified reply, which may stand in for the orderers' reports.
func (c *collectionState) observeReplyPosition(position uint64) {
	if ledger.SpansRestart(c.restartPosition.Load(), position) {
		c.raiseRestartPosition(position)
	}
}

func (c *collectionState) raiseRestartPosition(position uint64) {
	for current := c.restartPosition.Load(); position > current; current = c.restartPosition.Load() {
		c.restartPosition.CompareAndSwap(current, position)
	}
}

// precedesRestart reports whether what the client has read at position may have been lost since.
func (c *collectionState) precedesRestart(position uint64) bool {
	return position < c.restartPosition.Load()
}
