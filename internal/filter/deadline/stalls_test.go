package deadline

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
)

// This file models one cluster's firewall in a company of four shards on machines that stall. Its constants give row 1 the
// certification times that 2-core virtual machines had at 40,000 tx/s. Times are milliseconds from the start.

const modelShardCount, modelCollectionCount, neverMs = 4, 21, 1e9

// stallScenario describes the machines. Each fault lasts from faultStart to faultEnd.
type stallScenario struct {
	name string
	// isKilled stops one executor of each shard and one filter of row 0.
	isKilled bool
	// slowFactor multiplies the work of one of another shard's remaining executors.
	slowFactor float64
	// longStallInterval is the mean time between two stalls of 350 ms of the whole cluster.
	longStallInterval    float64
	faultStart, faultEnd float64
}

var stallScenarios = []stallScenario{
	{name: "healthy"},
	{name: "killed", isKilled: true, faultEnd: neverMs},
	{name: "killed,half_cpu", isKilled: true, slowFactor: 2, faultEnd: neverMs},
	{name: "long_stalls", longStallInterval: 10000, faultEnd: neverMs},
}

type interval struct{ start, end float64 }

// stallingMachine holds the ascending intervals in which a machine does not run.
type stallingMachine []interval

// newStallingMachine draws stalls from minLength to 400 ms, with a Pareto distribution.
func newStallingMachine(random *rand.Rand, meanGap, minLength, duration float64) (m stallingMachine) {
	for now := 0.0; now < duration; {
		start := now + meanGap*random.ExpFloat64()
		now = start + min(minLength/math.Pow(random.Float64(), 1/1.9), 400)
		m = append(m, interval{start, now})
	}
	return m
}

// finishWork returns when the machine has run for cpuTime after start.
func (m stallingMachine) finishWork(start, cpuTime float64) float64 {
	for _, stall := range m[sort.Search(len(m), func(index int) bool { return m[index].end > start }):] {
		if stall.start > start+cpuTime {
			break
		}
		cpuTime, start = cpuTime-max(stall.start-start, 0), stall.end
	}
	return start + cpuTime
}

type modelRelease struct {
	collectionIndex int
	deliveredAt     float64
	hasExchange     bool
	// The arrays are by row and filter.
	acceptedAt, certifiedAt [2][2]float64
	answeredAt              float64
	// returnTimes is by the filter of row 1 and that of row 0, and includes the verification. It is drawn at random if it is zero.
	returnTimes [2][2]float64
}

type modelShard struct {
	delivery  stallingMachine
	filters   [2][2]stallingMachine
	executors [3]stallingMachine
	// busyUntil is by executor, and the other fields by collection first.
	busyUntil  [3]float64
	executedAt [modelCollectionCount][3]float64
	acceptedAt [modelCollectionCount][2][2]float64
}

type stallModel struct {
	stallScenario
	random     *rand.Rand
	shards     [modelShardCount]modelShard
	longStalls stallingMachine
	partners   [][]ledger.CompanyID
	// releases are those of shard 0, in the order of their deliveries.
	releases []*modelRelease
}

func newStallModel(scenario stallScenario, seed uint64, duration float64) *stallModel {
	m := &stallModel{stallScenario: scenario, random: rand.New(rand.NewPCG(seed, 1)), partners: listTestPartners(modelCollectionCount)}
	for index := range m.shards {
		s := &m.shards[index]
		s.delivery = newStallingMachine(m.random, 400, 5, duration)
		for machine := range 4 {
			s.filters[machine/2][machine%2] = newStallingMachine(m.random, 100, 2, duration)
		}
		for executor := range s.executors {
			s.executors[executor] = newStallingMachine(m.random, 120, 3, duration)
		}
	}
	for now := 0.0; m.longStallInterval > 0 && now < duration; now += 350 {
		now += m.longStallInterval * m.random.ExpFloat64()
		m.longStalls = append(m.longStalls, interval{now, now + 350})
	}
	// Collection 0 is private, and collection 1 has every company. The others have 14 blocks a second, of which a fifth have replies here.
	var nextAt [modelCollectionCount]float64
	for {
		index := slices.Index(nextAt[:], slices.Min(nextAt[:]))
		now := nextAt[index]
		if now > duration {
			return m
		}
		nextAt[index] += []float64{25, 30, 70}[min(index, 2)] * (0.5 + m.random.Float64())
		hasExchange := m.random.Float64() < []float64{1, 0.3, 0.5}[min(index, 2)]
		if release := m.executeBlock(index, now, hasExchange); index < 2 || m.random.IntN(5) == 0 {
			m.releases = append(m.releases, release)
		}
	}
}

