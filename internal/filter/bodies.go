package filter

import (
	"slices"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/stream"
	"pinegate.example/cordon/internal/wire"
)

// cachedRelease is a certified release that has entered the outward stream.
type cachedRelease struct {
	statement *ledger.Statement
	// complete is nil while the body is missing.
	complete, withoutBody *wire.Message
	// bodyBytes is 0 unless the cache has held the body.
	bodyBytes int
}

// missingBody is a release that an outer neighbor waits for.
type missingBody struct {
	*cachedRelease
	receiver ledger.NodeID
}

// releaseCache holds one collection's certified releases after the stable checkpoint.
//
// Their statements and signatures stay until the next stable checkpoint. Their bodies are subject
// to a quota over all collections, and are fetched again if an outer neighbor needs them.
type releaseCache struct {
	stream.Cache[*cachedRelease]
	// resumeSenders makes the outward senders load again whatever they wait for.
	resumeSenders func()
	anomalies     *anomalyDetector

	account *stream.Account
	// evictionOrder holds the releases that have a body, in the order in which they got it.
	evictionOrder []*cachedRelease

	fetcher         *bodyFetcher
	maxRequestBytes int
	// missing holds the releases whose bodies the senders wait for. The running request begins with the first.
	// It has one entry per receiver, so that a faulty one cannot queue ahead of the others.
	missing []missingBody
}

func newReleaseCache(f *Filter, collectionIndex int, resumeSenders func(), sendRequest func(first uint64, count int)) *releaseCache {
	c := &releaseCache{
		Cache: stream.NewCache[*cachedRelease](1), resumeSenders: resumeSenders, anomalies: f.anomalies,
		maxRequestBytes: int(f.directory.CheckpointBytes / 2),
	}
	c.account = f.quotas.certifiedBodies.NewAccount(func() { c.dropBody(c.evictionOrder[0]) })
	c.fetcher = newBodyFetcher(f, collectionIndex, sendRequest, c.finishRequest)
	return c
}

// addRelease appends the next release, and lets the senders take it before any eviction.
func (c *releaseCache) addRelease(certified certifiedRelease) {
	message := certified.buildMessage()
	added := &cachedRelease{statement: certified.statement, withoutBody: stream.OmitBody(message)}
	c.Append(added)
	if !certified.lacksBody() {
		c.storeBody(added, message)
	}
	c.resumeSenders()
	c.account.EvictExcess()
}

func (c *releaseCache) storeBody(release *cachedRelease, complete *wire.Message) {
	release.complete, release.bodyBytes = complete, len(complete.GetRelease().Body)
	if release.bodyBytes > 0 {
		c.evictionOrder = append(c.evictionOrder, release)
		c.account.AddBytes(release.bodyBytes)
	}
}

func (c *releaseCache) dropBody(release *cachedRelease) {
	if index := slices.Index(c.evictionOrder, release); index >= 0 {
		c.evictionOrder = slices.Delete(c.evictionOrder, index, index+1)
		c.account.AddBytes(-release.bodyBytes)
		release.complete = nil
	}
}

// dropThrough drops the releases that a stable checkpoint covers.
func (c *releaseCache) dropThrough(sequence uint64) {
	c.DropBefore(sequence+1, c.dropBody)
	if c.fetcher.isRunning() && c.missing[0].statement.Sequence <= sequence {
		c.fetcher.stopRequest()
		c.finishRequest(nil)
	} else {
		c.resumeSenders()
	}
}

// loadMessage is the stream.ReleaseLoader of the sender to receiver.
func (c *releaseCache) loadMessage(receiver ledger.NodeID, sequence, firstBodyHeight uint64) *wire.Message {
	release := c.Find(sequence)
	if release.statement.Height < firstBodyHeight {
		return release.withoutBody
	}
	if release.complete == nil && !slices.ContainsFunc(c.missing, func(each missingBody) bool { return each.receiver == receiver }) {
		c.missing = append(c.missing, missingBody{release, receiver})
		c.startRequest()
	}
	return release.complete
}

// startRequest requests the first missing body, and the evicted ones that directly follow it.
func (c *releaseCache) startRequest() {
	if len(c.missing) == 0 || c.fetcher.isRunning() {
		return
	}
	statements, byteCount := []*ledger.Statement{c.missing[0].statement}, c.missing[0].bodyBytes
	for byteCount > 0 && byteCount <= c.maxRequestBytes && len(statements) < stream.MaxRequestedReleases {
		next := c.Find(statements[0].Sequence + uint64(len(statements)))
		if next == nil || next.complete != nil || next.bodyBytes == 0 {
			break
		}
		statements, byteCount = append(statements, next.statement), byteCount+next.bodyBytes
	}
	c.fetcher.startRequest(statements)
}

// finishRequest stores the fetched bodies. One that is still missing joins the end of the queue.
func (c *releaseCache) finishRequest(fetched []fetchedBody) {
	for _, each := range fetched {
		release := c.Find(each.statement.Sequence)
		signed := release.withoutBody.GetRelease()
		restored := certifiedRelease{each.statement, each.body, signed.Signature, signed.ShareGeneration}
		c.storeBody(release, restored.buildMessage())
		c.anomalies.expected.addMessage(len(each.body))
	}
	c.missing = slices.DeleteFunc(slices.Delete(c.missing, 0, 1), func(release missingBody) bool {
		return release.statement.Sequence < c.GetFirst() || release.complete != nil
	})
	c.resumeSenders()
	c.startRequest()
	c.account.EvictExcess()
}

// isBodyMissing reports whether statement is that of a bundle, and body has been omitted or dropped.
func isBodyMissing(statement *ledger.Statement, body []byte) bool {
	return len(body) == 0 && !statement.IsCheckpoint()
}
