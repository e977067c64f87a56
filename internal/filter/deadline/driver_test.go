package deadline

import (
	"time"

	"pinegate.example/cordon/internal/ledger"
)

const (
	blockInterval = 20 * time.Millisecond
	never         = 1000 * time.Hour
)

// testRelease is certified after latency.
type testRelease struct {
	acceptedAt time.Time
	latency    time.Duration
	lacksBody  bool
}

type testBacklog struct {
	driver   *driver
	index    int
	releases []testRelease
}

func (b *testBacklog) GetCollectionIndex() int { return b.index }

func (b *testBacklog) CountReleases() int { return len(b.releases) }

func (b *testBacklog) GetAcceptanceTime(index int) time.Time { return b.releases[index].acceptedAt }

func (b *testBacklog) HasCrossSection(int) bool { return false }

func (b *testBacklog) HoldsWindow() bool { return false }

func (b *testBacklog) GetCertification(index int) Certification {
	release := b.releases[index]
	if certifiedAt := release.acceptedAt.Add(release.latency); !certifiedAt.After(b.driver.now) {
		return Certification{At: certifiedAt, LacksBody: release.lacksBody}
	}
	return Certification{}
}

func (b *testBacklog) SendRelease(keepsBody bool) *ledger.Statement {
	if certification := b.GetCertification(0); certification.At.IsZero() || keepsBody && certification.LacksBody {
		panic("the scheduler sent a release that is not certified, or a body that is missing")
	}
	b.driver.onSend(b.index, b.driver.now.Sub(b.releases[0].acceptedAt), keepsBody)
	b.releases = b.releases[1:]
	return nil
}

// driver runs the scheduler of a filter in the last of two rows. Its budget is 5 bit/s.
type driver struct {
	*Scheduler
	now      time.Time
	backlogs []*testBacklog
	// interval separates the blocks of one collection.
	interval time.Duration
	onSend   func(collectionIndex int, age time.Duration, hasBody bool)
}

const testBitsPerSecond = BitsPerSecond / 2

func newTestScheduler(row, collectionCount int) *Scheduler {
	return NewScheduler(row, 1, listTestPartners(collectionCount), BitsPerSecond)
}

// listTestPartners gives collection 0 no partner, and each other collection its own.
func listTestPartners(collectionCount int) [][]ledger.CompanyID {
	partners := make([][]ledger.CompanyID, collectionCount)
	for index := 1; index < collectionCount; index++ {
		partners[index] = []ledger.CompanyID{ledger.CompanyID(1 + (index-1)%44)}
	}
	return partners
}

func newDriver(collectionCount int) *driver {
	d := &driver{
		Scheduler: newTestScheduler(1, collectionCount), now: time.Unix(1e9, 0),
		interval: blockInterval, onSend: func(int, time.Duration, bool) {},
	}
	for index := range collectionCount {
		d.backlogs = append(d.backlogs, &testBacklog{driver: d, index: index})
	}
	return d
}

// listDueBacklogs returns the backlogs that have requested a tick at now.
func (d *driver) listDueBacklogs() (due []Backlog) {
	for _, backlog := range d.backlogs {
		if len(backlog.releases) > 0 && !d.PlanDecision(backlog, d.now).After(d.now) {
			due = append(due, backlog)
		}
	}
	return due
}

func (d *driver) listBacklogs() (backlogs []Backlog) {
	for _, backlog := range d.backlogs {
		if len(backlog.releases) > 0 {
			backlogs = append(backlogs, backlog)
		}
	}
	return backlogs
}

func (d *driver) runTick() {
	if len(d.listDueBacklogs()) > 0 {
		backlogs := d.listBacklogs()
		d.SendDueReleases(backlogs, d.now, d.now)
		d.ReviewDelays(backlogs, d.now)
	}
	d.now = d.now.Add(Resolution)
}

// acceptBlocks accepts the blocks of this tick. Those of different collections are spread over the interval.
func (d *driver) acceptBlocks(getLatency func(collectionIndex int) time.Duration) {
	tickCount := int(d.interval / Resolution)
	for index := int(d.now.UnixNano()/int64(Resolution)) % tickCount; index < len(d.backlogs); index += tickCount {
		d.backlogs[index].releases = append(d.backlogs[index].releases, testRelease{acceptedAt: d.now, latency: getLatency(index)})
	}
}

// runFor returns, by collection, the highest age at which a release has left or is still waiting.
func (d *driver) runFor(duration time.Duration, getLatency func(collectionIndex int) time.Duration) (maxAges []time.Duration) {
	maxAges = make([]time.Duration, len(d.backlogs))
	d.onSend = func(index int, age time.Duration, _ bool) { maxAges[index] = max(maxAges[index], age) }
	for range duration / Resolution {
		d.acceptBlocks(getLatency)
		d.runTick()
	}
	for index, backlog := range d.backlogs {
		if len(backlog.releases) > 0 {
			maxAges[index] = max(maxAges[index], d.now.Sub(backlog.releases[0].acceptedAt))
		}
	}
	return maxAges
}

func useLatency(latency time.Duration) func(int) time.Duration {
	return func(int) time.Duration { return latency }
}

// stallFor returns the latencies of a cluster whose first stalledCount collections certify nothing for duration from now.
func (d *driver) stallFor(duration time.Duration, stalledCount int, latency time.Duration) func(int) time.Duration {
	end := d.now.Add(duration)
	return func(index int) time.Duration {
		if index < stalledCount {
			return max(end.Sub(d.now), latency)
		}
		return latency
	}
}
