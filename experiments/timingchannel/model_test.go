package timingchannel

import (
	"math"
	"math/rand/v2"
	"time"

	"pinegate.example/cordon/internal/filter/deadline"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/sim/simnet"
)

// This file is a queueing model of one firewall around the real release policies. Unlike the simulator, it
// has executors that saturate and machines that pause, and it covers ten minutes in under a second.
// Its constants reproduce the firewall latencies that 2-core virtual machines had without deadlines.

// creditWindow is the number of unanswered transactions that the orderers admit: what the executors complete in 800 ms.
const creditWindow = 24000

// modelLoad is the offered load of a model.
type modelLoad struct {
	collectionCount int
	// blockInterval is that of each collection. getRate returns the transactions per second of all together.
	blockInterval time.Duration
	getRate       func(elapsed time.Duration) float64
	// hasStalls makes all executors wait for 30 to 60 ms about every 1.5 s, as for another shard.
	// Ordering stalls as often, and a large block follows.
	hasStalls bool
}

// modelSender is the encoding of the faulty nodes. With a zero density, all nodes are honest.
type modelSender struct {
	faultyRow      int
	isExecutorDown bool
	// The sender delays a fraction density of its symbols by delay. A symbol lasts for
	// symbolBlocks blocks of one collection, and is independent for each honest filter.
	density      float64
	delay        time.Duration
	symbolBlocks int
}

// modelMachine pauses for 3 to 150 ms, with a Pareto distribution, about every two seconds.
type modelMachine struct{ pauseStart, pauseEnd time.Duration }

type modelBlock struct {
	collection, transactionCount int
	index                        int
	createdAt                    time.Duration
	commonNoise, stall           time.Duration
	isStarted                    [3]bool
	// isForwarded is true once the faulty filter of row 1 has the release.
	isForwarded bool
	symbols     [2]*Sample
	filters     [2][2]modelRelease
}

type modelRelease struct {
	copyCount               int
	acceptedAt, certifiedAt time.Time
}

type modelFilter struct {
	modelMachine
	policy deadline.Policy
	// tickAt is zero unless a tick is requested.
	tickAt time.Time
	// streams is by collection.
	streams []*modelStream
}

// modelStream is the deadline.Backlog of one collection in one filter.
type modelStream struct {
	acceptedCount, sentCount int
	model                    *model
	row, index, collection   int
}

type model struct {
	modelLoad
	modelSender
	*simnet.Network
	random    *rand.Rand
	filters   [2][2]modelFilter
	executors [3]struct {
		modelMachine
		// freeAt is by collection. Those with a backlog share the executor equally.
		freeAt []time.Duration
	}
	orderer modelMachine
	// blocks and answeredCounts are by collection.
	blocks         [][]*modelBlock
	answeredCounts []int
	onAnswer       func(block *modelBlock)
	// samples start after warmUp.
	warmUp  time.Duration
	samples []*Sample
}

func newModel(policy PolicyName, load modelLoad, sender modelSender, warmUp time.Duration) *model {
	m := &model{
		modelLoad: load, modelSender: sender, warmUp: warmUp, onAnswer: func(*modelBlock) {},
		Network: simnet.New(1, ledger.Parameters{}), random: rand.New(rand.NewPCG(1, 1)),
		blocks: make([][]*modelBlock, load.collectionCount), answeredCounts: make([]int, load.collectionCount),
	}
	for row := range m.filters {
		for index := range m.filters[row] {
			m.initializeFilter(row, index, policy)
		}
	}
	for index := range m.executors {
		m.executors[index].freeAt = make([]time.Duration, load.collectionCount)
	}
	for collection := range load.collectionCount {
		m.createBlock(collection)
	}
	return m
}

func (m *model) getTime() time.Time { return simnet.StartTime.Add(m.GetElapsed()) }

func (m *model) drawExponential(mean time.Duration) time.Duration {
	return time.Duration(m.random.ExpFloat64() * float64(mean))
}

// runOn calls run after delay, or once machine has resumed.
func (m *model) runOn(machine *modelMachine, delay time.Duration, run func()) {
	m.Schedule(max(delay, 0), func() {
		now := m.GetElapsed()
		for machine.pauseEnd < now {
			machine.pauseStart = machine.pauseEnd + m.drawExponential(2*time.Second)
			milliseconds := min(3/math.Pow(m.random.Float64(), 1/1.2), 150)
			machine.pauseEnd = machine.pauseStart + time.Duration(milliseconds*float64(time.Millisecond))
		}
		if now < machine.pauseStart {
			run()
		} else {
			m.Schedule(machine.pauseEnd-now, run)
		}
	})
}

