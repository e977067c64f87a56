package client

import (
	"context"
	"crypto/x509"
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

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
	// profile and directory are those at Open. The catalog has the current collections and addresses.
	profile    *wire.ClientProfile
	directory  *ledger.Directory
	company    *ledger.Company
	dial       dialFunc
	queueLimit int64

	keyLease time.Duration
	// ordererOffset spreads processes over the orderers. One preferred orderer per collection and
	// shard keeps down the number of orderers that verify each bundle.
	ordererOffset int

	clusters []*cluster
	// catalogMutex serializes the writers of catalog, and guards isCatalogFinal.
	catalog        atomic.Pointer[catalog]
	catalogMutex   sync.Mutex
	isCatalogFinal bool
	// refresher is nil, or that of the opened profile.
	refresher *refresher
	// learningCallCount is the number of calls of SubmitAsync that wait for a refresh.
	learningCallCount atomic.Int64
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
	// view supersedes Collection.Supersets.
	view atomic.Pointer[collectionView]
	// index counts the collections that the engine had before this one.
	index int
	// routes is indexed by shard.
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
		profile:       profile,
		directory:     directory,
		company:       directory.FindCompany(ledger.CompanyID(profile.Company)),
		dial:          settings.dial,
		queueLimit:    int64(settings.queueLimit),
		keyLease:      settings.keyLease,
		ordererOffset: rand.N(directory.OrdererCount()),
		workers:       newWorkerPool(),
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
	e.extendCatalog(profile, directory, true)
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

func (e *engine) visitRoutes(visit func(*route)) {
	for _, target := range e.getCatalog().collections {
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
		e.catalogMutex.Lock()
		e.isCatalogFinal = true
		e.catalogMutex.Unlock()
		e.visitRoutes((*route).close)
		e.cancel()
		e.goroutines.Wait()
		e.refresher.waitForMerge()
		e.workers.stop()
		e.resolvers.waitUntilEmpty()
	})
}
