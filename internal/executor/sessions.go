package executor

import (
	"pinegate.example/cordon/internal/crypto/seal"
	"pinegate.example/cordon/internal/executor/prepare"
	"pinegate.example/cordon/internal/executor/sessionkeys"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/submission"
)

// registerKeys adds the key epochs of which this executor holds a share to sessions.
func (w *worker) registerKeys(sessions *sessionkeys.Exchange) {
	for keyEpoch, key := range w.keys {
		if key.isSplit() {
			sessions.AddKey(sessionkeys.Key{
				Collection:         w.collection.ID,
				KeyEpoch:           keyEpoch,
				Shares:             key.Shares,
				DeriveSession:      key.opener.DeriveSession,
				LoadEncapsulations: func(height uint64) ([]byte, error) { return w.releases.LoadEncapsulations(keyEpoch, height) },
			})
		}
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
	case header.GetFormat() == ledger.Format1:
		done(key.opener.OpenFormat1)
	case !key.isSplit():
		done(key.opener.Open)
	default:
		return s.exchange.Resolve(
			s.worker.collection.ID,
			header.KeyEpoch,
			encapsulations,
			func(getSession sessionkeys.SessionFunc) {
				done(func(source *ledger.Submission) *submission.Opened { return key.opener.OpenWith(source, getSession) })
			},
		)
	}
	return nil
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
