package client

import (
	"fmt"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/wire"
)

// User is a person or a service for which a client acts.
type User struct {
	// Name has 1 to 255 bytes. The user's client name is that of the profile, a colon and Name.
	Name string
	// Roles must be among the profile's.
	Roles []string
	// Read and Write list what the user may reach, as COLLECTION:PREFIX. The collection "*" is every one, and
	// the empty prefix is every key. Write includes reading. A user without either can do nothing.
	Read, Write []string
}

// WithUser returns a client that acts for user, with the user's own idempotency keys. Executors enforce the limits of both
// the user and c's profile, which must have been issued with --serve-users. A user cannot approve contracts.
//
// The result shares c's connections and observed positions, and needs no Close. WithUser contacts no node,
// unless a prefix names a collection that the profile may have yet to learn.
func (c *Client) WithUser(user User) (*Client, error) {
	derived := &Client{engine: c.engine, accounts: c.accounts, parent: c, user: &wire.User{Name: user.Name, Roles: user.Roles}}
	parseGrants := func() (err error) {
		derived.user.Grants, err = submission.ParseGrants(c.engine.directory.Parameters, user.Read, user.Write, func(id ledger.CollectionID) bool {
			return c.engine.getCatalog().collectionsByID[id] != nil && !c.engine.hidden[id]
		})
		return err
	}
	err := parseGrants()
	if err != nil && c.learnUntil(c.engine.ctx, func() bool { return parseGrants() == nil }) {
		err = nil
	}
	if err == nil {
		err = derived.deriveIdentity(c.getIdentity())
	}
	if err != nil {
		return nil, fmt.Errorf("user %.80q: %w", user.Name, err)
	}
	return derived, nil
}

// clientIdentity is a client's credentials. For a user, source is the profile's identity from which they derive.
type clientIdentity struct{ own, source *submission.Identity }

func (c *Client) deriveIdentity(source *submission.Identity) error {
	derived, err := source.DeriveUser(c.engine.getCatalog().directory, c.user)
	if err == nil {
		c.identity.Store(&clientIdentity{own: derived, source: source})
	}
	return err
}

// getIdentity returns c's current credentials. A later result has each of them, or a wider one, at the same index.
func (c *Client) getIdentity() *submission.Identity {
	if current := c.identity.Load(); c.parent != nil {
		// A failure, such as a credential above the size limit, leaves the user with the earlier collections.
		if source := c.parent.getIdentity(); source != current.source && c.deriveIdentity(source) != nil {
			c.identity.Store(&clientIdentity{own: current.own, source: source})
		}
	}
	return c.identity.Load().own
}

// canSee reports whether c may learn that target exists.
func (c *Client) canSee(target *collectionState) bool {
	if c.parent == nil {
		return true
	}
	_, isGranted := submission.SelectGrants(c.user.Grants, target.Collection)
	return isGranted
}

// getProfileClient returns c, or the client for whose user c acts.
func (c *Client) getProfileClient() *Client {
	if c.parent != nil {
		return c.parent
	}
	return c
}
