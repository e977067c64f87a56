package client

import (
	"crypto/rand"
	"sync/atomic"

	"pinegate.example/cordon/internal/submission"
)

// sessionSlot holds the session that all identities of an engine use in one section of a collection.
// Each shard has its own, so that no cluster opens an encapsulation for another's transactions.
type sessionSlot struct {
	current atomic.Pointer[submission.Session]
}

// getSession returns a session under the current key of target.
func (s *sessionSlot) getSession(target *collectionState) (*submission.Session, error) {
	key := target.key.current.Load().PublicKey
	if session := s.current.Load(); session != nil && session.Key.Epoch == key.Epoch {
		return session, nil
	}
	session, err := submission.NewSessionWithKey(rand.Reader, target.getDirectory(), target.Collection, key)
	if err != nil {
		return nil, err
	}
	session.Roots = &target.dependencyRoots
	s.current.Store(session)
	return session, nil
}

// prepareKeys runs after a send, while the client waits for the reply anyway.
func (s *sessionSlot) prepareKeys() {
	if session := s.current.Load(); session != nil {
		session.PrepareKeys()
	}
}

// getSession returns the session of r's section.
func (r *request) getSession() (*submission.Session, error) {
	if r.isCrossShard {
		return r.route.target.crossSession.getSession(r.route.target)
	}
	return r.route.session.getSession(r.route.target)
}
