package sim

import (
	"slices"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/retry"
)

// route holds a client's requests for one shard of one collection under World.UsesSDKRetries. Like the SDK, it stays
// with one orderer until that fails. It sends no pings and ignores shares, and a rejected request waits for its timeout.
type route struct {
	client     *Client
	collection *ledger.Collection
	cluster    ledger.ClusterID
	retries    retry.Policy
	// pending may also contain complete requests, until the next scan.
	pending []*request
	// ordererIndex gets the new requests, since selectedAt.
	ordererIndex int
	selectedAt   time.Time
	scanTimer    node.Timer
}

func (c *Client) getOrAddRoute(r *request) *route {
	for _, t := range c.routes {
		if t.collection == r.collection && t.cluster == r.draft.Cluster {
			return t
		}
	}
	t := &route{client: c, collection: r.collection, cluster: r.draft.Cluster, ordererIndex: r.ordererIndex}
	t.scanTimer, c.routes = c.script.Env.NewTimer(t.scanRequests), append(c.routes, t)
	return t
}

func (t *route) addRequest(r *request) {
	t.ordererIndex = t.selectOrderer(t.ordererIndex)
	r.route, r.ordererIndex, t.pending = t, t.ordererIndex, append(t.pending, r)
	node.StartTimer(t.scanTimer, retry.ScanInterval)
}

// selectOrderer returns the first index from firstIndex on whose orderer is connected and not avoided, or else firstIndex.
func (t *route) selectOrderer(firstIndex int) int {
	w := t.client.world
	for offset := range w.Parameters.OrdererCount() {
		id := t.cluster.Orderer((firstIndex + offset) % w.Parameters.OrdererCount())
		if !t.client.script.Env.IsLinkDown(id) && !slices.Contains(w.AvoidedOrderers, id) {
			return id.Index()
		}
	}
	return firstIndex % w.Parameters.OrdererCount()
}

func (t *route) recordAnswer(r *request, from ledger.NodeID) {
	sentAt := r.sentAt
	if from.Index() != r.ordererIndex {
		sentAt = time.Unix(0, r.transactions[0].Entry.SentNs)
	}
	t.retries.RecordAnswer(sentAt, t.client.world.Network.Now())
}

// failOver sends r to the next orderer. The requests that were pending together move the route only once.
func (t *route) failOver(r *request) {
	t.client.world.Counters["client/retry"]++
	isSelected := r.ordererIndex == t.ordererIndex && !r.sentAt.Before(t.selectedAt)
	if r.ordererIndex = t.selectOrderer(r.ordererIndex + 1); isSelected {
		t.ordererIndex, t.selectedAt = r.ordererIndex, t.client.world.Network.Now()
	}
	t.client.sendRequest(r)
}

func (t *route) scanRequests() {
	t.pending = slices.DeleteFunc(t.pending, (*request).isComplete)
	for _, r := range t.pending {
		var byteCount int
		if r.sealed != nil {
			byteCount = len(r.sealed.Encoded)
		}
		if t.retries.ClaimTimeout(r.sentAt, byteCount, r.timeoutCount, t.client.world.Network.Now()) {
			r.timeoutCount++
			t.failOver(r)
		}
	}
	if t.retries.FinishScan(); len(t.pending) > 0 {
		t.scanTimer.Reset(retry.ScanInterval)
	}
}

// handleLinkDown resends at once what a broken connection has lost.
func (c *Client) handleLinkDown(peer ledger.NodeID) {
	for _, t := range c.routes {
		for _, r := range t.pending {
			if t.cluster.Orderer(r.ordererIndex) == peer && !r.isComplete() {
				t.failOver(r)
			}
		}
	}
}
