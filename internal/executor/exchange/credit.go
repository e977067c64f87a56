package exchange

import "pinegate.example/cordon/internal/executor/plan"

// Execution can load values faster than the rate of peers.Throttle, so a sibling that had only that rate might never
// catch up. Each executed block therefore exempts creditFactor times its own cost from the rate.
const (
	creditFactor = 2
	// maxCreditBytes bounds the burst of a sibling that has requested nothing for a while.
	maxCreditBytes = 256 << 20
)

// rateCredit is the cost in bytes that one sibling's answers may have before the throttle is charged.
type rateCredit int

func (c *rateCredit) addBlockCost(costBytes int) {
	*c = min(*c+rateCredit(creditFactor*costBytes), maxCreditBytes)
}

func (c *rateCredit) deductCost(costBytes int) (uncoveredBytes int) {
	coveredBytes := min(int(*c), costBytes)
	*c -= rateCredit(coveredBytes)
	return costBytes - coveredBytes
}

// AddCredit credits the executors of b's targets with this executor's load of keyCount keys
// and readBytes for the cross section, and with their part of outgoing, which is indexed by shard.
func (e *Exchange) AddCredit(b *plan.Block, outgoing [][]byte, keyCount, readBytes int) {
	for shard, siblings := range e.siblings {
		if !b.Targets.HasShard(shard) {
			continue
		}
		for index := range siblings {
			queue := &siblings[index].requests
			queue.loadCredit.addBlockCost(computeLoadCost(keyCount, readBytes))
			queue.sendCredit.addBlockCost(len(outgoing[shard]))
		}
	}
}
