package flowcontrol

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"pinegate.example/cordon/internal/fetch/fetchtest"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/sim/simnet"
)

const (
	modelStep = 10 * time.Millisecond
	// modelCallCount transactions share a submission.
	modelCallCount = 10
)

// conditions describe a modelCluster at one time.
type conditions struct {
	// The client offers offeredRate transactions per second. The executors complete capacity.
	offeredRate, capacity int
	// orderingDelay and releaseDelay are latencies that no load changes.
	orderingDelay, releaseDelay          time.Duration
	isOrderingStopped, isExecutorStopped bool
	// The client uses originCount origins from firstOrigin on.
	firstOrigin, originCount int
}

var usualConditions = conditions{
	offeredRate: 20_000, capacity: 50_000, orderingDelay: 50 * time.Millisecond, releaseDelay: 100 * time.Millisecond, originCount: 4,
}

type modelSubmission struct {
	Ticket
	origin                *modelOrigin
	arrivedAt, admittedAt time.Duration
}

type modelOrigin struct {
	queue *AdmissionQueue
	// sentCredits and share are the client's.
	sentCredits, share int
}

type modelBlock struct {
	height      uint64
	submissions []*modelSubmission
	// remainingTime is the execution time that is left. releaseAt is set when that is zero.
	remainingTime, deliveredAt, releaseAt time.Duration
}

// modelCluster has the real queues of four origins. Their client, the ordering and the executors are models.
type modelCluster struct {
	conditions
	network *simnet.Network
	random  *rand.Rand
	origins []*modelOrigin
	// slowdown is the first origin's. Its requests are only counted.
	slowdown *Slowdown
	// unsent waits in the client. executed blocks wait for their release.
	unsent, unordered    []*modelSubmission
	unexecuted, executed []*modelBlock
	height               uint64
	result               modelResult
}

// modelResult covers one call of runFor.
type modelResult struct {
	completedRate, rejectionCount, slowedBlockCount int
	latencies                                       []time.Duration
	// maxQueue is the longest execution time of the unexecuted blocks.
	maxQueue time.Duration
}

func (r modelResult) getLatency(percentile int) time.Duration {
	if len(r.latencies) == 0 {
		return 0
	}
	return r.latencies[(len(r.latencies)-1)*percentile/100]
}

func (r modelResult) String() string {
	return fmt.Sprintf("%d tx/s, p50 %v, p99 %v, longest queue %v, %d rejections",
		r.completedRate, r.getLatency(50), r.getLatency(99), r.maxQueue.Round(modelStep), r.rejectionCount)
}

func newModelCluster() *modelCluster {
	parameters := ledger.Parameters{ShardCount: 1, OrdererFaults: 1}
	c := &modelCluster{conditions: usualConditions, network: simnet.New(1, parameters), random: rand.New(rand.NewPCG(1, 2))}
	for _, id := range parameters.ListOrderers(ownCluster) {
		queue := NewAdmissionQueue(fetchtest.AddNode(c.network, parameters, id).Env, parameters.OrdererCount(), func() bool { return false })
		c.origins = append(c.origins, &modelOrigin{queue: queue, share: InitialCredits / 2})
	}
	c.slowdown = &NewBudget(c.origins[0].queue.env, parameters, ownCluster.Orderer(0)).NewSchedule(1, false).Slowdown
	return c
}

// restartOrigin gives an origin without submissions a new queue.
func (c *modelCluster) restartOrigin(index int) {
	c.origins[index].queue = NewAdmissionQueue(c.origins[index].queue.env, len(c.origins), func() bool { return false })
}

// runFor calls beforeStep, unless that is nil, before each modelStep.
func (c *modelCluster) runFor(duration time.Duration, beforeStep func(elapsed time.Duration)) modelResult {
	c.result = modelResult{}
	for elapsed := time.Duration(0); elapsed < duration; elapsed += modelStep {
		if beforeStep != nil {
			beforeStep(elapsed)
		}
		now := c.network.GetElapsed()
		c.sendSubmissions(now)
		c.orderBlock(now)
		c.executeBlocks(now)
		c.releaseBlocks(now)
		c.network.RunFor(modelStep)
	}
	slices.Sort(c.result.latencies)
	c.result.completedRate = int(float64(modelCallCount*len(c.result.latencies)) / duration.Seconds())
	return c.result
}

