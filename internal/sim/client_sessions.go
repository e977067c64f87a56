package sim

import (
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/submission"
)

// sessionSet holds a client's sessions of one collection and key. As in the SDK, each section has its own.
type sessionSet struct {
	key       submission.PublicKey
	roots     submission.DependencyRoots
	bySection []*submission.Session
}

func (c *Client) newSessionSet(key submission.PublicKey) *sessionSet {
	return &sessionSet{key: key, bySection: make([]*submission.Session, c.directory.ShardCount+1)}
}

func (c *Client) getSession(id ledger.CollectionID, draft *submission.Draft) (*submission.Session, error) {
	collection, section := c.directory.FindCollection(id), draft.Cluster.Shard
	if draft.IsCrossShard {
		section = c.directory.ShardCount
	}
	if c.sessions[id] == nil {
		c.sessions[id] = c.newSessionSet(submission.PublicKey{Bytes: collection.PublicKey})
	}
	set := c.sessions[id]
	if set.bySection[section] == nil {
		session, err := submission.NewSessionWithKey(c.script.Env.Random(), c.directory, collection, set.key)
		if err != nil {
			return nil, err
		}
		session.Roots, set.bySection[section] = &set.roots, session
	}
	return set.bySection[section], nil
}
