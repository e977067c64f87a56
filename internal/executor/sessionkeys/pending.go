package sessionkeys

import (
	"bytes"
	"fmt"
	"slices"
	"sync"

	"pinegate.example/cordon/internal/crypto/seal"
	"pinegate.example/cordon/internal/crypto/thresholddh"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// pendingSession collects the partial values of an encapsulation that at least one lease awaits.
type pendingSession struct {
	id     sessionID
	leases []*Lease
	// own is nil until the job of publishValues has finished.
	own *ownValues
	// values has the peers' values, by sharing index and executor index.
	values [][]*peerValue
	// isOverdue means that unanimityTimeout has passed.
	isOverdue bool
	// isCombining means that a job of combineValues runs, and hasFailed that one has ended without the session.
	isCombining, hasFailed bool
}

// peerValue is a partial value as a peer claims it. It is immutable.
type peerValue struct {
	encoded [thresholddh.PointSize]byte
	// verifyProof is nil if the value came without a proof. Otherwise it returns the decoded value, or nil if the proof
	// is invalid. Only jobs call it. It verifies the proof of a message once, and most proofs never.
	verifyProof func() *thresholddh.Partial
}

func (v *peerValue) hasProof() bool { return v != nil && v.verifyProof != nil }

type earlyValueID struct {
	sharing       sharing
	encapsulation seal.Encapsulation
}

// findRequester returns the one lease that requests the session's values, or nil if no committed block needs them.
func (p *pendingSession) findRequester() *Lease {
	if index := slices.IndexFunc(p.leases, (*Lease).isCommitted); index >= 0 {
		return p.leases[index]
	}
	return nil
}

func isAnyCommitted(sessions []*pendingSession) bool {
	return slices.ContainsFunc(sessions, func(p *pendingSession) bool { return p.findRequester() != nil })
}

// isPending reports whether pending is neither complete nor canceled.
func (x *Exchange) isPending(pending *pendingSession) bool { return x.pending[pending.id] == pending }

func (x *Exchange) addPending(id sessionID) *pendingSession {
	pending := &pendingSession{id: id}
	for index := range id.key.Shares {
		values, earlyID := make([]*peerValue, len(x.peers)+1), earlyValueID{sharing{id.key, index}, id.encapsulation}
		for _, peer := range x.peers {
			values[peer.id.Index()], _ = peer.earlyValues.Peek(earlyID)
			peer.earlyValues.Remove(earlyID)
		}
		pending.values = append(pending.values, values)
	}
	x.pending[id] = pending
	return pending
}

// publishValues computes this executor's values of at most maxListLength sessions, and sends them to its peers.
func (x *Exchange) publishValues(key *Key, sessions []*pendingSession) {
	needsProof, computed := x.isPeerUnavailable(), make([]*ownValues, len(sessions))
	var messages []*wire.Message
	x.runJob(sessions, needsProof, func() {
		for index, pending := range sessions {
			computed[index] = computeOwnValues(key, pending.id.encapsulation)
		}
		if valid := listValid(computed); len(valid) > 0 {
			for index := range key.Shares {
				messages = append(messages, sharing{key, index}.buildValues(valid, needsProof))
			}
		}
	}, func() {
		for _, message := range messages {
			x.env.Send(message, x.peerIDs...)
		}
		for index, pending := range sessions {
			pending.own = computed[index]
			if pending.own == nil {
				x.completeSession(pending, nil)
			} else {
				pending.findRequester().expediteRetry()
			}
		}
		x.combineValues(sessions)
	})
}

func (x *Exchange) handleValues(from *peer, collection ledger.CollectionID, message *wire.PartialValues) error {
	encapsulations, err := parseEncapsulations(message.Encapsulations)
	if err != nil {
		return err
	}
	if len(message.Values) != len(message.Encapsulations) || len(message.Proof) != 0 && len(message.Proof) != thresholddh.ProofSize {
		return fmt.Errorf("%d encapsulations have %d bytes of partial values and a proof of %d bytes",
			len(encapsulations), len(message.Values), len(message.Proof))
	}
	s, found := x.findSharing(collection, message.KeyEpoch, message.SharingId)
	if !found {
		return nil
	}
	var updated []*pendingSession
	for index, value := range s.copyValues(from.id, encapsulations, message) {
		id := sessionID{s.key, encapsulations[index]}
		x.noteArrival(from, id)
		pending := x.pending[id]
		if pending == nil {
			if !x.cache.Contains(id) {
				from.earlyValues.Add(earlyValueID{s, id.encapsulation}, value)
			}
			continue
		}
		held := pending.values[s.index][from.id.Index()]
		if held == nil {
			// The peer may have ignored a request, since it did not have the encapsulation yet.
			pending.findRequester().expediteRetry()
		}
		if held == nil || value.hasProof() && !held.hasProof() {
			pending.values[s.index][from.id.Index()] = value
			updated = append(updated, pending)
		}
	}
	x.combineValues(updated)
	return nil
}

// copyValues returns the values of a well-formed message. They do not retain the message's buffer.
func (s sharing) copyValues(from ledger.NodeID, encapsulations []seal.Encapsulation, message *wire.PartialValues) []*peerValue {
	encoded, proof := splitPoints(message.Values), bytes.Clone(message.Proof)
	verifyProof := sync.OnceValue(func() []*thresholddh.Partial {
		bases, partials := make([]*thresholddh.Base, len(encoded)), make([]*thresholddh.Partial, len(encoded))
		for index := range encoded {
			bases[index], partials[index] = thresholddh.ParseBase(encapsulations[index]), thresholddh.ParsePartial(encoded[index])
		}
		if !s.getShare().VerifyProof(from.Index(), bases, partials, proof) {
			clear(partials)
		}
		return partials
	})
	values := make([]*peerValue, len(encoded))
	for index := range values {
		values[index] = &peerValue{encoded: encoded[index]}
		if len(proof) > 0 {
			values[index].verifyProof = func() *thresholddh.Partial { return verifyProof()[index] }
		}
	}
	return values
}

// completeSession caches session, which is nil for an invalid encapsulation, and passes it to the leases.
func (x *Exchange) completeSession(pending *pendingSession, session *seal.Session) {
	if !x.isPending(pending) {
		return
	}
	delete(x.pending, pending.id)
	x.cache.Add(pending.id, cachedSession{session, pending.own, x.env.Now(), pending.getTimelyDelay()})
	leases := pending.leases
	pending.leases = nil
	for _, lease := range leases {
		lease.sessions[pending.id.encapsulation] = session
		lease.missingCount--
		lease.finishIfComplete()
	}
}