func (c *modelCluster) sendSubmissions(now time.Duration) {
	for range int(float64(c.offeredRate)*modelStep.Seconds()/modelCallCount + c.random.Float64()) {
		c.unsent = append(c.unsent, &modelSubmission{arrivedAt: now})
	}
	for len(c.unsent) > 0 {
		origin := slices.MaxFunc(c.origins[c.firstOrigin:][:c.originCount], func(a, b *modelOrigin) int {
			return a.share - a.sentCredits - (b.share - b.sentCredits)
		})
		if origin.sentCredits >= origin.share {
			return
		}
		s := &modelSubmission{origin: origin, arrivedAt: c.unsent[0].arrivedAt}
		s.Ticket = Ticket{Connection: ledger.NewClientID(1, 1), ByteCount: 3000, Credits: ledger.ComputeCredits(modelCallCount, 3000)}
		c.unsent, origin.sentCredits = c.unsent[1:], origin.sentCredits+s.Credits
		finishHold := func(isAdmitted bool) {
			if isAdmitted {
				s.admittedAt, c.unordered = c.network.GetElapsed(), append(c.unordered, s)
				return
			}
			c.unsent, c.result.rejectionCount = append(c.unsent, s), c.result.rejectionCount+1
			s.finish()
		}
		if isAdmitted := origin.queue.TryAdmit(&s.Ticket); isAdmitted || !origin.queue.TryHold(&s.Ticket, finishHold) {
			finishHold(isAdmitted)
		}
	}
}

func (s *modelSubmission) finish() {
	s.origin.queue.Remove(&s.Ticket)
	s.origin.sentCredits, s.origin.share = s.origin.sentCredits-s.Credits, int(s.origin.queue.ComputeShare(s.Connection))
}

func (c *modelCluster) orderBlock(now time.Duration) {
	block, credits := &modelBlock{height: c.height + 1, deliveredAt: now}, 0
	for ; !c.isOrderingStopped && len(c.unordered) > 0 && now-c.unordered[0].admittedAt >= c.orderingDelay; c.unordered = c.unordered[1:] {
		s := c.unordered[0]
		s.origin.queue.NoteOrdered(&s.Ticket)
		block.submissions, credits = append(block.submissions, s), credits+s.Credits
		if len(block.submissions) == ledger.MaxTransactionsPerBlock/modelCallCount/4 {
			c.unordered = c.unordered[1:]
			break
		}
	}
	if credits == 0 {
		return
	}
	transactionCount := modelCallCount * len(block.submissions)
	block.remainingTime = time.Duration(transactionCount) * time.Second / time.Duration(c.capacity)
	c.height, c.unexecuted = block.height, append(c.unexecuted, block)
	if c.slowdown.AddBlock(block.height, time.Duration(transactionCount)*30*time.Microsecond, true, nil); c.slowdown.toVoters.step > 0 {
		c.result.slowedBlockCount++
	}
	for _, origin := range c.origins {
		origin.queue.NoteDelivered(block.height, credits)
	}
}

func (c *modelCluster) executeBlocks(now time.Duration) {
	for available := modelStep; !c.isExecutorStopped && len(c.unexecuted) > 0 && available > 0; {
		block := c.unexecuted[0]
		used := min(available, block.remainingTime)
		if available, block.remainingTime = available-used, block.remainingTime-used; block.remainingTime == 0 {
			block.releaseAt = max(now+modelStep, block.deliveredAt+c.releaseDelay)
			c.unexecuted, c.executed = c.unexecuted[1:], append(c.executed, block)
		}
	}
	var queue time.Duration
	for _, block := range c.unexecuted {
		queue += block.remainingTime
	}
	c.result.maxQueue = max(c.result.maxQueue, queue)
}

func (c *modelCluster) releaseBlocks(now time.Duration) {
	for ; len(c.executed) > 0 && c.executed[0].releaseAt <= now; c.executed = c.executed[1:] {
		for _, s := range c.executed[0].submissions {
			s.finish()
			c.result.latencies = append(c.result.latencies, now-s.arrivedAt)
		}
		if c.slowdown.NoteAnswered(c.executed[0].height, nil); c.slowdown.toVoters.step > 0 {
			c.result.slowedBlockCount++
		}
		for _, origin := range c.origins {
			origin.queue.NoteAnswered(c.executed[0].height)
		}
	}
}
