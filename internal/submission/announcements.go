package submission

import (
	"slices"
	"time"

	"pinegate.example/cordon/internal/crypto/seal"
)

// Executors need a round of messages for each new encapsulation. A session therefore announces its next ones in earlier
// submissions, and the block that first uses one does not wait for that round. See journal/announced-sessions.md.
const (
	// minLead is how long before its first use a key should be announced. It covers a block interval and the executors' exchange.
	minLead = 300 * time.Millisecond
	// A lead shows the queue's earlier length, so a lower excessiveLead would make the length oscillate.
	excessiveLead = 4 * minLead
	// Of the keys that were announced more than maxLead ago only one is used, since a former executor may know them.
	maxLead = 3 * time.Second
	// maxAnnouncedCount bounds the keys that are announced and unused.
	maxAnnouncedCount = 64
)

type announcedKey struct {
	keys        *seal.Session
	announcedAt time.Time
}

// announcedKeys is a session's queue of keys that are announced and unused, oldest first.
type announcedKeys struct {
	queue []announcedKey
	// targetCount is the length at which the queue lasts for minLead. derivingCount keys are about to be added.
	targetCount, derivingCount int
}

// takeKey returns the next key, or nil, and adapts targetCount to its lead.
func (a *announcedKeys) takeKey(now time.Time) *seal.Session {
	for len(a.queue) > 1 && now.Sub(a.queue[0].announcedAt) > maxLead {
		a.queue, a.targetCount = slices.Delete(a.queue, 0, 1), 1
	}
	if len(a.queue) == 0 {
		return nil
	}
	next := a.queue[0]
	a.queue = slices.Delete(a.queue, 0, 1)
	if lead := now.Sub(next.announcedAt); lead < minLead {
		a.targetCount = min(a.targetCount+1, maxAnnouncedCount)
	} else if lead > excessiveLead {
		a.targetCount = max(a.targetCount-1, 1)
	}
	return next.keys
}

// announceKey returns the encapsulation that the next submission announces, or nil. A session announces
// nothing until it has used half of its first key, so a command with a few transactions derives no further one.
func (s *Session) announceKey(now time.Time) ([]byte, error) {
	s.mutex.Lock()
	a := &s.announced
	if s.remainingBytes < seal.SessionBytes/2 {
		a.targetCount = max(a.targetCount, 1)
	}
	if len(a.queue)+a.derivingCount >= a.targetCount {
		s.mutex.Unlock()
		return nil, nil
	}
	a.derivingCount++
	s.mutex.Unlock()
	keys, err := s.deriveKeys(1, 1)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if a.derivingCount--; err != nil {
		return nil, err
	}
	a.queue = append(a.queue, announcedKey{keys[0], now})
	return keys[0].GetEncapsulation(), nil
}

// GetAnnouncedEncapsulation returns the encapsulation that the client of an authentic submission expects to use later.
// No result depends on it. o may be nil.
func (o *Opened) GetAnnouncedEncapsulation() (_ seal.Encapsulation, found bool) {
	if o == nil || !o.isAuthentic || o.announced == nil {
		return seal.Encapsulation{}, false
	}
	return *o.announced, true
}
