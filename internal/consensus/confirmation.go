package consensus

import (
	"slices"

	"pinegate.example/cordon/internal/ledger"
)

// In an epoch with Config.ConfirmChain, a quorum of stolen keys may have forged any certificate. The replica drops a chain
// that its cluster refutes, and takes no further block from that chain's supplier. The forged certificate stays as the target of
// its fetch, so it gets the genuine blocks from the other peers until the epoch ends. See docs/internals/epochs.md, "Retired keys".

// maxUnfinalizedBlocks is the length from which a chain without a finalization is checked too. A forged one could otherwise grow without end.
const maxUnfinalizedBlocks = 4 * maxFetchedBlocks

type confirmationState int

const (
	confirmationUnrequested confirmationState = iota
	// confirmationProbed means that only a refutation has an effect, since the block was not finalized at the request.
	confirmationProbed
	confirmationRequested
	confirmationReceived
)

// requestConfirmation concerns the highest finalized block, whose commit includes its ancestors.
func (r *Replica) requestConfirmation() {
	var tip *entry
	for _, e := range r.entries {
		if r.isFinalized(e) && (tip == nil || !tip.getRound().IsAfter(e.getRound())) {
			tip = e
		}
		if e.isLinked && e.confirmation == confirmationUnrequested && e.Header.Height == r.committed.Height+maxUnfinalizedBlocks {
			e.confirmation = confirmationProbed
			r.confirmChain(e, func() {})
		}
	}
	if tip != nil && tip.confirmation < confirmationRequested {
		tip.confirmation = confirmationRequested
		r.confirmChain(tip, func() {
			tip.confirmation = confirmationReceived
			r.Advance()
		})
	}
}

func (r *Replica) confirmChain(tip *entry, confirm func()) {
	// The blocks after the epoch's end are in no peer's log.
	chain := r.listChain(tip.Header.Hash[:])
	r.ConfirmChain(chain[:CountCommitted(chain, (*Block).endsEpoch)], confirm, r.skipAfterEnd(func() { r.dropRefutedBlock(tip) }))
}

// dropRefutedBlock drops refuted and its descendants, none of which can commit.
func (r *Replica) dropRefutedBlock(refuted *entry) {
	if !slices.Contains(r.entries, refuted) {
		return
	}
	r.env.Logger().Warn("dropping a certified block that conflicts with the cluster's log", "collection", r.Collection.Name, "height", refuted.Header.Height)
	for dropped := []*entry{refuted}; len(dropped) > 0; dropped = dropped[1:] {
		e := dropped[0]
		if e.isSaved {
			r.storage.DeleteBlock(e.Block)
		}
		r.entries = slices.DeleteFunc(r.entries, func(other *entry) bool { return other == e })
		for _, child := range r.entries {
			if ledger.Hash(child.Header.ParentHash) == e.Header.Hash {
				dropped = append(dropped, child)
			}
		}
	}
	r.excludeSupplier(refuted.supplier)
	r.fetching.transfer.Cancel()
	r.dropBacklog()
	r.Advance()
}

// excludeSupplier starts over once it would exclude the whole cluster, since an honest peer may have been deceived too.
func (r *Replica) excludeSupplier(supplier ledger.NodeID) {
	f := &r.fetching
	if supplier != 0 && !slices.Contains(f.excludedSuppliers, supplier) {
		f.excludedSuppliers = append(f.excludedSuppliers, supplier)
	}
	if !slices.ContainsFunc(r.peers, func(peer ledger.NodeID) bool {
		return peer.Cluster() == r.Self.Cluster() && !r.isExcludedSupplier(peer)
	}) {
		f.excludedSuppliers = nil
	}
}

func (r *Replica) isExcludedSupplier(peer ledger.NodeID) bool {
	return slices.Contains(r.fetching.excludedSuppliers, peer)
}
