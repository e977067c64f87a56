package sessionkeys

import (
	"errors"
	"slices"

	"pinegate.example/cordon/internal/crypto/seal"
	"pinegate.example/cordon/internal/crypto/thresholddh"
)

var errWrongValue = errors.New("a partial Diffie-Hellman value is wrong or has an invalid proof")

// combination is one attempt to derive a session. A job owns it while it runs.
type combination struct {
	key *Key
	own *ownValues
	// values is a copy of pendingSession.values.
	values [][]*peerValue

	session    *seal.Session
	isComplete bool
	// liars has the indexes of the executors whose values turned out to be wrong.
	liars []int
}

// canCombine reports whether pending has all values of a sharing or, unless it still waits for those, g proofs.
func (x *Exchange) canCombine(pending *pendingSession) bool {
	if !x.isPending(pending) || pending.own == nil || pending.isCombining {
		return false
	}
	return slices.ContainsFunc(pending.values, func(values []*peerValue) bool {
		valueCount, proofCount := 0, 0
		for _, value := range values {
			if value != nil {
				valueCount++
			}
			if value.hasProof() {
				proofCount++
			}
		}
		usesProofs := pending.isOverdue || pending.hasFailed || x.isPeerUnavailable()
		return valueCount == len(x.peers) && !pending.hasFailed || usesProofs && proofCount >= len(x.peers)/2
	})
}

// combineValues starts jobs for those of candidates that have enough values.
func (x *Exchange) combineValues(candidates []*pendingSession) {
	var ready []*pendingSession
	for _, pending := range candidates {
		if x.canCombine(pending) {
			pending.isCombining = true
			ready = append(ready, pending)
		}
	}
	for sessions := range slices.Chunk(ready, maxListLength) {
		combinations := make([]combination, len(sessions))
		for index, pending := range sessions {
			combinations[index] = combination{key: pending.id.key, own: pending.own}
			for _, values := range pending.values {
				combinations[index].values = append(combinations[index].values, slices.Clone(values))
			}
		}
		x.runJob(sessions, slices.ContainsFunc(sessions, (*pendingSession).hasProof), func() {
			for index := range combinations {
				combinations[index].deriveSession()
			}
		}, func() {
			x.noteAbsences(sessions, combinations)
			for index, pending := range sessions {
				x.finishCombination(pending, &combinations[index])
			}
			// More proofs may have arrived meanwhile.
			x.combineValues(sessions)
		})
	}
}

func (x *Exchange) finishCombination(pending *pendingSession, result *combination) {
	for _, liar := range result.liars {
		x.env.ReportMisbehavior(x.self.Cluster().Executor(liar), errWrongValue)
		for _, values := range pending.values {
			values[liar] = nil
		}
	}
	if result.isComplete {
		x.completeSession(pending, result.session)
		return
	}
	pending.isCombining, pending.hasFailed = false, true
	pending.findRequester().expediteRetry()
}

func (c *combination) deriveSession() {
	for index := range c.values {
		if sharedPoint, ok := c.computeSharedPoint(index); ok {
			c.session, c.isComplete = c.key.DeriveSession(c.own.encapsulation, sharedPoint), true
			return
		}
	}
}

func (c *combination) computeSharedPoint(sharingIndex int) (sharedPoint [32]byte, ok bool) {
	share, values := c.key.Shares[sharingIndex], c.values[sharingIndex]
	proven := make([]*thresholddh.Partial, len(values))
	proven[share.GetIndex()] = c.own.partials[sharingIndex]
	claimed := slices.Clone(proven)
	for executor, value := range values {
		if value != nil {
			claimed[executor] = thresholddh.ParsePartial(value.encoded)
		}
	}
	if sharedPoint, ok = share.CombineUnanimous(claimed); ok {
		return sharedPoint, true
	}
	missingCount := len(values) / 2
	for executor, value := range values {
		if missingCount == 0 || !value.hasProof() {
			continue
		}
		proven[executor] = value.verifyProof()
		if proven[executor] != nil {
			missingCount--
		} else {
			c.liars, values[executor] = append(c.liars, executor), nil
		}
	}
	if sharedPoint, ok = share.CombineProven(proven); !ok {
		return sharedPoint, false
	}
	for executor, value := range values {
		if value != nil && proven[executor] == nil && !thresholddh.IsImplied(proven, executor, claimed[executor]) {
			c.liars = append(c.liars, executor)
		}
	}
	return sharedPoint, true
}
