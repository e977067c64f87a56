package catchup

import (
	"slices"

	"pinegate.example/cordon/internal/ledger"
)

// Answer is what a source stated in response to a request that followed this node's start.
type Answer struct {
	Height uint64
	// IsRecovering means that the source may itself be behind, so it counts toward no quorum.
	IsRecovering bool
}

// Quorum reports whether the answers of sources are enough.
type Quorum func(sources []ledger.NodeID) bool

// RequireCount returns the quorum of any sourceCount sources.
func RequireCount(sourceCount int) Quorum {
	return func(sources []ledger.NodeID) bool { return len(sources) >= sourceCount }
}

// Tracker collects the answers of one node's sources for one collection.
type Tracker struct {
	sources  []ledger.NodeID
	isQuorum Quorum
	answers  map[ledger.NodeID]Answer
	// provedHeight is the highest height that came with a proof.
	provedHeight uint64
}

// NewTracker returns a tracker without answers.
func NewTracker(sources []ledger.NodeID, isQuorum Quorum) *Tracker {
	return &Tracker{sources: sources, isQuorum: isQuorum, answers: make(map[ledger.NodeID]Answer, len(sources))}
}

// RecordAnswer ignores a node that is no source. Every answer follows the start, so the
// lowest one counts, and a source that advances under load is not a moving target.
func (t *Tracker) RecordAnswer(source ledger.NodeID, answer Answer) {
	earlier, hasAnswered := t.answers[source]
	switch {
	case !slices.Contains(t.sources, source):
	case !hasAnswered || earlier.IsRecovering && !answer.IsRecovering:
		t.answers[source] = answer
	case earlier.IsRecovering == answer.IsRecovering && answer.Height < earlier.Height:
		t.answers[source] = answer
	}
}

// DeleteAnswer discards the answer of source.
func (t *Tracker) DeleteAnswer(source ledger.NodeID) { delete(t.answers, source) }

// RecordProvedHeight notes a height that a certificate or a checkpoint proves. One source suffices for that.
func (t *Tracker) RecordProvedHeight(height uint64) { t.provedHeight = max(t.provedHeight, height) }

// IsCaughtUp applies the rule to a node at height.
func (t *Tracker) IsCaughtUp(height uint64) bool {
	return height >= t.provedHeight && t.isQuorum(t.listSources(func(answer Answer) bool {
		return answer.isSatisfiedBy(height)
	}))
}

// HasQuorum reports whether a quorum has answered, at any height.
func (t *Tracker) HasQuorum() bool {
	return t.isQuorum(t.listSources(func(answer Answer) bool { return !answer.IsRecovering }))
}

// HasReachedAll reports whether no source has anything above height, even if too few of them are intact.
func (t *Tracker) HasReachedAll(height uint64) bool {
	reached := t.listSources(func(answer Answer) bool { return answer.Height <= height })
	return len(reached) == len(t.sources) && t.provedHeight <= height
}

// ListPending returns the sources that a node at height should ask again.
func (t *Tracker) ListPending(height uint64) []ledger.NodeID {
	return slices.DeleteFunc(slices.Clone(t.sources), func(source ledger.NodeID) bool {
		answer, hasAnswered := t.answers[source]
		return hasAnswered && answer.isSatisfiedBy(height)
	})
}

func (a Answer) isSatisfiedBy(height uint64) bool { return !a.IsRecovering && a.Height <= height }

func (t *Tracker) listSources(isSelected func(Answer) bool) []ledger.NodeID {
	return slices.DeleteFunc(slices.Clone(t.sources), func(source ledger.NodeID) bool {
		answer, hasAnswered := t.answers[source]
		return !hasAnswered || !isSelected(answer)
	})
}
