package release

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"pinegate.example/cordon/internal/crypto/seal"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/node/requesterror"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/stream"
	"pinegate.example/cordon/internal/wire"
)

// Limits of the releases that one job reads from disk.
const (
	maxReloadedReleases = 32
	maxReloadedBytes    = 2 << 20
)

// The delays before another attempt at a bundle after ErrDependencyBehind or errBundleDropped, and after any other error.
const dependencyRetryDelay, pagesRetryDelay = 100 * time.Millisecond, 10 * time.Second

// sessionTimeout ends a wait for the sessions of stored queries. Peers that have passed a checkpoint no longer help to
// derive them. The reload starts again if the filter still needs the release.
const sessionTimeout = 5 * time.Second

// ResolveFunc passes done, on the event loop, the function that opens encapsulations of the committed block with header.
// It may call done before it returns, and does not call it after cancel.
type ResolveFunc func(header *ledger.Header, encapsulations []seal.Encapsulation, done func(OpenFunc)) (cancel func())

// Outbox streams a collection's releases to the last row of filters. It caches them within a
// quota over all collections, and reads from disk those that it has evicted.
type Outbox struct {
	env             node.Env
	builder         *Builder
	resolveSessions ResolveFunc
	// recent ends with the last release.
	recent  stream.Cache[*wire.Message]
	account *stream.Account
	// lastStored is the last release that the store has. A bundle is sent before it is stored.
	lastStored uint64
	// lag compares lastStored with the releases that the connected filters have certified.
	lag *node.LagMonitor
	// links is indexed like the row.
	links []*filterLink
	// listStoredEnds returns how far the dependencies are stored.
	listStoredEnds func() StoredEnds
}

// filterLink is the stream of releases to one filter.
type filterLink struct {
	filter    ledger.NodeID
	sender    *stream.ReleaseSender
	ackedNext uint64
	// Each filter has its own reloaded releases, so that a faulty one cannot replace another's.
	reloaded    stream.Cache[*wire.Message]
	isReloading bool
	retryTimer  node.Timer
	// dropped is the last reload that needed a dropped bundle at once. It can succeed once the filter declines that body.
	dropped reloadRequest
	// sessions are those that the last reload lacked.
	sessions       StoredSessions
	cancelSessions func()
}

type reloadRequest struct{ sequence, firstBodyHeight uint64 }

// NewOutbox returns an Outbox whose last release is lastSequence.
func NewOutbox(
	env node.Env, b *Builder, filters []ledger.NodeID, lastSequence uint64,
	listStoredEnds func() StoredEnds, quota *stream.Quota, resolveSessions ResolveFunc,
) *Outbox {
	o := &Outbox{
		env:             env,
		builder:         b,
		resolveSessions: resolveSessions,
		recent:          stream.NewCache[*wire.Message](lastSequence + 1),
		lastStored:      lastSequence,
		lag:             node.NewLagMonitor(env, node.ContributionTimeout),
		listStoredEnds:  listStoredEnds,
	}
	o.account = quota.NewAccount(o.evictRelease)
	for _, filter := range filters {
		link := &filterLink{filter: filter, cancelSessions: func() {}}
		link.retryTimer = env.NewTimer(func() { o.finishReload(link) })
		link.sender = stream.NewReleaseSender(
			env,
			b.Collection.ID,
			filter,
			func(sequence, firstBodyHeight uint64) *wire.Message {
				return o.loadMessage(link, sequence, firstBodyHeight)
			},
		)
		o.links = append(o.links, link)
	}
	return o
}

// Start begins the streams.
func (o *Outbox) Start() {
	o.resumeSenders()
	o.RestartStreams()
}

// RestartStreams asks each filter which release it needs next, and sends none until the answer.
func (o *Outbox) RestartStreams() {
	for _, link := range o.links {
		link.sender.Restart()
	}
}

// HandleLinkUp restarts the stream to peer.
func (o *Outbox) HandleLinkUp(peer ledger.NodeID) {
	for _, link := range o.links {
		if link.filter == peer {
			link.sender.Restart()
		}
	}
}

// resumeSenders lets the senders take the cached releases before any of them is evicted.
func (o *Outbox) resumeSenders() {
	for _, link := range o.links {
		link.sender.SetRange(1, o.recent.GetEnd())
	}
	o.account.EvictExcess()
}

// GetLastSequence returns the number of the last release that was added.
func (o *Outbox) GetLastSequence() uint64 { return o.recent.GetEnd() - 1 }

// AddReleases sends the next releases.
func (o *Outbox) AddReleases(messages []*wire.Message) {
	if len(messages) == 0 {
		return
	}
	o.cacheReleases(&o.recent, messages)
	o.resumeSenders()
	for o.recent.CountEntries() > 2*stream.WindowEntries {
		o.refundRelease(o.recent.DropFirst())
	}
}

func (o *Outbox) cacheReleases(cache *stream.Cache[*wire.Message], messages []*wire.Message) {
	for _, message := range messages {
		cache.Append(message)
		o.account.AddBytes(len(message.GetRelease().Body))
	}
}

func (o *Outbox) refundRelease(message *wire.Message) {
	o.account.AddBytes(-len(message.GetRelease().Body))
}