func (m *model) drawHop() time.Duration {
	return 1100*time.Microsecond + m.drawExponential(400*time.Microsecond)
}

func (m *model) drawStall() time.Duration {
	if m.hasStalls && m.random.Float64() < m.blockInterval.Seconds()/1.5 {
		return time.Duration(30+m.random.IntN(30)) * time.Millisecond
	}
	return 0
}

// createBlock commits a block. Like an orderer, it admits only a light client beyond the collection's part of creditWindow.
func (m *model) createBlock(collection int) {
	interval := m.blockInterval/2 + time.Duration(m.random.Int64N(int64(m.blockInterval)))
	interval += m.drawStall()
	m.Schedule(interval, func() {
		now, earlier := m.GetElapsed(), m.blocks[collection]
		block := &modelBlock{index: len(earlier), createdAt: now, commonNoise: m.drawExponential(1200 * time.Microsecond)}
		block.collection, block.transactionCount = collection, 1
		credit := creditWindow / m.collectionCount
		for _, unanswered := range earlier[m.answeredCounts[collection]:] {
			credit -= unanswered.transactionCount
		}
		block.transactionCount += min(int(m.getRate(now)*interval.Seconds()/float64(m.collectionCount)), max(credit, 0))
		block.stall = m.drawStall()
		m.drawSymbols(block)
		m.blocks[collection] = append(earlier, block)
		m.sendBlock(0, block)
		m.createBlock(collection)
	})
}

func (m *model) drawSymbols(block *modelBlock) {
	for index := range block.symbols {
		if block.index%max(m.symbolBlocks, 1) > 0 {
			block.symbols[index] = m.blocks[block.collection][block.index-1].symbols[index]
			continue
		}
		block.symbols[index] = &Sample{TimeNs: int64(block.createdAt)}
		if m.random.Float64() < m.density {
			block.symbols[index].Symbol = 1
		}
		if block.createdAt > m.warmUp {
			m.samples = append(m.samples, block.symbols[index])
		}
	}
}

// sendBlock sends block, and with it the earlier ones of its collection, to both filters of row.
func (m *model) sendBlock(row int, block *modelBlock) {
	for index := range m.filters[row] {
		f := &m.filters[row][index]
		m.runOn(&f.modelMachine, m.drawHop(), func() {
			for stream := f.streams[block.collection]; stream.acceptedCount <= block.index; stream.acceptedCount++ {
				m.acceptBlock(row, index, m.blocks[block.collection][stream.acceptedCount])
			}
			m.requestTick(f)
		})
	}
}

func (m *model) acceptBlock(row, index int, block *modelBlock) {
	block.filters[row][index].acceptedAt = m.getTime()
	if row == 0 {
		m.sendBlock(1, block)
		return
	}
	for executor := range m.executors {
		m.runOn(&m.executors[executor].modelMachine, m.drawHop(), func() { m.executeBlock(executor, block) })
	}
}

// executeBlock models an executor that completes about 30,000 transactions per second in large blocks.
func (m *model) executeBlock(executor int, block *modelBlock) {
	if block.isStarted[executor] || executor == 2 && m.isExecutorDown {
		return
	}
	block.isStarted[executor] = true
	if executor == 0 && m.density > 0 {
		if m.faultyRow == 0 {
			m.sendCopies(1, block, m.delay)
		}
		return
	}
	e, now, count := &m.executors[executor], m.GetElapsed(), time.Duration(block.transactionCount)
	service := 700*time.Microsecond + count*30*time.Microsecond
	service = service*3/4 + m.drawExponential(service/4)
	startAt, freeAt := max(e.freeAt[block.collection], now), &e.freeAt[block.collection]
	*freeAt = startAt
	sharedTime := service
	for _, otherFreeAt := range e.freeAt {
		if otherFreeAt > now && otherFreeAt != startAt {
			sharedTime += service
		}
	}
	*freeAt += sharedTime + block.stall
	pipelined := 3*time.Millisecond + count*25*time.Microsecond + block.commonNoise + m.drawExponential(time.Millisecond)
	m.runOn(&e.modelMachine, *freeAt-now+pipelined, func() {
		m.sendCopies(1, block, 0)
		if m.density > 0 && m.faultyRow == 1 && !block.isForwarded {
			block.isForwarded = true
			m.Schedule(m.drawHop(), func() { m.sendCopies(0, block, m.delay) })
		}
	})
}

