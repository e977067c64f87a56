package client

import (
	"context"
	"crypto/x509"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/retry"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/transport"
	"pinegate.example/cordon/internal/wire"
)

// scanInterval is the resolution of timeouts, backoffs and asynchronous cancellation.
const scanInterval = retry.ScanInterval

// healthyScanInterval replaces scanInterval for the requests that a route has sent, while none can need a retry.
const healthyScanInterval = 4 * scanInterval

// engine is the state that the identities of one Open share. A transaction moves
// from a call into a request, which waits in its route's sendQueue until the
// creditWindow admits it, and is then signed and sent over a link.
type engine struct {
	profile    *wire.ClientProfile
	directory  *ledger.Directory
	company    *ledger.Company
	dial       dialFunc
	queueLimit int64

	clusters        []*cluster
	collections     map[string]*collectionState
	collectionsByID map[ledger.CollectionID]*collectionState
	// hidden holds the dependencies that the profile knows, and may neither use nor read.
	hidden transport.HiddenCollections

	invalidReceiptCount atomic.Uint64

	ctx        context.Context
	cancel     context.CancelFunc
	workers    *workerPool
	pairings   pairingQueue
	goroutines sync.WaitGroup
	resolvers  resolverSet
	closeOnce  sync.Once
}

// collectionState is the engine's state for one collection.
type collectionState struct {
	*ledger.Collection
	directory *ledger.Directory
	// index is the collection's index in directory.Collections.
	index int
	// supersets is aligned with Collection.Supersets, and routes is indexed by shard.
	supersets       []*collectionState
	routes          []*route
	dependencyRoots submission.DependencyRoots
	crossSession    sessionSlot
	contracts       contractCache
	key             collectionKey
	clockEra        clockEra
	format          collectionFormat
	changeNotices   changeNotices
	// restartPosition is one of the first positions after the last restart that the client knows of, or zero.
	restartPosition atomic.Uint64
	// keyChecks is indexed by shard.
	keyChecks []keyCheck
	// keyOwnership is the highest wire.KeyOwnership that the collection is known to have reached.
	keyOwnership atomic.Int32
	// hasPermanentOutcomes is set if the collection started in format 1.
	hasPermanentOutcomes bool
	// answeringShard is where askAnyShard starts.
	answeringShard atomic.Int32
}

// cluster is the engine's state for one shard of its company.
type cluster struct {
	id         ledger.ClusterID
	faultBound int
	links      []*link
	verifier   atomic.Pointer[bundleVerifier]
	pings      pingState
	handshakes handshakeQuorum
	// keyReporters is the ordererSet that has answered a key check.
	keyReporters atomic.Uint32
}