func (m *stallModel) isFaulty(now float64) bool { return m.faultStart <= now && now < m.faultEnd }

func (m *stallModel) receive(machine stallingMachine, sentAt, cpuTime float64) float64 {
	return machine.finishWork(sentAt+0.6+0.5*m.random.ExpFloat64(), cpuTime)
}

func (m *stallModel) passFirewall(s *modelShard, collectionIndex int, now float64) [2][2]float64 {
	acceptedAt, sentAt := &s.acceptedAt[collectionIndex], s.delivery.finishWork(now, 0.1)
	for row := range acceptedAt {
		for index, filter := range s.filters[row] {
			acceptedAt[row][index] = max(acceptedAt[row][index], m.receive(filter, sentAt, 0.1))
		}
		if sentAt = min(acceptedAt[row][0], acceptedAt[row][1]); row == 0 && m.isKilled && m.isFaulty(now) {
			sentAt = acceptedAt[0][0]
		}
	}
	return *acceptedAt
}

// findQuorumTime returns when two of three executors have finished.
func (m *stallModel) findQuorumTime(finishedAt [3]float64, now float64) float64 {
	if m.isKilled && m.isFaulty(now) {
		return max(finishedAt[0], finishedAt[1])
	}
	slices.Sort(finishedAt[:])
	return finishedAt[1]
}

func (m *stallModel) executeBlock(collectionIndex int, now float64, hasExchange bool) *modelRelease {
	release := &modelRelease{collectionIndex: collectionIndex, hasExchange: hasExchange, answeredAt: neverMs}
	var sectionAt [modelShardCount][3]float64
	for shard := range m.shards {
		s := &m.shards[shard]
		acceptedAt := m.passFirewall(s, collectionIndex, now)
		if shard == 0 {
			release.deliveredAt, release.acceptedAt = s.delivery.finishWork(now, 0.1), acceptedAt
		}
		for index, executor := range s.executors {
			cpuTime := []float64{3, 1.5, 0.9}[min(collectionIndex, 2)] * (0.5 + m.random.ExpFloat64()/2)
			if shard == 1 && index == 0 && m.slowFactor > 0 && m.isFaulty(now) {
				cpuTime *= m.slowFactor
			}
			arrivedAt := m.receive(executor, min(acceptedAt[1][0], acceptedAt[1][1]), 0)
			s.busyUntil[index] = executor.finishWork(max(s.busyUntil[index], now), cpuTime)
			sectionAt[shard][index] = max(s.busyUntil[index], executor.finishWork(max(arrivedAt, s.executedAt[collectionIndex][index]), cpuTime/2))
		}
	}
	for shard := range m.shards {
		s := &m.shards[shard]
		s.executedAt[collectionIndex] = sectionAt[shard]
		for other := 0; hasExchange && other < modelShardCount; other++ {
			for index := 0; other != shard && index < len(s.executors); index++ {
				executedAt := &s.executedAt[collectionIndex][index]
				*executedAt = max(*executedAt, m.receive(s.executors[index], m.findQuorumTime(sectionAt[other], now), 0.1))
			}
		}
	}
	signedAt := m.findQuorumTime(m.shards[0].executedAt[collectionIndex], now) + 0.5
	if m.isFaulty(now) {
		signedAt = m.longStalls.finishWork(signedAt, 0)
	}
	for index, filter := range m.shards[0].filters[1] {
		release.certifiedAt[0][index], release.certifiedAt[1][index] = neverMs, m.receive(filter, signedAt, 0.5)
	}
	return release
}

var modelStart = time.Unix(1e9, 0)

func convertToTime(at float64) time.Time { return modelStart.Add(time.Duration(at * 1e6)) }

// modelFilter runs one filter's scheduler.
type modelFilter struct {
	*Scheduler
	model      *stallModel
	row, index int
	now, dueAt float64
	// releases holds those whose blocks the filter has yet to accept, in that order.
	releases []*modelRelease
	backlogs []modelBacklog
}

type modelBacklog struct {
	filter   *modelFilter
	index    int
	releases []*modelRelease
}

