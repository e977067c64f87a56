package client

import (
	"cmp"
	"context"
	"crypto/x509"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/supplement"
	"pinegate.example/cordon/internal/transport"
	"pinegate.example/cordon/internal/wire"
)

// A refresh asks the orderers of one cluster for the profile's supplement, on connections of its own. A call starts one if it
// names an unknown collection. One also starts in the background when an orderer's certificate shows an update.

const (
	// refreshTimeout bounds a refresh of one cluster.
	refreshTimeout = 5 * time.Second
	// minRefreshInterval is how long the result of a refresh answers for further unknown names, unless an update shows.
	minRefreshInterval = time.Second
	// backgroundRefreshDelay spares a command that needs nothing new. It does not apply while an orderer is unreachable.
	backgroundRefreshDelay = time.Second
)

// revisionReporter is a connection that knows its orderer's last update.
type revisionReporter interface {
	GetRevision() (revision uint64, issuedAt time.Time)
	GetWireVersion() wire.ProtocolVersion
}

var _ revisionReporter = (*transport.ClientConn)(nil)

// refresher keeps one profile current. It is safe for concurrent use.
type refresher struct {
	owner *Client
	path  string
	// follows is set if the profile may learn collections.
	follows bool
	// profile is written under mergeMutex.
	profile    atomic.Pointer[supplement.Profile]
	mergeMutex sync.Mutex
	// updates receives the shard of an orderer with an unseen update. dialFailures signals that an orderer may have moved.
	updates      chan int
	dialFailures chan struct{}

	// mutex guards the remaining fields.
	mutex sync.Mutex
	// running is nil, or closed when the refresh in progress has its quorum or has failed.
	running    chan struct{}
	finishedAt time.Time
	// isOutdated is set if an update has shown since the last refresh started.
	isOutdated bool
	// shard is that of the cluster that the next refresh asks first.
	shard int
	// revisions has the last one that each link has seen.
	revisions map[*link]uint64
}

func newRefresher(owner *Client, path string, profile *supplement.Profile) *refresher {
	r := &refresher{owner: owner, path: path, updates: make(chan int, 1), dialFailures: make(chan struct{}, 1), revisions: map[*link]uint64{}}
	certificate, err := x509.ParseCertificate(profile.Tls.GetCertificate())
	// The orderers refuse a later collection on the connections of an opened profile that does not follow.
	r.follows = err == nil && transport.IsFollowing(certificate, time.Now()) && (owner.engine.refresher == nil || owner.engine.refresher.follows)
	r.profile.Store(profile)
	return r
}

// LearnCollections asks the orderers for collections that the profile has yet to learn, so that ListCollections is current.
// Other methods do that by themselves when they meet an unknown name. A failure leaves the profile as it is.
func (c *Client) LearnCollections(ctx context.Context) {
	c.learnUntil(ctx, func() bool { return false })
}

func (c *Client) isFollowing() bool {
	r := c.getProfileClient().refresher
	return r != nil && r.follows
}

// learnUntil returns the result of isKnown, after a refresh if that was false and the profile follows.
func (c *Client) learnUntil(ctx context.Context, isKnown func() bool) bool {
	if isKnown() {
		return true
	}
	if !c.isFollowing() {
		return false
	}
	select {
	case <-c.getProfileClient().refresher.requestRefresh():
	case <-ctx.Done():
	}
	return isKnown()
}

// lacksCollection reports whether a refresh could make the named collection usable. Another profile may have added it to the catalog.
func (c *Client) lacksCollection(name string) bool {
	target := c.findKnownCollection(name)
	return target == nil || !c.getProfileClient().getIdentity().HasCredential(target.Collection)
}

func (c *Client) learnCollection(ctx context.Context, name string) {
	if c.isFollowing() {
		c.learnUntil(ctx, func() bool { return !c.lacksCollection(name) })
	}
}

// mayLearnFor reports whether transaction names a collection that c may have yet to learn.
func (c *Client) mayLearnFor(transaction Transaction) bool {
	return c.isFollowing() && (c.lacksCollection(transaction.Collection) || slices.ContainsFunc(transaction.Operations, func(operation Operation) bool {
		return operation.collection != "" && c.getProfileClient().lacksCollection(operation.collection)
	}))
}

var finishedRefresh = func() chan struct{} {
	finished := make(chan struct{})
	close(finished)
	return finished
}()