func newEngine(profile *wire.ClientProfile, settings options) (*engine, error) {
	// A client verifies no share, and parsing their keys would be most of the time of Open.
	for _, company := range profile.GetDirectory().GetCompanies() {
		for _, keys := range company.Clusters {
			keys.ShareKeys = nil
		}
	}
	directory, err := ledger.NewDirectory(profile.Directory, crypto.NewSuite())
	if err != nil {
		return nil, err
	}
	e := &engine{
		profile:         profile,
		directory:       directory,
		company:         directory.FindCompany(ledger.CompanyID(profile.Company)),
		dial:            settings.dial,
		queueLimit:      int64(settings.queueLimit),
		collections:     make(map[string]*collectionState),
		collectionsByID: make(map[ledger.CollectionID]*collectionState),
		workers:         newWorkerPool(),
	}
	e.pairings.workers = e.workers
	if e.company == nil {
		return nil, fmt.Errorf("company %d is not in the directory", profile.Company)
	}
	certificate, err := x509.ParseCertificate(profile.GetTls().GetCertificate())
	if err != nil {
		return nil, fmt.Errorf("TLS certificate: %w", err)
	}
	e.hidden = transport.FindHiddenCollections(directory, certificate)
	e.clusters = make([]*cluster, directory.ShardCount)
	// Preparing a cluster's threshold key takes most of a millisecond.
	var group errgroup.Group
	for shard := range e.clusters {
		group.Go(func() (err error) {
			e.clusters[shard], err = e.newCluster(ledger.ClusterID{Company: e.company.ID, Shard: shard})
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	e.addCollections(settings.keyLease)
	e.ctx, e.cancel = context.WithCancel(context.Background())
	e.workers.start(runtime.GOMAXPROCS(0))
	e.goroutines.Go(e.scanRoutes)
	return e, nil
}

func (e *engine) newCluster(id ledger.ClusterID) (*cluster, error) {
	key, err := e.directory.GetReleaseVerifier(id)
	if err != nil {
		return nil, err
	}
	c := &cluster{id: id, faultBound: e.directory.OrdererFaults}
	c.verifier.Store(newBundleVerifier(key, &e.pairings))
	for index := range e.directory.OrdererCount() {
		c.links = append(c.links, &link{engine: e, cluster: c, index: index, bit: 1 << index})
	}
	return c, nil
}

func (e *engine) addCollections(keyLease time.Duration) {
	// One preferred orderer per collection and shard keeps down the number of orderers
	// that verify each bundle. The random offset spreads processes over the orderers.
	offset := rand.N(e.directory.OrdererCount())
	for index, collection := range e.directory.Collections {
		target := &collectionState{Collection: collection, directory: e.directory, index: index}
		target.key.initialize(e.profile, collection, keyLease)
		target.answeringShard.Store(int32(rand.N(len(e.clusters))))
		if collection.Format.GetRules().OwnsIdempotencyKeys {
			target.observeKeyOwnership(ownershipComplete)
		}
		target.hasPermanentOutcomes = !collection.Format.GetRules().HasExpiringOutcomes
		target.contracts.fetchLock = semaphore.NewWeighted(1)
		for _, c := range e.clusters {
			target.keyChecks = append(target.keyChecks, keyCheck{reports: make([]keyReport, len(c.links))})
			target.routes = append(target.routes, &route{
				target:     target,
				cluster:    c,
				workers:    e.workers,
				requests:   make(map[ledger.SubmissionID]*request),
				queue:      sendQueue{packer: packer{senders: make(map[batchKey]*sender)}},
				window:     newCreditWindow(len(c.links)),
				readWindow: newCreditWindow(len(c.links)),
				selector: ordererSelector{
					links:          c.links,
					pings:          &c.pings,
					preferredIndex: (offset + index) % len(c.links),
					suspicions:     make([]suspicion, len(c.links)),
					heldCounts:     make([]int, len(c.links)),
				},
			})
		}
		e.collections[collection.Name], e.collectionsByID[collection.ID] = target, target
	}
	for _, target := range e.collections {
		for _, id := range target.Supersets {
			target.supersets = append(target.supersets, e.collectionsByID[id])
		}
	}
}

// resolveSource returns the ID of the collection that an operation reads, or zero for c itself.
// The executors would refuse a read of any other collection than a superset, but
// only after every member of c had decrypted that collection's ID and the keys.
func (c *collectionState) resolveSource(name string) (ledger.CollectionID, error) {
	if name == "" || name == c.Name {
		return 0, nil
	}
	for _, dependency := range c.supersets {
		if dependency.Name == name {
			return dependency.ID, nil
		}
	}
	if !slices.ContainsFunc(c.directory.Collections, func(known *ledger.Collection) bool { return known.Name == name }) {
		return 0, fmt.Errorf("%q cannot read %q, which the profile does not know (reissue the profile if that collection is newer): %w", c.Name, name, ErrNotADependency)
	}
	return 0, fmt.Errorf("%q cannot read %q: %w", c.Name, name, ErrNotADependency)
}

// findSuperset returns nil if the profile is older than the collection with the given ID.
func (c *collectionState) findSuperset(id ledger.CollectionID) *collectionState {
	if index, found := slices.BinarySearch(c.Supersets, id); found {
		return c.supersets[index]
	}
	return nil
}

func (e *engine) visitRoutes(visit func(*route)) {
	for _, target := range e.collections {
		for _, current := range target.routes {
			visit(current)
		}
	}
}

func (e *engine) scanRoutes() {
	ticker := time.NewTicker(scanInterval)
	defer ticker.Stop()
	for {
		select {
		case <-e.ctx.Done():
			return
		case <-ticker.C:
			for _, c := range e.clusters {
				now := time.Now()
				c.compareOrderers(now)
				c.pingOrderers(now)
			}
			e.visitRoutes((*route).scanRequests)
		}
	}
}

// close closes the routes first, since only an open route or the scanning goroutine starts a link.
func (e *engine) close() {
	e.closeOnce.Do(func() {
		e.visitRoutes((*route).close)
		e.cancel()
		e.goroutines.Wait()
		e.workers.stop()
		e.resolvers.waitUntilEmpty()
	})
}
