package mempool

import (
	"slices"

	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/ledger"
)

// complainAboutOmittedSteps replaces a leader that has ordered a batch without the prefix of its declared steps. Format 3
// allows that block, but no pool of this program holds such a batch, so the leader is faulty.
func (p *pool) complainAboutOmittedSteps(block *consensus.Block) {
	omitsPrefix := func(batch *ledger.Batch) bool { return batch.OmitsStepsPrefix(block.Header) }
	if !block.Header.GetRules().RequiresStepsPrefix && p.replica.IsCaughtUp() && slices.ContainsFunc(block.Batches, omitsPrefix) {
		p.replica.Complain()
	}
}
