package filter

import (
	"fmt"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/timing"
)

const (
	// observationPeriod is the time over which a neighbor's traffic and lateness are counted.
	observationPeriod = 30 * time.Second

	// An honest neighbor sends each release once, or again after a loss, and a few acknowledgements
	// and probes per second and collection.
	trafficFactor             = 4
	spareMessagesByCollection = 1000
	spareBytes                = 128 << 20

	// A neighbor is late in a period with at least minReleaseCount releases if over a quarter of them
	// left without its copy. A restart can cause that once, so only the second period in a row is reported.
	minReleaseCount     = 500
	lateFractionDivisor = 4
	minLatePeriodCount  = 2
)

// anomalyDetector finds the inner neighbors whose traffic or lateness could be modulating the timing
// channel. Its findings go only to the filter's status and log, and never affect a message.
type anomalyDetector struct {
	env             node.Env
	directory       *ledger.Directory
	neighbors       []*observedNeighbor
	periodStartedAt time.Time
	// expected counts the blocks, releases and requested bodies of this period.
	expected     trafficCount
	releaseCount int
	// anomalies holds the findings of the previous period.
	anomalies []node.Anomaly
}

type trafficCount struct{ messageCount, byteCount int }

func (c *trafficCount) addMessage(byteCount int) {
	c.messageCount++
	c.byteCount += byteCount
}

type observedNeighbor struct {
	id                         ledger.NodeID
	received                   trafficCount
	lateCount, latePeriodCount int
}

func newAnomalyDetector(env node.Env, directory *ledger.Directory, inner []ledger.NodeID) *anomalyDetector {
	d := &anomalyDetector{env: env, directory: directory, periodStartedAt: env.Now()}
	for _, id := range inner {
		d.neighbors = append(d.neighbors, &observedNeighbor{id: id})
	}
	return d
}

func (d *anomalyDetector) noteMessage(from ledger.NodeID, byteCount int) {
	d.finishPeriodIfDue()
	d.neighbors[from.Index()].received.addMessage(byteCount)
}

// noteRelease records a release that goes outward.
func (d *anomalyDetector) noteRelease(entry *pendingRelease) {
	d.releaseCount++
	d.expected.addMessage(len(entry.certified.body))
	for index, neighbor := range d.neighbors {
		if entry.senderMask&(1<<index) == 0 && !d.env.IsLinkDown(neighbor.id) {
			neighbor.lateCount++
		}
	}
}

func (d *anomalyDetector) listAnomalies() []node.Anomaly {
	d.finishPeriodIfDue()
	return d.anomalies
}

// finishPeriodIfDue runs at events, so that an idle filter needs no timer.
func (d *anomalyDetector) finishPeriodIfDue() {
	now := d.env.Now()
	if timing.GetRemaining(observationPeriod, d.periodStartedAt, now) > 0 {
		return
	}
	d.anomalies = nil
	for _, neighbor := range d.neighbors {
		d.checkNeighbor(neighbor)
		neighbor.received, neighbor.lateCount = trafficCount{}, 0
	}
	d.periodStartedAt, d.expected, d.releaseCount = now, trafficCount{}, 0
}

func (d *anomalyDetector) checkNeighbor(neighbor *observedNeighbor) {
	received, spareMessages := neighbor.received, spareMessagesByCollection*len(d.directory.Collections)
	if received.messageCount > trafficFactor*d.expected.messageCount+spareMessages ||
		received.byteCount > trafficFactor*d.expected.byteCount+spareBytes {
		d.addAnomaly(neighbor, node.AnomalyTraffic, fmt.Sprintf("sent %d messages of %d bytes in all, for %d releases",
			received.messageCount, received.byteCount, d.releaseCount))
	}
	neighbor.latePeriodCount++
	if d.releaseCount < minReleaseCount || neighbor.lateCount <= d.releaseCount/lateFractionDivisor {
		neighbor.latePeriodCount = 0
	}
	if neighbor.latePeriodCount >= minLatePeriodCount {
		d.addAnomaly(neighbor, node.AnomalyLateness, fmt.Sprintf("was late for %d of %d releases", neighbor.lateCount, d.releaseCount))
	}
}

func (d *anomalyDetector) addAnomaly(neighbor *observedNeighbor, kind node.AnomalyKind, detail string) {
	peer := d.directory.FormatNodeName(neighbor.id)
	d.anomalies = append(d.anomalies, node.Anomaly{Peer: peer, Kind: kind, Detail: detail})
	d.env.Logger().Warn("inner neighbor is abnormal", "peer", peer, "kind", kind, "detail", detail)
}
