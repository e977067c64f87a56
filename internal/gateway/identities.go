package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"reflect"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/wire"
)

// openedProfile is one version of the gateway's profile.
type openedProfile struct {
	content *wire.ClientProfile
	ledger  *client.Client
	// rights maps each encoded credential, without the fields that a renewal changes, to its readable dependencies.
	rights    map[string][]uint64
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
	// usersFile and digestsByUser have the last valid content of the users file and of each token file.
	usersFile     *usersFile
	digestsByUser map[string]tokenDigest
}

// loadIdentities implements reloader.load. An invalid file must not delay a withdrawal that another file makes.
func (g *gateway) loadIdentities(options *Options, watch watchFunc) error {
	previous := cmp.Or(g.identities.Load(), &identitySet{usersFile: &usersFile{}})
	next := &identitySet{callers: map[tokenDigest]*caller{}, digestsByUser: map[string]tokenDigest{}}
	fileErr := errors.Join(next.loadUsers(options, previous, watch), next.loadProfile(options.ProfilePath, previous, watch))
	if fileErr != nil && previous.openedProfile == nil {
		retireIdentities(next, previous, 0)
		return fileErr
	}
	if err := g.addCallers(next, previous); err != nil {
		retireIdentities(next, previous, 0)
		fileErr = errors.Join(fileErr, fmt.Errorf("--users %s: %w", options.UsersPath, err))
		// Either the users file or the profile may be the wrong one. A removed user or token is withdrawn in both cases.
		file := previous.usersFile.applyWithdrawals(next.usersFile)
		next = &identitySet{openedProfile: previous.openedProfile, usersFile: file, digestsByUser: next.digestsByUser, callers: map[tokenDigest]*caller{}}
		if previous.openedProfile == nil || g.addCallers(next, previous) != nil {
			retireIdentities(next, previous, 0)
			return fileErr
		}
	}
	g.identities.Store(next)
	// By then, every request that has the previous client has ended its wait for the ledger.
	retireIdentities(previous, next, requestTimeout+2*g.timeout)
	return fileErr
}

// loadUsers sets s.usersFile and s.digestsByUser. It takes the content of an invalid file from previous.
func (s *identitySet) loadUsers(options *Options, previous *identitySet, watch watchFunc) (err error) {
	nameByDigest := map[tokenDigest]string{}
	loadToken := func(name, path, subject string) {
		digest, tokenErr := loadOrCreateToken(path, watch)
		isKnown := tokenErr == nil
		if !isKnown {
			err = errors.Join(err, fmt.Errorf("%s: %w", subject, tokenErr))
			// Only an invalid file keeps its token. A deleted one withdraws it, also if no replacement can be created.
			if _, statErr := os.Stat(path); statErr == nil && (name == "" || previous.usersFile.findTokenPath(name) == path) {
				digest, isKnown = previous.digestsByUser[name]
			}
		}
		if otherName, isTaken := nameByDigest[digest]; isKnown && isTaken {
			// Either file could be the wrong one, so the token is valid for neither.
			delete(s.digestsByUser, otherName)
			err = errors.Join(err, fmt.Errorf("the %s, in %s, is also another user's or the gateway's", subject, path))
		} else if isKnown {
			s.digestsByUser[name], nameByDigest[digest] = digest, name
		}
	}
	loadToken("", options.TokenPath, "--token-file")
	if s.usersFile = previous.usersFile; options.UsersPath != "" {
		if file, fileErr := loadUsersFile(options.UsersPath, watch); fileErr == nil {
			s.usersFile = file
		} else {
			err = errors.Join(err, fmt.Errorf("--users %s: %w", options.UsersPath, fileErr))
		}
	}
	for _, user := range s.usersFile.users {
		loadToken(user.name, user.tokenPath, fmt.Sprintf("token of user %q", user.name))
	}
	return err
}

// findTokenPath returns "" unless f has a user with name.
func (f *usersFile) findTokenPath(name string) string {
	for _, user := range f.users {
		if user.name == name {
			return user.tokenPath
		}
	}
	return ""
}

// applyWithdrawals returns a copy of f without the users and the token files that later no longer has.
func (f *usersFile) applyWithdrawals(later *usersFile) *usersFile {
	remaining := *f
	remaining.users = nil
	for _, user := range f.users {
		if user.tokenPath = later.findTokenPath(user.name); user.tokenPath != "" {
			remaining.users = append(remaining.users, user)
		}
	}
	return &remaining
}

// loadProfile sets s.openedProfile, to that of previous if the file is invalid.
func (s *identitySet) loadProfile(path string, previous *identitySet, watch watchFunc) error {
	s.openedProfile = previous.openedProfile
	if err := watch(path); err != nil {
		return err
	}
	profile, err := previous.reopenProfile(path)
	if err == nil {
		s.openedProfile = profile
	}
	return err
}

// listUsers returns the user of each token. That of the profile's own client has no name.
func (s *identitySet) listUsers() map[tokenDigest]client.User {
	users := map[tokenDigest]client.User{}
	if digest, hasToken := s.digestsByUser[""]; hasToken {
		users[digest] = client.User{}
	}
	for _, user := range s.usersFile.users {
		if digest, hasToken := s.digestsByUser[user.name]; hasToken {
			users[digest] = s.usersFile.buildUser(user.name, user.roles)
		}
	}
	return users
}

// reopenProfile returns p, which may be nil, if the file at path is unchanged.
func (p *openedProfile) reopenProfile(path string) (next *openedProfile, err error) {
	next = &openedProfile{}
	if next.content, err = config.LoadClientProfile(path); err != nil || p != nil && proto.Equal(p.content, next.content) {
		return p, err
	}
	if next.rights, err = listRights(next.content.Credentials); err != nil {
		return nil, fmt.Errorf("profile %s: %w", path, err)
	}
	if p == nil {
		next.ledger, err = client.Open(path)
	} else {
		next.ledger, err = p.ledger.OpenSuccessor(path)
	}
	return next, err
}

func listRights(credentials []*wire.SignedCredential) (map[string][]uint64, error) {
	rights := map[string][]uint64{}
	for _, signed := range credentials {
		var credential wire.Credential
		if err := credential.UnmarshalVT(signed.GetCredential()); err != nil {
			return nil, err
		}
		dependencies := credential.ReadableDependencies
		credential.PublicKey, credential.NotBefore, credential.NotAfter, credential.Format1ClientIds, credential.ReadableDependencies = nil, 0, 0, nil, nil
		right := string(wire.Encode(&credential))
		rights[right] = append(rights[right], dependencies...)
	}
	return rights, nil
}

// hasRightsOf reports whether p has each credential of earlier, or a renewal of it, which may read further dependencies.
func (p *openedProfile) hasRightsOf(earlier *openedProfile) bool {
	if p == earlier {
		return true
	}
	for right, required := range earlier.rights {
		if held, found := p.rights[right]; !found || slices.ContainsFunc(required, func(id uint64) bool { return !slices.Contains(held, id) }) {
			return false
		}
	}
	return true
}

// addCallers reuses the unchanged callers of previous, so that their streams continue.
func (g *gateway) addCallers(next, previous *identitySet) (err error) {
	file := next.usersFile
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
	for digest, user := range next.listUsers() {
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
		next.oidc = newOIDCVerifier(file, newCaller(client.User{}), previous.oidc)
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
