package filter

import (
	"bytes"
	"slices"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/stream"
)

// releaseCopy is one inner neighbor's unverified version of a release. It is
// immutable, so jobs may read it, and holds no reference into a frame.
type releaseCopy struct {
	// sender is the neighbor's index in its tier.
	sender    int
	statement *ledger.Statement
	// body is empty if the sender omitted it, or its quota had no room.
	body []byte
	// signature is a share in the last row, and a threshold signature in the others.
	signature []byte
	// isPreviousGeneration is true for a share that the sender attributes to certifier.previousKey.
	isPreviousGeneration bool
	// previous is the same copy with the share of the previous generation, if the sender signed with both.
	previous *releaseCopy
}

// pendingRelease is a sequence number that has not gone outward.
type pendingRelease struct {
	// copies is indexed by sender.
	copies      []*releaseCopy
	isVerifying bool
	certified   *certifiedRelease
	// certifiedAt omits the avoidable part of the wait for the last share.
	certifiedAt time.Time
	// In the last row, a verification that needs a pairing may wait from quorumAt until verifyAt.
	quorumAt, verifyAt time.Time
	// receivedBytes is the size of the largest body that arrived, which counts toward its sender's window.
	receivedBytes int
	// senderMask has a bit for each neighbor whose copy has arrived, needed or not.
	senderMask uint32
}

// pendingWindow holds the releases from sequence number first. Of each sender
// it holds at most stream.WindowEntries copies. A body past the sender's quota is dropped,
// but never the first entry's statement and signature, so certification does not wait for memory.
type pendingWindow struct {
	first uint64
	// entries[i] has sequence number first+i, and is nil until a copy arrives.
	entries []*pendingRelease
	// accounts is indexed by sender, and is charged for the bodies.
	accounts []*stream.Account
	// copyAccounts is indexed by sender, and is charged copyOverheadBytes for each copy.
	copyAccounts []*stream.Account
}

// getFirstEntry returns the entry with sequence number first, or nil.
func (w *pendingWindow) getFirstEntry() *pendingRelease {
	if len(w.entries) == 0 {
		return nil
	}
	return w.entries[0]
}

// addCopy stores sender's copy in place of its earlier one. It returns the
// entry, or nil if the copy is not needed or does not fit. One of the signatures may be nil.
func (w *pendingWindow) addCopy(sender int, statement *ledger.Statement, body, signature, previousSignature []byte) *pendingRelease {
	if statement.Sequence < w.first || statement.Sequence-w.first >= stream.WindowEntries {
		return nil
	}
	index := int(statement.Sequence - w.first)
	if index > 0 && !w.copyAccounts[sender].HasRoomFor(copyOverheadBytes) {
		return nil
	}
	for len(w.entries) <= index {
		w.entries = append(w.entries, nil)
	}
	if w.entries[index] == nil {
		w.entries[index] = &pendingRelease{copies: make([]*releaseCopy, len(w.accounts))}
	}
	entry := w.entries[index]
	entry.senderMask |= 1 << sender
	if entry.isComplete() || entry.isVerifying && entry.copies[sender] != nil {
		return nil
	}
	w.removeCopy(entry, sender)
	added := &releaseCopy{sender: sender, statement: statement, signature: bytes.Clone(signature)}
	if account := w.accounts[sender]; account.GetUsedBytes() < stream.WindowBytes && account.HasRoomFor(len(body)) {
		added.body = entry.internBody(body)
		account.AddBytes(len(added.body))
	}
	if previousSignature != nil {
		added.previous = &releaseCopy{sender, statement, added.body, bytes.Clone(previousSignature), true, nil}
		if signature == nil {
			added = added.previous
		}
	}
	w.copyAccounts[sender].AddBytes(copyOverheadBytes)
	entry.copies[sender], entry.receivedBytes = added, max(entry.receivedBytes, len(body))
	return entry
}

// isComplete reports whether the entry needs no further copy.
func (p *pendingRelease) isComplete() bool { return p.certified != nil && !p.certified.lacksBody() }

// internBody returns an equal body that the entry already holds, or else a copy.
func (p *pendingRelease) internBody(body []byte) []byte {
	for _, held := range p.copies {
		if held != nil && bytes.Equal(held.body, body) {
			return held.body
		}
	}
	return bytes.Clone(body)
}

func (w *pendingWindow) removeCopy(entry *pendingRelease, sender int) {
	if removed := entry.copies[sender]; removed != nil {
		w.accounts[sender].AddBytes(-len(removed.body))
		w.copyAccounts[sender].AddBytes(-copyOverheadBytes)
		entry.copies[sender] = nil
	}
}

// removeSender drops sender's copies. Those of certified entries stay charged to it.
func (w *pendingWindow) removeSender(sender int) {
	for _, entry := range w.entries {
		if entry != nil && entry.certified == nil {
			w.removeCopy(entry, sender)
		}
	}
}

// advanceTo drops the entries before sequence, which is at least first.
func (w *pendingWindow) advanceTo(sequence uint64) {
	dropCount := int(min(sequence-w.first, uint64(len(w.entries))))
	for _, entry := range w.entries[:dropCount] {
		if entry != nil {
			for sender := range entry.copies {
				w.removeCopy(entry, sender)
			}
		}
	}
	w.first, w.entries = sequence, slices.Delete(w.entries, 0, dropCount)
}

// findQuorum returns the usable senders' copies of one statement and generation, if there are at least quorum, or nil.
func (p *pendingRelease) findQuorum(quorum int, isUsable func(sender int) bool) []*releaseCopy {
	for _, first := range p.copies {
		if first == nil || !isUsable(first.sender) {
			continue
		}
		if target := p.selectGeneration(first, quorum, isUsable); target != nil {
			matches := make([]*releaseCopy, 0, len(p.copies))
			for _, other := range p.copies {
				if match := target.findMatch(other); match != nil && isUsable(match.sender) {
					matches = append(matches, match)
				}
			}
			return matches
		}
	}
	return nil
}

// selectGeneration returns the first of held and held.previous that at least quorum usable senders match, or nil.
func (p *pendingRelease) selectGeneration(held *releaseCopy, quorum int, isUsable func(sender int) bool) *releaseCopy {
	for held != nil && p.countMatches(held, isUsable) < quorum {
		held = held.previous
	}
	return held
}

// countMatches returns the number of usable senders whose copy has target's statement and generation.
func (p *pendingRelease) countMatches(target *releaseCopy, isUsable func(sender int) bool) (matchCount int) {
	for _, other := range p.copies {
		if target.findMatch(other) != nil && isUsable(other.sender) {
			matchCount++
		}
	}
	return matchCount
}

// findMatch returns whichever of other and other.previous has the statement and generation of c, or nil.
func (c *releaseCopy) findMatch(other *releaseCopy) *releaseCopy {
	for other != nil && !c.isMatchedBy(other) {
		other = other.previous
	}
	return other
}

func (c *releaseCopy) isMatchedBy(other *releaseCopy) bool {
	return c.isPreviousGeneration == other.isPreviousGeneration && bytes.Equal(c.statement.Encoded, other.statement.Encoded)
}
