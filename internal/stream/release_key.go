package stream

import (
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/wire"
)

// AnnounceReleaseKey returns an Env that adds the result of getKey to every probe, unless it is the cluster's first key.
// A stream begins with a probe and repeats it until it is answered, so its receiver learns the key before any entry.
func AnnounceReleaseKey(env node.Env, getKey func() *ledger.ReleaseKey) node.Env {
	return announcingEnv{env, getKey}
}

type announcingEnv struct {
	node.Env
	getKey func() *ledger.ReleaseKey
}

func (e announcingEnv) Send(message *wire.Message, to ...ledger.NodeID) {
	if probe := message.GetProbe(); probe != nil {
		if key := e.getKey(); key.Generation > 0 {
			probe.ReleaseKey = &wire.ReleaseKeyAnnouncement{Certificate: key.Certificate, ShareKeys: key.ShareKeys}
		}
	}
	e.Env.Send(message, to...)
}
