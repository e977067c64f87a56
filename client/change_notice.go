package client

import (
	"context"
	"slices"
	"sync"
	"time"

	"pinegate.example/cordon/internal/wire"
)

// A feed that has caught up sends its next query once f+1 orderers of a shard report a later block that
// holds more than feed queries. f orderers can therefore neither wake it nor keep it waiting.
const (
	// noticeRenewalInterval is how often waiting feeds repeat their requests, which a new connection lacks.
	noticeRenewalInterval = time.Second
	// maxNoticeWait is how long a feed waits without a query, which shows an outage or an expired credential.
	maxNoticeWait = 30 * time.Second
	// feedRoundInterval is the mean interval between the rounds of all waiting feeds of one collection, up to maxPollInterval for each.
	feedRoundInterval = 10 * time.Millisecond
	// minFeedInterval bounds the queries of a feed whose prefix a busy collection rarely matches.
	minFeedInterval = 25 * time.Millisecond
)

// changeNotices is what the orderers have reported about one collection. The zero value is empty.
type changeNotices struct {
	mutex   sync.Mutex
	reports map[*link]*changeReport
	// changed is nil, or is closed by the next report.
	changed     chan struct{}
	waiterCount int
}

type changeReport struct {
	position uint64
	// requestedAt is zero unless a request is unanswered.
	requestedAt time.Time
}

func (n *changeNotices) handleNotice(from *link, position uint64) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if report := n.reports[from]; report != nil && !report.requestedAt.IsZero() {
		*report = changeReport{position: position}
		if n.changed != nil {
			close(n.changed)
			n.changed = nil
		}
	}
}

func (n *changeNotices) addWaiters(delta int) int {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.waiterCount += delta
	return n.waiterCount
}

// requestNotices returns nil if a block after position may have a change, and otherwise a channel that the next report closes.
// isCovered is false if a shard has fewer than 2f+1 orderers that report.
func (n *changeNotices) requestNotices(source *collectionState, position uint64) (changed chan struct{}, isCovered bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.reports == nil {
		n.reports = map[*link]*changeReport{}
	}
	now, isCovered := time.Now(), true
	for _, t := range source.routes {
		var positions []uint64
		for _, l := range t.cluster.links {
			if n.reports[l] == nil {
				n.reports[l] = &changeReport{}
			}
			if report := n.reports[l]; report.renewRequest(l, source, now) && report.position > 0 {
				positions = append(positions, report.position)
			}
		}
		faultBound := t.cluster.faultBound
		isCovered = isCovered && len(positions) > 2*faultBound
		if slices.Sort(positions); len(positions) > faultBound && positions[len(positions)-1-faultBound] > position {
			return nil, isCovered
		}
	}
	if n.changed == nil {
		n.changed = make(chan struct{})
	}
	return n.changed, isCovered
}

// renewRequest reports whether l is connected.
func (r *changeReport) renewRequest(l *link, source *collectionState, now time.Time) bool {
	current := l.requestConnection(now).connection
	if current == nil {
		return false
	}
	if now.Sub(r.requestedAt) >= noticeRenewalInterval {
		r.requestedAt = now
		body := &wire.Message_ChangeNotice{ChangeNotice: &wire.ChangeNotice{Position: r.position}}
		_ = current.SendPaced(&wire.Message{Collection: uint64(source.ID), Body: body}, 0) // A lost request is renewed.
	}
	return true
}

// waitForChange waits until the next round of a feed is due. Its last round ended at horizon, and its last change came idleTime ago.
func (r *queryRun) waitForChange(ctx context.Context, horizon uint64, idleTime time.Duration) (isNotified bool, _ error) {
	pollInterval, notices, startedAt := min(idleTime/pollIntervalDivisor, maxPollInterval), &r.source.changeNotices, time.Now()
	if !r.source.getFormat().GetRules().MarksFeedQueries {
		return false, r.waitFor(ctx, pollInterval, nil)
	}
	sharedInterval := max(minFeedInterval, feedRoundInterval*time.Duration(notices.addWaiters(1)))
	defer notices.addWaiters(-1)
	for err := r.waitFor(ctx, min(pollInterval, sharedInterval), nil); ; {
		if err != nil {
			return false, err
		}
		changed, isCovered := notices.requestNotices(r.source, horizon)
		remaining := pollInterval - time.Since(startedAt)
		if isCovered {
			remaining = maxNoticeWait - time.Since(startedAt)
		}
		if changed == nil || remaining <= 0 {
			return changed == nil, nil
		}
		err = r.waitFor(ctx, min(remaining, noticeRenewalInterval), changed)
	}
}
