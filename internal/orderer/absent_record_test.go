package orderer

import (
	"errors"
	"testing"
	"time"

	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/storage/kv"
)

// The daemon discards a store for kv.ErrCorrupt.
func TestAbsentRecordIsNoDiskDamage(t *testing.T) {
	c := startCluster(t)
	if _, err := c.subject.store.readHeader(7); !errors.Is(err, kv.ErrInconsistent) || errors.Is(err, kv.ErrCorrupt) {
		t.Errorf("the error for an absent header is %v, expected %v", err, kv.ErrInconsistent)
	}
}

func TestAbsentRecordOnlyShortensTheAnswerToAPeer(t *testing.T) {
	c, blockCount := startCluster(t), -1
	c.subject.store.ReadCommitted(7, 7, func(int, int) bool { return false }, func(blocks []*consensus.Block) { blockCount = len(blocks) })
	if c.RunFor(time.Second); blockCount != 0 || len(c.subject.store.protectedHeights) > 0 {
		t.Errorf("the answer has %d blocks and protects the heights %v, expected none", blockCount, c.subject.store.protectedHeights)
	}
}
