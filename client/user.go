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
// The result shares c's connections and observed positions, and needs no Close. WithUser contacts no node.
func (c *Client) WithUser(user User) (*Client, error) {
	shared := c.engine
	grants, err := submission.ParseGrants(shared.directory.Parameters, user.Read, user.Write, func(id ledger.CollectionID) bool {
		return shared.collectionsByID[id] != nil && !shared.hidden[id]
	})
	derived := &Client{engine: shared, accounts: c.accounts, parent: c, grants: grants}
	if err == nil {
		derived.identity, err = c.identity.DeriveUser(shared.directory, &wire.User{Name: user.Name, Roles: user.Roles, Grants: grants})
	}
	if err != nil {
		return nil, fmt.Errorf("user %.80q: %w", user.Name, err)
	}
	return derived, nil
}

// canSee reports whether c may learn that target exists.
func (c *Client) canSee(target *collectionState) bool {
	if c.parent == nil {
		return true
	}
	_, isGranted := submission.SelectGrants(c.grants, target.Collection)
	return isGranted
}

// getProfileClient returns c, or the client for whose user c acts.
func (c *Client) getProfileClient() *Client {
	if c.parent != nil {
		return c.parent
	}
	return c
}