// sendCopies sends a share or a release to both filters of row, with symbolDelay where the symbol is 1.
func (m *model) sendCopies(row int, block *modelBlock, symbolDelay time.Duration) {
	const verificationTime = 800 * time.Microsecond
	for index := range m.filters[row] {
		if m.density > 0 && m.faultyRow == row && index == 0 {
			continue
		}
		delay := m.drawHop() + verificationTime + symbolDelay*time.Duration(block.symbols[index].Symbol)
		m.runOn(&m.filters[row][index].modelMachine, delay, func() {
			release := &block.filters[row][index]
			if release.copyCount++; release.copyCount == row+1 {
				release.certifiedAt = m.getTime()
			}
		})
	}
}

func (m *model) initializeFilter(row, index int, policy PolicyName) {
	f := &m.filters[row][index]
	var partners [][]ledger.CompanyID
	for collection := range m.collectionCount {
		partners = append(partners, []ledger.CompanyID{ledger.CompanyID(collection + 1)})
		f.streams = append(f.streams, &modelStream{model: m, row: row, index: index, collection: collection})
	}
	f.policy = observedPolicy{policy.newPolicy(row, partners), func(sent *ledger.Statement, _ time.Duration, _ time.Time, lateness time.Duration) {
		if row != m.faultyRow {
			m.blocks[sent.Collection][sent.Height].symbols[index].Latency += lateness
		}
	}, map[int]time.Time{}}
}

// sumSpentBits returns what the filters of row have paid.
func (m *model) sumSpentBits(row int) (sum float64) {
	for index := range m.filters[row] {
		spentBits, _ := m.filters[row][index].policy.GetAccount(m.getTime())
		sum += spentBits
	}
	return sum
}

func (f *modelFilter) listBacklogs() (backlogs []deadline.Backlog) {
	for _, stream := range f.streams {
		if stream.CountReleases() > 0 {
			backlogs = append(backlogs, stream)
		}
	}
	return backlogs
}

func (m *model) requestTick(f *modelFilter) {
	now, tickAt := m.getTime(), f.tickAt
	for _, backlog := range f.listBacklogs() {
		decideAt := deadline.RoundUp(now.Add(max(f.policy.PlanDecision(backlog, now).Sub(now), 0)), deadline.Resolution)
		if tickAt.IsZero() || decideAt.Before(tickAt) {
			tickAt = decideAt
		}
	}
	if tickAt.Equal(f.tickAt) {
		return
	}
	f.tickAt = tickAt
	m.runOn(&f.modelMachine, tickAt.Sub(now), func() {
		if tickAt.Equal(f.tickAt) {
			f.tickAt = time.Time{}
			backlogs := f.listBacklogs()
			f.policy.SendDueReleases(backlogs, tickAt, m.getTime())
			if f.policy.IsReviewDue(m.getTime()) {
				f.policy.ReviewDelays(backlogs, m.getTime())
			}
			m.requestTick(f)
		}
	})
}

func (s *modelStream) getRelease(offset int) modelRelease {
	return s.model.blocks[s.collection][s.sentCount+offset].filters[s.row][s.index]
}

func (s *modelStream) GetCollectionIndex() int { return s.collection }

func (s *modelStream) CountReleases() int { return s.acceptedCount - s.sentCount }

func (s *modelStream) GetAcceptanceTime(offset int) time.Time { return s.getRelease(offset).acceptedAt }

func (s *modelStream) HasCrossSection(int) bool { return false }

func (s *modelStream) HoldsWindow() bool { return false }

func (s *modelStream) GetCertification(offset int) deadline.Certification {
	return deadline.Certification{At: s.getRelease(offset).certifiedAt}
}

func (s *modelStream) SendRelease(bool) *ledger.Statement {
	m, block, sent := s.model, s.model.blocks[s.collection][s.sentCount], &ledger.Statement{}
	sent.Collection, sent.Height, s.sentCount = uint64(s.collection), uint64(block.index), s.sentCount+1
	if s.row == 1 {
		m.sendCopies(0, block, 0)
	} else {
		m.runOn(&m.orderer, m.drawHop(), func() { m.answerThrough(block) })
	}
	return sent
}

func (m *model) answerThrough(block *modelBlock) {
	for count := &m.answeredCounts[block.collection]; *count <= block.index; *count++ {
		m.onAnswer(m.blocks[block.collection][*count])
	}
}
