package peers

import "pinegate.example/cordon/internal/ledger"

// Rotation selects peers in turn. Its zero value starts at the first candidate.
type Rotation struct {
	nextIndex int
}

// SelectNext returns the next of candidates for which isSkipped is false. If every candidate is skipped it
// returns the next one anyway, since a request also dials its peer. Without candidates it returns zero.
func (r *Rotation) SelectNext(candidates []ledger.NodeID, isSkipped func(ledger.NodeID) bool) ledger.NodeID {
	if len(candidates) == 0 {
		return 0
	}
	index := r.nextIndex % len(candidates)
	for range candidates {
		if !isSkipped(candidates[index]) {
			break
		}
		index = (index + 1) % len(candidates)
	}
	r.nextIndex = index + 1
	return candidates[index]
}
