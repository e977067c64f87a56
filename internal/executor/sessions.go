package executor

import (
	"pinegate.example/cordon/internal/crypto/seal"
	"pinegate.example/cordon/internal/crypto/thresholddh"
	"pinegate.example/cordon/internal/executor/prepare"
	"pinegate.example/cordon/internal/executor/sessionkeys"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/submission"
)

// registerKeys adds the key epochs of which this executor holds a share to p.sessions.
func (p *pipeline) registerKeys() {
	w := p.worker
	for keyEpoch, key := range w.keys {
		if key.isSplit() {
			p.sessions.AddKey(sessionkeys.Key{
				Collection:         w.collection.ID,
				KeyEpoch:           keyEpoch,
				Shares:             key.Shares,
				DeriveSession:      key.opener.DeriveSession,
				LoadEncapsulations: func(height uint64) ([]byte, error) { return w.releases.LoadEncapsulations(keyEpoch, height) },
				ListUnstoredEncapsulations: func(height uint64) []seal.Encapsulation {
					if header, encapsulations := p.findUnstoredBlock(height); header != nil && header.KeyEpoch == keyEpoch {
						return encapsulations
					}
					return nil
				},
			})
		}
	}
}

// findUnstoredBlock returns a nil header unless the block at height is verified and not yet stored.
func (p *pipeline) findUnstoredBlock(height uint64) (*ledger.Header, []seal.Encapsulation) {
	for _, run := range p.unstored {
		if run.Block.Header.Height == height {
			return run.Block.Header, run.Block.Encapsulations
		}
	}
	switch pending := p.inbox.pending[height]; {
	case pending == nil:
		return nil, nil
	case pending.block != nil:
		return pending.block.Header, pending.block.Encapsulations
	default:
		return pending.preparation.GetEncapsulations()
	}
}

// sessionSource is the prepare.Keys of one collection.
type sessionSource struct {
	worker   *worker
	exchange *sessionkeys.Exchange
}

func (s sessionSource) GetOpener(header *ledger.Header) *submission.Opener {
	return s.worker.keys.GetOpener(header)
}

func (s sessionSource) ResolveSessions(
	header *ledger.Header,
	encapsulations []seal.Encapsulation,
	done func(prepare.OpenFunc),
) prepare.Lease {
	switch key := s.worker.keys[header.KeyEpoch]; {
	case !header.GetRules().HasSessions:
		done(key.opener.OpenFormat1)
	case !key.isSplit():
		done(key.opener.Open)
	default:
		return s.exchange.Resolve(
			s.worker.collection.ID,
			header.KeyEpoch,
			encapsulations,
			func(getSession sessionkeys.SessionFunc) {
				getRequestSession := acceptUnderivedSessions(getSession)
				done(func(source *ledger.Submission) *submission.Opened {
					if source.GetReplyingCluster() != s.worker.cluster {
						return key.opener.OpenWith(source, getRequestSession)
					}
					return key.opener.OpenWith(source, getSession)
				})
			},
		)
	}
	return nil
}

// underivedSession stands for a session that protects only another cluster's replies. It has no keys.
var underivedSession = new(seal.Session)

// acceptUnderivedSessions only validates an encapsulation that getSession lacks. An invalid one
// keeps its submission from executing at the replying cluster, and so must do that everywhere.
func acceptUnderivedSessions(getSession sessionkeys.SessionFunc) sessionkeys.SessionFunc {
	return func(encapsulation seal.Encapsulation) *seal.Session {
		if session := getSession(encapsulation); session != nil || thresholddh.ParseBase(encapsulation) == nil {
			return session
		}
		return underivedSession
	}
}

// resolveCommitted is ResolveSessions for encapsulations of the committed block with header.
func (s sessionSource) resolveCommitted(
	header *ledger.Header,
	encapsulations []seal.Encapsulation,
	done func(prepare.OpenFunc),
) (cancel func()) {
	lease := s.ResolveSessions(header, encapsulations, done)
	if lease == nil {
		return func() {}
	}
	lease.SetCommitted(header.Height)
	return lease.Cancel
}
