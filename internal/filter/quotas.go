package filter

import (
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/stream"
)

// The quota of one inner neighbor's bodies before they enter the cache.
const arrivingReserveBytes, arrivingPoolBytes = 256 << 10, 32 << 20

// blockPoolIntervals is the size of the pool of blocks, in checkpoint intervals.
const blockPoolIntervals = 12

// copyOverheadBytes is the memory for one neighbor's copy of a release, without its body.
const copyOverheadBytes = 1 << 10

// quotas bound a filter's memory over all collections. docs/internals/firewall.md lists their sizes.
type quotas struct {
	// blocks covers the committed blocks after the stable checkpoints. slots.go ensures progress when it is full.
	blocks *stream.Quota
	// receivedBatches and sentBatches cover the streamed batches, by outer and by inner neighbor.
	receivedBatches, sentBatches []*stream.Quota
	// certifiedBodies covers the bodies that are kept for the outer neighbors.
	certifiedBodies *stream.Quota
	// pendingBodies covers, by inner neighbor, the bodies of releases that have not gone outward.
	pendingBodies []*stream.Quota
	// pendingCopies covers, by inner neighbor, the statements and signatures of those releases.
	pendingCopies []*stream.Quota
	// fetchedBodies covers, by inner neighbor, the answers to the running requests for bodies.
	fetchedBodies []*stream.Quota
}

func newQuotas(parameters ledger.Parameters, outerCount, innerCount int) quotas {
	intervalBytes := int(parameters.CheckpointBytes)
	q := quotas{
		blocks:          stream.NewQuota(intervalBytes+min(intervalBytes, ledger.MaxBlockBytes), blockPoolIntervals*intervalBytes),
		receivedBatches: stream.NewReceivedBatchQuotas(parameters, outerCount),
		sentBatches:     stream.NewSentBatchQuotas(parameters, innerCount),
		certifiedBodies: stream.NewBodyQuota(parameters),
	}
	for range innerCount {
		q.pendingBodies = append(q.pendingBodies, stream.NewQuota(arrivingReserveBytes, arrivingPoolBytes))
		q.pendingCopies = append(q.pendingCopies, stream.NewQuota(stream.WindowEntries*copyOverheadBytes, 8<<20))
		q.fetchedBodies = append(q.fetchedBodies, stream.NewQuota(arrivingReserveBytes, arrivingPoolBytes))
	}
	return q
}
