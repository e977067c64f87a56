package mempool

import (
	"time"

	"pinegate.example/cordon/internal/ledger"
)

const (
	// maxCreditBytes covers an origin's whole quota twice, so that it can replace batches that have expired.
	maxCreditBytes       = 48 << 20
	creditBytesPerSecond = 64 << 10
	// batchRecordBytes is charged for the records of each batch, in addition to its body.
	batchRecordBytes = 128
)

// storageCredit bounds the disk space of one origin's batches that are never ordered, since segments are append-only.
//
// Storing a batch spends its size, and its commit returns twice that. An honest origin whose batches have
// expired during an outage therefore doubles its credit with each round of batches. The zero value has the full credit.
type storageCredit struct {
	spentBytes int
	updatedAt  time.Time
}

// spendBytes reports whether any credit is left, and if so charges batch, which may overdraw it.
func (c *storageCredit) spendBytes(batch *ledger.Batch, now time.Time) bool {
	if earnedBytes := int(min(now.Sub(c.updatedAt), time.Hour).Seconds() * creditBytesPerSecond); earnedBytes != 0 {
		c.spentBytes, c.updatedAt = max(c.spentBytes-max(earnedBytes, 0), 0), now
	}
	if c.spentBytes >= maxCreditBytes {
		return false
	}
	c.spentBytes += batch.ByteCount + batchRecordBytes
	return true
}

func (c *storageCredit) noteOrdered(batch *ledger.Batch) {
	c.spentBytes = max(c.spentBytes-2*(batch.ByteCount+batchRecordBytes), 0)
}
