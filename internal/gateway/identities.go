package gateway

import (
	"context"
	"fmt"
	"reflect"
	"time"

	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// openedProfile is one version of the gateway's profile.
type openedProfile struct {
	content   *wire.ClientProfile
	ledger    *client.Client
	directory *ledger.Directory
	readiness readiness
}

// caller is the identity under which a request reaches the ledger. It is immutable.
type caller struct {
	*openedProfile
	ledger *client.Client
	// user has no name for the profile's own client.
	user client.User
	// revoked ends when a reload removes or changes the caller, when its JWT's key is withdrawn, and at the shutdown. So do the caller's streams.
	revoked context.Context
	revoke  context.CancelFunc
	// expiry is zero except for a JWT.
	expiry time.Time
}

// identitySet is everyone that the gateway serves. It is immutable, and a reload replaces it.
type identitySet struct {
	*openedProfile
	// callers is indexed by digests, so the time of a lookup shows nothing about a token.
	callers map[tokenDigest]*caller
	// oidc is nil unless the gateway accepts JWTs.
	oidc *oidcVerifier
}

// loadIdentities implements reloader.load.
func (g *gateway) loadIdentities(options *Options, watch func(string) string) error {
	file, users, err := loadUsers(options, watch)
	if err != nil {
		return err
	}
	previous, next := g.identities.Load(), &identitySet{callers: map[tokenDigest]*caller{}}
	if previous == nil {
		previous = &identitySet{}
	}
	if next.openedProfile, err = previous.reopenProfile(watch(options.ProfilePath)); err != nil {
		return err
	}
	if err := g.addCallers(next, previous, file, users); err != nil {
		retireIdentities(next, previous, 0)
		return fmt.Errorf("--users %s: %w", options.UsersPath, err)
	}
	g.identities.Store(next)
	// By then, every request that has the previous client has ended its wait for the ledger.
	retireIdentities(previous, next, requestTimeout+2*g.timeout)
	return nil
}

// loadUsers returns the user of each token. That of the profile's own client has no name.
func loadUsers(options *Options, watch func(string) string) (*usersFile, map[tokenDigest]client.User, error) {
	digest, err := loadOrCreateToken(options.TokenPath, watch)
	if err != nil {
		return nil, nil, fmt.Errorf("--token-file: %w", err)
	}
	file, users := &usersFile{}, map[tokenDigest]client.User{digest: {}}
	if options.UsersPath != "" {
		if file, err = loadUsersFile(watch(options.UsersPath)); err != nil {
			return nil, nil, fmt.Errorf("--users %s: %w", options.UsersPath, err)
		}
	}
	for _, user := range file.users {
		if digest, err = loadOrCreateToken(user.tokenPath, watch); err != nil {
			return nil, nil, fmt.Errorf("token of user %q: %w", user.name, err)
		}
		if _, isTaken := users[digest]; isTaken {
			return nil, nil, fmt.Errorf("the token of user %q, in %s, is also another user's or the gateway's", user.name, user.tokenPath)
		}
		users[digest] = file.buildUser(user.name, user.roles)
	}
	return file, users, nil
}

// reopenProfile returns p, which may be nil, if the file at path is unchanged.
func (p *openedProfile) reopenProfile(path string) (next *openedProfile, err error) {
	next = &openedProfile{}
	if next.content, err = config.LoadClientProfile(path); err != nil || p != nil && proto.Equal(p.content, next.content) {
		return p, err
	}
	if next.directory, err = ledger.NewDirectory(next.content.Directory, crypto.NewSuite()); err != nil {
		return nil, fmt.Errorf("profile %s: %w", path, err)
	}
	if p == nil {
		next.ledger, err = client.Open(path)
	} else {
		next.ledger, err = p.ledger.OpenSuccessor(path)
	}
	return next, err
}

// addCallers reuses the unchanged callers of previous, so that their streams continue.
func (g *gateway) addCallers(next, previous *identitySet, file *usersFile, users map[tokenDigest]client.User) (err error) {
	newCaller := func(user client.User) *caller {
		c := &caller{openedProfile: next.openedProfile, ledger: next.ledger, user: user}
		c.revoked, c.revoke = context.WithCancel(g.stopping)
		return c
	}
	// A role that the profile lacks would otherwise show only at a user's first request.
	for role := range file.roles {
		if _, err := next.ledger.WithUser(file.buildUser("with the role "+role, []string{role})); err != nil {
			return err
		}
	}
	hasSameProfile := next.openedProfile == previous.openedProfile
	for digest, user := range users {
		if c := previous.callers[digest]; c != nil && hasSameProfile && reflect.DeepEqual(c.user, user) {
			next.callers[digest] = c
		} else if next.callers[digest] = newCaller(user); user.Name != "" {
			if next.callers[digest].ledger, err = next.ledger.WithUser(user); err != nil {
				return err
			}
		}
	}
	if v := previous.oidc; v != nil && hasSameProfile && reflect.DeepEqual(v.file.oidc, file.oidc) && reflect.DeepEqual(v.file.roles, file.roles) {
		next.oidc = v
	} else if file.oidc != nil {
		next.oidc = newOIDCVerifier(file, newCaller(client.User{}))
	}
	return nil
}

// retireIdentities ends what retired has and kept has not. It closes a client after closeDelay.
func retireIdentities(retired, kept *identitySet, closeDelay time.Duration) {
	for digest, c := range retired.callers {
		if kept.callers[digest] != c {
			c.revoke()
		}
	}
	if retired.oidc != nil && retired.oidc != kept.oidc {
		retired.oidc.owner.revoke()
	}
	if retired.openedProfile != nil && retired.openedProfile != kept.openedProfile {
		time.AfterFunc(closeDelay, func() { _ = retired.ledger.Close() })
	}
}

func (g *gateway) closeClient() { _ = g.identities.Load().ledger.Close() } // Close never fails.
