package gateway

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// identitySet is one version of the profile and of the callers. A reload replaces all of it.
type identitySet struct {
	profile   *wire.ClientProfile
	ledger    *client.Client
	directory *ledger.Directory
	// callers is indexed by digests, so the time of a lookup shows nothing about a token.
	callers   map[tokenDigest]caller
	readiness readiness
	// replaced ends at the next reload or at the shutdown. Streams end with it, since their callers may have lost their rights.
	replaced     context.Context
	markReplaced context.CancelFunc
}

// caller is the identity under which a request reaches the ledger.
type caller struct {
	*identitySet
	ledger *client.Client
}

// loadIdentities implements reloader.load.
func (g *gateway) loadIdentities(options *Options, watch func(string) string) (err error) {
	previous, next := g.identities.Load(), &identitySet{}
	if next.profile, err = config.LoadClientProfile(watch(options.ProfilePath)); err != nil {
		return err
	}
	if next.directory, err = ledger.NewDirectory(next.profile.Directory, crypto.NewSuite()); err != nil {
		return fmt.Errorf("profile %s: %w", options.ProfilePath, err)
	}
	digest, err := loadOrCreateToken(options.TokenPath, watch)
	if err != nil {
		return fmt.Errorf("--token-file: %w", err)
	}
	switch {
	case previous == nil:
		next.ledger, err = client.Open(options.ProfilePath)
	case proto.Equal(previous.profile, next.profile):
		next.ledger = previous.ledger
	default:
		next.ledger, err = previous.ledger.OpenSuccessor(options.ProfilePath)
	}
	if err != nil {
		return err
	}
	next.callers = map[tokenDigest]caller{digest: {identitySet: next, ledger: next.ledger}}
	next.replaced, next.markReplaced = context.WithCancel(g.stopping)
	if g.identities.Store(next); previous != nil {
		if previous.markReplaced(); previous.ledger != next.ledger {
			// By then, every request that has the earlier client has ended its wait for the ledger.
			time.AfterFunc(requestTimeout+2*g.timeout, func() { _ = previous.ledger.Close() })
		}
	}
	return nil
}

func (g *gateway) closeClient() { _ = g.identities.Load().ledger.Close() } // Close never fails.