// requestRefresh returns a channel that is closed once a recent refresh has ended.
func (r *refresher) requestRefresh() <-chan struct{} {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	e := r.owner.engine
	if r.running != nil {
		return r.running
	}
	if !r.isOutdated && time.Since(r.finishedAt) < minRefreshInterval || e.ctx.Err() != nil {
		return finishedRefresh
	}
	r.running, r.isOutdated = make(chan struct{}), false
	go func(shard int) {
		// Two clusters suffice for a company that has lost one.
		for attempt := 0; attempt < min(2, len(e.clusters)) && !r.askCluster(e.clusters[shard]); attempt++ {
			shard = (shard + 1) % len(e.clusters)
		}
		r.mutex.Lock()
		defer r.mutex.Unlock()
		close(r.running)
		r.running, r.finishedAt, r.shard = nil, time.Now(), shard
	}(r.shard)
	return r.running
}

// askCluster reports whether 2f+1 orderers have answered, of which f+1 are honest. It still merges the later answers.
func (r *refresher) askCluster(c *cluster) (hasQuorum bool) {
	results := make(chan error, len(c.links))
	for index := range c.links {
		go func() { results <- r.askOrderer(c.id.Orderer(index)) }()
	}
	answerCount := 0
	for range c.links {
		if <-results == nil {
			if answerCount++; answerCount > 2*c.faultBound {
				return true
			}
		}
	}
	return false
}

func (r *refresher) askOrderer(orderer ledger.NodeID) error {
	e, profile := r.owner.engine, r.profile.Load()
	ctx, cancel := context.WithTimeout(e.ctx, refreshTimeout)
	defer cancel()
	conn, err := e.dial(ctx, profile.ClientProfile, e.getCatalog().directory, orderer)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	if reporter, canReport := conn.(revisionReporter); !canReport || reporter.GetWireVersion() < wire.Version5 {
		return nil
	}
	request := transport.BuildSupplementRequest(profile.GetSignatures())
	if err := conn.SendPaced(&wire.Message{Body: &wire.Message_SupplementRequest{SupplementRequest: request}}, 0); err != nil {
		return err
	}
	answer, err := conn.Receive()
	if err != nil {
		return err
	}
	return r.mergeSupplement(answer.GetSupplement())
}

func (r *refresher) mergeSupplement(answer *wire.Supplement) error {
	r.mergeMutex.Lock()
	defer r.mergeMutex.Unlock()
	e := r.owner.engine
	merged, hasChanged, err := r.profile.Load().Merge(answer)
	if err = cmp.Or(err, e.ctx.Err()); err != nil {
		return err
	}
	if hasChanged {
		directory, err := ledger.NewDirectory(merged.Directory, e.directory.Suite)
		if err != nil {
			return err
		}
		identity, err := submission.NewIdentity(e.directory.Suite, merged.SigningSeed, merged.Credentials)
		if err != nil {
			return err
		}
		// The catalog comes first, since a user's credentials derive from both. A call therefore checks for its credential too.
		if r.follows || r == e.refresher {
			e.extendCatalog(merged.ClientProfile, directory, r == e.refresher)
			r.owner.identity.Store(&clientIdentity{own: identity})
		}
		_ = merged.SaveFile(r.path) // Without write access, each process learns for itself.
	}
	r.profile.Store(merged)
	return nil
}

// waitForMerge returns once r writes no file any more. The engine's context has ended, and r may be nil.
func (r *refresher) waitForMerge() {
	if r != nil {
		r.mergeMutex.Lock()
		defer r.mergeMutex.Unlock()
	}
}

// observeDial takes the result of a link's dial, which is nil after a failure. r may be nil.
func (r *refresher) observeDial(l *link, dialed connection) {
	reporter, canReport := dialed.(revisionReporter)
	if r == nil || dialed != nil && !canReport {
		return
	}
	if dialed == nil {
		select {
		case r.dialFailures <- struct{}{}:
		default:
		}
		return
	}
	revision, issuedAt := reporter.GetRevision()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	profile := r.profile.Load()
	if revision > max(r.revisions[l], profile.Revision) && issuedAt.Unix() >= profile.IssuedAt && reporter.GetWireVersion() >= wire.Version5 {
		r.revisions[l], r.isOutdated = revision, true
		select {
		case r.updates <- l.cluster.id.Shard:
		default:
		}
	}
}

// followUpdates refreshes after each update that a link has seen, until the engine closes.
func (r *refresher) followUpdates() {
	done := r.owner.engine.ctx.Done()
	for {
		var shard int
		select {
		case <-done:
			return
		case shard = <-r.updates:
		}
		select {
		case <-done:
			return
		case <-r.dialFailures:
		case <-time.After(addJitter(backgroundRefreshDelay)):
		}
		// A refresh that is running may have started before the update.
		r.mutex.Lock()
		running := r.running
		r.mutex.Unlock()
		if running != nil {
			<-running
		}
		r.mutex.Lock()
		r.shard = shard
		isOutdated := r.isOutdated
		r.mutex.Unlock()
		if isOutdated {
			<-r.requestRefresh()
		}
	}
}
