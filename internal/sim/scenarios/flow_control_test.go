package scenarios

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/orderer/flowcontrol"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/wire"
)

// A submission of a creditLoad has readsPerSubmission transactions. Its executors complete at most executorCapacity a second.
const readsPerSubmission, executorSlowdown, executorCapacity = 25, 12, 2777

// creditLoad offers reads to the first cluster, and keeps them within the orderers' shares as the SDK does.
type creditLoad struct {
	*rawClient
	collection *ledger.Collection
	// unsent holds the arrival times of the submissions that wait for a share.
	unsent          []time.Duration
	sent            map[ledger.SubmissionID]sentSubmission
	credits, shares [4]int
	sentCount       int
	report          loadReport
}

type sentSubmission struct {
	arrivedAt time.Duration
	credits   int
}

type loadReport struct {
	completedRate, rejectionCount, slowdownCount int
	latencies                                    []time.Duration
}

func (r loadReport) getLatency(percentile int) time.Duration {
	return r.latencies[(len(r.latencies)-1)*percentile/100]
}

func (r loadReport) String() string {
	return fmt.Sprintf("%d tx/s, p50 %v, p99 %v, %d rejections, %d requests of a slowdown",
		r.completedRate, r.getLatency(50), r.getLatency(99), r.rejectionCount, r.slowdownCount)
}

func startCreditLoad(t *testing.T) *creditLoad {
	require.SkipIfShort(t)
	t.Parallel()
	s := newScenario(t, 0, newSpeedTopology(1, "a"))
	s.startOnVirtualMachines()
	s.setCPUs(ledger.RoleExecutor, simnet.NewCPU(2, executorSlowdown))
	observers := s.SendObservers
	l := &creditLoad{rawClient: s.newRawClient(1, 0), collection: s.FindCollection("a"), sent: map[ledger.SubmissionID]sentSubmission{}}
	s.SendObservers = append(slices.Clip(observers), func(_, _ ledger.NodeID, message *wire.Message) {
		if message.GetBudgetRequest().GetStep() > 0 {
			l.report.slowdownCount++
		}
	})
	for index := range l.shares {
		l.shares[index] = flowcontrol.InitialCredits / 2
	}
	l.script.OnMessage = l.handleMessage
	return l
}

func (l *creditLoad) handleMessage(from ledger.NodeID, message *wire.Message) {
	removeSent := func(id []byte) (arrivedAt time.Duration) {
		removed := l.sent[ledger.SubmissionID(id)]
		delete(l.sent, ledger.SubmissionID(id))
		l.credits[from.Index()] -= removed.credits
		return removed.arrivedAt
	}
	if rejection := message.GetRejection(); rejection != nil {
		l.unsent, l.report.rejectionCount = append(l.unsent, removeSent(rejection.SubmissionId)), l.report.rejectionCount+1
	}
	for _, answer := range submission.ListAnswers(message) {
		l.requireTrue(message.CreditShare > 0, "receipts of %s have no share", from)
		l.shares[from.Index()] = int(message.CreditShare)
		l.report.latencies = append(l.report.latencies, l.Network.GetElapsed()-removeSent(answer.SubmissionId))
	}
}

func (l *creditLoad) sendSubmission(ordererIndex int) {
	draft := l.newDraft(fmt.Sprint(l.sentCount), newRead(0, l.findKey(0)))
	draft.Transactions = slices.Repeat(draft.Transactions, readsPerSubmission)
	draft.ResultBytes = slices.Repeat([]int{0}, readsPerSubmission)
	sealed := l.sealDraft(l.collection, draft)
	credits := ledger.ComputeCredits(readsPerSubmission, len(sealed.Encoded))
	l.sent[sealed.ID], l.unsent, l.sentCount = sentSubmission{l.unsent[0], credits}, l.unsent[1:], l.sentCount+1
	l.credits[ordererIndex] += credits
	body := &wire.Message_Submission{Submission: sealed.Encoded}
	l.script.Env.Send(&wire.Message{Collection: uint64(l.collection.ID), Body: body}, firstCluster.Orderer(ordererIndex))
}

// offerRate reports the submissions that are answered meanwhile. It drops those that have not been sent at its end.
func (l *creditLoad) offerRate(ratePerSecond int, duration time.Duration) loadReport {
	l.report = loadReport{}
	period := readsPerSubmission * time.Second / time.Duration(ratePerSecond)
	for range duration / period {
		l.unsent = append(l.unsent, l.Network.GetElapsed())
		for index := range l.shares {
			for len(l.unsent) > 0 && l.credits[index] < l.shares[index] {
				l.sendSubmission(index)
			}
		}
		l.runFor(period)
	}
	slices.Sort(l.report.latencies)
	l.unsent, l.report.completedRate = nil, int(float64(readsPerSubmission*len(l.report.latencies))/duration.Seconds())
	l.t.Logf("%d tx/s offered: %v", ratePerSecond, l.report)
	return l.report
}

func TestOverloadKeepsTheExecutorsBusyBehindTheFiltersDelay(t *testing.T) {
	l := startCreditLoad(t)
	l.offerRate(executorCapacity/3, 5*time.Second)
	for range 3 {
		report := l.offerRate(3*executorCapacity, 5*time.Second)
		l.requireTrue(report.completedRate > executorCapacity*8/10 && report.slowdownCount == 0, "under overload: %v", report)
	}
	l.offerRate(executorCapacity/3, 10*time.Second)
	report := l.offerRate(executorCapacity/3, 2*time.Second)
	l.requireTrue(report.getLatency(99) < 300*time.Millisecond, "10 s after the overload: %v", report)
}

func TestExecutorsThatStallForAThirdOfTheTimeCostNoLoad(t *testing.T) {
	const rate = executorCapacity * 4 / 10
	l := startCreditLoad(t)
	l.offerRate(rate, 3*time.Second)
	for _, n := range l.ListNodes(func(n *sim.Node) bool { return n.ID.Role() == ledger.RoleExecutor }) {
		n.Host.StallRandomly(50*time.Millisecond, 400*time.Millisecond, 1.0/3)
	}
	report := l.offerRate(rate, 20*time.Second)
	l.requireTrue(report.completedRate > rate*95/100 && report.getLatency(99) < 1500*time.Millisecond && report.rejectionCount+report.slowdownCount == 0, "%v", report)
}