func (b *modelBacklog) GetCollectionIndex() int { return b.index }

func (b *modelBacklog) CountReleases() int { return len(b.releases) }

func (b *modelBacklog) GetAcceptanceTime(index int) time.Time {
	return convertToTime(b.releases[index].acceptedAt[b.filter.row][b.filter.index])
}

func (b *modelBacklog) HasCrossSection(index int) bool { return b.releases[index].hasExchange }

func (b *modelBacklog) HoldsWindow() bool { return false }

func (b *modelBacklog) GetCertification(index int) Certification {
	if at := b.releases[index].certifiedAt[b.filter.row][b.filter.index]; at <= b.filter.now {
		return Certification{At: convertToTime(at)}
	}
	return Certification{}
}

func (b *modelBacklog) SendRelease(bool) *ledger.Statement {
	f, release := b.filter, b.releases[0]
	if b.releases = b.releases[1:]; f.row == 0 {
		release.answeredAt = min(release.answeredAt, f.model.receive(nil, f.now, 0))
		return nil
	}
	for index, outer := range f.model.shards[0].filters[0] {
		certifiedAt := f.now + release.returnTimes[f.index][index]
		if certifiedAt == f.now {
			certifiedAt = f.model.receive(outer, f.now, 1)
		}
		release.certifiedAt[0][index] = min(release.certifiedAt[0][index], certifiedAt)
	}
	return nil
}

// runTick runs the tick that the filter has requested, if that is due at tickAt. A stall makes it late.
func (f *modelFilter) runTick(tickAt float64) {
	getAcceptance := func(index int) float64 { return f.releases[index].acceptedAt[f.row][f.index] }
	for ; len(f.releases) > 0 && getAcceptance(0) <= tickAt; f.releases = f.releases[1:] {
		backlog := &f.backlogs[f.releases[0].collectionIndex]
		f.now, backlog.releases = max(f.now, getAcceptance(0)), append(backlog.releases, f.releases[0])
		f.requestTick(backlog)
	}
	if f.dueAt > tickAt {
		return
	}
	if f.now = f.model.shards[0].filters[f.row][f.index].finishWork(tickAt, 0); f.now >= tickAt+2 {
		f.now = tickAt
		return
	}
	var backlogs []Backlog
	for index := range f.backlogs {
		if backlog := &f.backlogs[index]; len(backlog.releases) > 0 {
			backlogs = append(backlogs, backlog)
		}
	}
	f.SendDueReleases(backlogs, convertToTime(f.dueAt), convertToTime(f.now))
	f.ReviewDelays(backlogs, convertToTime(f.now))
	f.dueAt = neverMs
	for index := range f.backlogs {
		f.requestTick(&f.backlogs[index])
	}
}

func (f *modelFilter) requestTick(backlog *modelBacklog) {
	if len(backlog.releases) > 0 {
		decideAt := f.PlanDecision(backlog, convertToTime(f.now)).Sub(modelStart).Seconds() * 1000
		f.dueAt = min(f.dueAt, 2*math.Ceil(max(decideAt, f.now)/2-1e-6))
	}
}

func (m *stallModel) sortByAcceptance(row, index int) []*modelRelease {
	return slices.SortedStableFunc(slices.Values(m.releases), func(a, b *modelRelease) int {
		return cmp.Compare(a.acceptedAt[row][index], b.acceptedAt[row][index])
	})
}

// runFirewall returns the filters by row. After 10 s, each has at most the given balance.
func (m *stallModel) runFirewall(balance, duration float64) (filters [2][2]*modelFilter) {
	for machine := range 4 {
		row, index := machine/2, machine%2
		f := &modelFilter{Scheduler: NewScheduler(row, 1, m.partners, BitsPerSecond), model: m, row: row, index: index, releases: m.sortByAcceptance(row, index), dueAt: neverMs}
		for collectionIndex := range m.partners {
			f.backlogs = append(f.backlogs, modelBacklog{filter: f, index: collectionIndex})
		}
		filters[row][index] = f
	}
	for now := 0.0; now < duration; now += 2 {
		for machine := 0; now == 10_000 && machine < 4; machine++ {
			bits := &filters[machine/2][machine%2].bucket
			bits.balance = min(bits.balance, balance)
		}
		filters[1][0].runTick(now)
		filters[1][1].runTick(now)
		if filters[0][0].runTick(now); !m.isKilled || !m.isFaulty(now) {
			filters[0][1].runTick(now)
		}
	}
	return filters
}

