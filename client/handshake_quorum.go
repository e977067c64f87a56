package client

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"
)

// handshakeQuorum keeps a client from using any connection to a cluster before f+1 of its orderers, and so an honest one,
// have presented their certificates.
// A profile may predate an orderer's replacement, and each updated orderer's certificate retires
// that of the old machine.
type handshakeQuorum struct {
	mutex    sync.Mutex
	orderers ordererSet
	// reached is closed once orderers has the required size.
	reached chan struct{}
}

// addHandshake returns q.reached.
func (q *handshakeQuorum) addHandshake(orderer ordererSet, requiredCount int) <-chan struct{} {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.reached == nil {
		q.reached = make(chan struct{})
	}
	if q.orderers&orderer == 0 {
		if q.orderers |= orderer; q.orderers.countMembers() == requiredCount {
			close(q.reached)
		}
	}
	return q.reached
}

// checkHandshakeQuorum returns an error if some orderers have accepted a connection, but too few.
func (c *cluster) checkHandshakeQuorum() error {
	c.handshakes.mutex.Lock()
	defer c.handshakes.mutex.Unlock()
	if count := c.handshakes.orderers.countMembers(); count == 0 || count > c.faultBound {
		return nil
	}
	return fmt.Errorf("fewer than %d orderers of shard %d accept a connection", c.faultBound+1, c.id.Shard)
}

// dialWithQuorum returns a connection to the link's orderer once the cluster has its handshakeQuorum.
func (l *link) dialWithQuorum(ctx context.Context) (connection, error) {
	for _, other := range l.cluster.links {
		other.requestConnection(time.Now())
	}
	current, err := l.engine.dial(ctx, l.engine.getCatalog().profile, l.engine.getCatalog().directory, l.cluster.id.Orderer(l.index))
	if l.engine.refresher.observeDial(l, current); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	requiredCount := l.cluster.faultBound + 1
	select {
	case <-l.cluster.handshakes.addHandshake(l.bit, requiredCount):
		return current, nil
	case <-ctx.Done():
		_ = current.Close() // Nothing was sent.
		return nil, cmp.Or(l.cluster.checkHandshakeQuorum(), ctx.Err())
	}
}