// evictRelease drops a reloaded release if there is one, and otherwise the oldest recent one.
func (o *Outbox) evictRelease() {
	cache := &o.recent
	for _, link := range o.links {
		if link.reloaded.CountEntries() > 0 {
			cache = &link.reloaded
		}
	}
	o.refundRelease(cache.DropFirst())
}

// SkipTo announces the releases through lastSequence, which a state transfer stored.
func (o *Outbox) SkipTo(lastSequence uint64) {
	o.lastStored = lastSequence
	o.updateLag()
	o.recent.DropBefore(lastSequence+1, o.refundRelease)
	o.resumeSenders()
}

// SetLastStored announces that the store has the added releases through lastSequence.
func (o *Outbox) SetLastStored(lastSequence uint64) {
	wasUnreadable := o.lastStored+1 < o.recent.GetFirst()
	o.lastStored = lastSequence
	if o.updateLag(); wasUnreadable {
		o.resumeSenders()
	}
}

// HandleAck takes an acknowledgement from a filter of the last row.
func (o *Outbox) HandleAck(filter ledger.NodeID, ack *wire.Ack) {
	link := o.links[filter.Index()]
	link.ackedNext = ack.GetNext()
	link.reloaded.DropBefore(link.ackedNext, o.refundRelease)
	firstNeeded := o.recent.GetEnd()
	for _, each := range o.links {
		firstNeeded = min(firstNeeded, each.ackedNext)
	}
	o.recent.DropBefore(firstNeeded, o.refundRelease)
	link.sender.HandleAck(ack)
	o.updateLag()
}

// updateLag takes the lowest acknowledgement, so that one faulty filter cannot make the executor lag.
func (o *Outbox) updateLag() {
	var releasedEnd uint64
	for _, link := range o.links {
		if link.ackedNext > 0 && !o.env.IsLinkDown(link.filter) {
			releasedEnd = min(cmp.Or(releasedEnd, link.ackedNext), link.ackedNext)
		}
	}
	o.lag.NoteProgress(o.lastStored+1, releasedEnd)
}

// IsLagging reports whether the store lacks a release that the other executors certified over node.ContributionTimeout ago.
func (o *Outbox) IsLagging() bool { return o.lag.IsLagging() }

// loadMessage returns a cached release, or returns nil and reads it from disk.
func (o *Outbox) loadMessage(link *filterLink, sequence, firstBodyHeight uint64) *wire.Message {
	message := cmp.Or(o.recent.Find(sequence), link.reloaded.Find(sequence))
	if release := message.GetRelease(); release != nil {
		var statement wire.Statement
		if statement.UnmarshalVTUnsafe(release.Statement) == nil && statement.Height < firstBodyHeight {
			return stream.OmitBody(message)
		}
		// A reload may have omitted a body that the filter did not need then.
		if len(release.Body) > 0 || len(statement.BodyDigest) == 0 {
			return message
		}
	}
	if !link.isReloading && link.dropped != (reloadRequest{sequence, firstBodyHeight}) && sequence < o.getReloadEnd() {
		o.startReload(link, sequence, firstBodyHeight)
	}
	return nil
}

// getReloadEnd returns the first release that is cached or not yet stored.
func (o *Outbox) getReloadEnd() uint64 { return min(o.recent.GetFirst(), o.lastStored+1) }

func (o *Outbox) startReload(link *filterLink, sequence, firstBodyHeight uint64) {
	link.isReloading = true
	end, ends, sessions := o.getReloadEnd(), o.listStoredEnds(), link.sessions
	var messages []*wire.Message
	var err error
	o.env.RunAsync(func() { messages, err = o.builder.LoadReleases(sequence, end, firstBodyHeight, ends, sessions) }, func() {
		isBehind := errors.Is(err, ErrDependencyBehind) || errors.Is(err, records.ErrHistoryMissing)
		missing, lacksSessions := errors.AsType[*MissingSessionsError](err)
		isDropped := errors.Is(err, errBundleDropped)
		switch {
		case isDropped && len(messages) == 0:
			link.dropped = reloadRequest{sequence, firstBodyHeight}
			link.retryTimer.Reset(dependencyRetryDelay)
		case len(messages) > 0 && !errors.Is(err, kv.ErrCorrupt):
			link.reloaded.DropBefore(link.reloaded.GetEnd(), o.refundRelease)
			link.reloaded = stream.NewCache[*wire.Message](sequence)
			o.cacheReleases(&link.reloaded, messages)
			o.finishReload(link)
		case lacksSessions:
			link.retryTimer.Reset(sessionTimeout)
			link.cancelSessions = o.resolveSessions(missing.Header, missing.Encapsulations, func(open OpenFunc) {
				link.sessions = StoredSessions{missing.Header.Height, open}
				o.finishReload(link)
			})
		case err != nil && !isBehind:
			if !requesterror.Handle(o.env, link.filter, fmt.Errorf("load release %d of %q: %w", sequence, o.builder.Collection.Name, err)) {
				link.retryTimer.Reset(pagesRetryDelay)
			}
		default:
			link.retryTimer.Reset(dependencyRetryDelay)
		}
	})
}

func (o *Outbox) finishReload(link *filterLink) {
	link.cancelSessions()
	link.retryTimer.Stop()
	link.isReloading = false
	o.resumeSenders()
}