// listAges returns the sorted results of getAge for the releases that were delivered from start to end.
func (m *stallModel) listAges(start, end float64, getAge func(*modelRelease) float64) (ages []float64) {
	for _, release := range m.releases {
		if start <= release.deliveredAt && release.deliveredAt < end {
			ages = append(ages, getAge(release))
		}
	}
	slices.Sort(ages)
	return ages
}

func (r *modelRelease) getStageTime() float64 { return r.answeredAt - r.deliveredAt }

func (r *modelRelease) getCertificationTime() float64 {
	return r.certifiedAt[1][0] - r.acceptedAt[1][0]
}

// computeIdealDelay returns the shortest constant delay of row 1 if it held all collections during a stall, and
// paid only for the stall's first release and 2 bits for its length. No sound policy knows that delay in advance.
func (m *stallModel) computeIdealDelay(duration float64) float64 {
	releases := m.sortByAcceptance(1, 0)
	for delay := 2000.0; ; delay *= 0.98 {
		stallCount, heldUntil := 0.0, 0.0
		for _, release := range releases {
			// A filter's own stall delays its deadline too.
			if dueAt := m.shards[0].filters[1][0].finishWork(release.acceptedAt[1][0]+delay, 0); release.certifiedAt[1][0] > dueAt+1 {
				if dueAt > heldUntil {
					stallCount++
				}
				heldUntil = max(heldUntil, release.certifiedAt[1][0])
			}
		}
		if stallCount*(math.Log2(math.E*float64(len(releases))/max(stallCount, 1))+2) > testBitsPerSecond*duration/1000 {
			return delay
		}
	}
}

// minHopTime is about what the hops and verifications outside row 1's delay take.
const minHopTime = 6

func TestDelayIsNearThatOfAnIdealCode(t *testing.T) {
	require.SkipIfShort(t)
	const warmUp, duration, balance = 60_000, 360_000, 400
	for _, scenario := range stallScenarios {
		m := newStallModel(scenario, 1, duration)
		m.runFirewall(balance, duration+5000)
		ages, ideal := m.listAges(warmUp, duration, (*modelRelease).getStageTime), m.computeIdealDelay(duration)+minHopTime
		median, slowest := ages[len(ages)/2], ages[len(ages)*99/100]
		if t.Logf("%s: %.0f / %.0f ms, ideally %.0f", scenario.name, median, slowest, ideal); median > 3*ideal || slowest > 600 {
			t.Errorf("%s: the median reply takes %.0f ms and the slowest 1%% %.0f. An ideal code needs %.0f", scenario.name, median, slowest, ideal)
		}
	}
}

// BenchmarkStalls reports the time from a block's delivery to its reply at an orderer, as the mean of four seeds.
func BenchmarkStalls(b *testing.B) {
	const seedCount, warmUp, duration = 4, 300_000, 600_000
	for _, scenario := range stallScenarios {
		for _, balance := range []float64{1200, 150} {
			b.Run(fmt.Sprintf("%s/balance=%v", scenario.name, balance), func(b *testing.B) {
				figures := map[string]float64{}
				for seed := range uint64(seedCount) {
					m, end := newStallModel(scenario, seed, duration), map[float64]float64{1200: duration, 150: 70_000}[balance]
					filters := m.runFirewall(balance, end+5000)
					addQuantiles := func(name string, ages []float64) {
						figures[name+"_p50"] += ages[len(ages)/2]
						figures[name+"_p99"] += ages[len(ages)*99/100]
					}
					addQuantiles("first", m.listAges(10_000, 70_000, (*modelRelease).getStageTime))
					for row := range filters {
						figures[fmt.Sprintf("row%d_bits", row)] += filters[row][0].bucket.balance
					}
					if end == duration {
						addQuantiles("steady", m.listAges(warmUp, duration, (*modelRelease).getStageTime))
						addQuantiles("certified", m.listAges(warmUp, duration, (*modelRelease).getCertificationTime))
						figures["ideal_p50"] += m.computeIdealDelay(duration) + minHopTime
					}
				}
				for name, sum := range figures {
					b.ReportMetric(sum/seedCount, name)
				}
			})
		}
	}
}
