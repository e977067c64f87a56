package measure

import (
	"cmp"
	"flag"
	"math"
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/bench/history"
	"pinegate.example/cordon/internal/bench/workload"
	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/test/harness"
)

var (
	workloadPath   = flag.String("workload", "", "workload `file`, whose last phase is offered (default workloads/smoke.json)")
	recordScale    = flag.Float64("record-scale", 1, "`factor` for every record count")
	rate           = flag.Float64("rate", 0, "transactions per second (default: those of the last phase)")
	windowDuration = flag.Duration("window", 10*time.Second, "`duration` of each interval with or without a fault")
)

const (
	// roundCount is how often a fault-free window and a faulty one alternate.
	roundCount = 3
	// settleDuration separates a recovery from the next fault-free window.
	settleDuration = 3 * time.Second
)

func TestMain(m *testing.M) { harness.Main(m) }

// experiment is a deployment under constant load.
type experiment struct {
	*harness.Deployment
	b    *testing.B
	load *harness.Load
	// lyingNodes may be reported in the logs.
	lyingNodes []local.Node
}

// window is an interval in Unix nanoseconds.
type window struct{ startNs, endNs int64 }

func (w window) contains(timeNs int64) bool { return w.startNs <= timeNs && timeNs < w.endNs }

// round is a fault-free window and the window that starts with the fault.
type round struct{ faultFree, faulty window }

func startExperiment(b *testing.B) *experiment {
	e := prepareExperiment(b)
	e.start()
	return e
}

func prepareExperiment(b *testing.B) *experiment {
	return &experiment{Deployment: harness.Prepare(b, loadWorkload(b)), b: b}
}

// loadWorkload returns the workload that the flags select, with one endless phase.
func loadWorkload(b *testing.B) *workload.Workload {
	w, err := workload.Load(cmp.Or(*workloadPath, harness.GetRepositoryPath(b, "workloads/smoke.json")))
	if err == nil {
		w, err = w.Scale(workload.Scales{Records: *recordScale, Rate: 1, Duration: 1})
	}
	if err != nil {
		b.Fatal(err)
	}
	w.Phases = w.Phases[len(w.Phases)-1:]
	w.Phases[0].DurationSeconds, w.Phases[0].Rate = workload.MaxPhaseSeconds, cmp.Or(*rate, w.Phases[0].Rate)
	return w
}

func (e *experiment) start() {
	e.StartNodes(e.Nodes...)
	e.load = e.StartLoad()
	e.b.ReportMetric(0, "ns/op")
}

// runRounds alternates windows without and with a fault, and returns the checked history.
// injectFault returns the function that removes the fault.
func (e *experiment) runRounds(injectFault func(roundIndex int) (removeFault func())) (rounds []round, entries []*history.Entry) {
	recordWindow := func(startTime time.Time) window {
		time.Sleep(*windowDuration)
		return window{startTime.UnixNano(), time.Now().UnixNano()}
	}
	for roundIndex := range roundCount {
		e.load.WaitForReceipts()
		time.Sleep(settleDuration)
		faultFree := recordWindow(time.Now())
		// Arrivals that are open when the fault begins belong to the faulty window.
		startTime := time.Now()
		time.Sleep(time.Second)
		removeFault := injectFault(roundIndex)
		rounds = append(rounds, round{faultFree, recordWindow(startTime)})
		// The recovery must not delay the window's last arrivals.
		time.Sleep(time.Second)
		removeFault()
	}
	return rounds, e.finishHistory()
}

// finishHistory ends the load, and returns the checked history.
func (e *experiment) finishHistory() (entries []*history.Entry) {
	e.load.FinishAndCheck(e.lyingNodes...)
	if err := history.ReadFile(e.b.Context(), e.load.HistoryPath, func(_ int, entry *history.Entry) error {
		entries = append(entries, entry)
		return nil
	}); err != nil {
		e.b.Fatal(err)
	}
	return entries
}

// fault is a way to take nodes out of service and to bring them back.
type fault struct {
	name           string
	inject, remove func(*harness.Deployment, ...local.Node)
}

var (
	killFault  = fault{"killed", (*harness.Deployment).KillNodes, (*harness.Deployment).StartNodes}
	pauseFault = fault{"paused", (*harness.Deployment).PauseNodes, (*harness.Deployment).ResumeNodes}
)

func (e *experiment) injectFault(f fault, nodes []local.Node) (removeFault func()) {
	f.inject(e.Deployment, nodes...)
	return func() { f.remove(e.Deployment, nodes...) }
}

// listTargetsInEveryTier returns the leader, one executor and one filter of every cluster.
func (e *experiment) listTargetsInEveryTier() []local.Node {
	targets := e.FindClusterLeaders()
	for index, cluster := range e.ListClusters() {
		targets = append(targets, e.GetNode(cluster.Executor(0)), e.GetNode(cluster.Filter(index%(e.Spec.FilterFaults+1), 0)))
	}
	return targets
}

// computeP99 returns the p99 latency, in milliseconds, of the selected arrivals in w.
func computeP99(entries []*history.Entry, w window, isSelected func(*history.Entry) bool) float64 {
	var latenciesNs []int64
	for _, entry := range entries {
		if w.contains(entry.ScheduledNs) && isSelected(entry) {
			latenciesNs = append(latenciesNs, entry.CompletedNs-entry.ScheduledNs)
		}
	}
	if len(latenciesNs) == 0 {
		return math.NaN()
	}
	slices.Sort(latenciesNs)
	return float64(latenciesNs[(len(latenciesNs)*99+99)/100-1]) / 1e6
}

func selectAll(*history.Entry) bool { return true }

// reportFigure reports value, and fails the benchmark if it exceeds limit.
func reportFigure(b *testing.B, value, limit float64, unit string) {
	b.Helper()
	b.ReportMetric(value, unit)
	if value > limit {
		b.Errorf("%s is %.2f, expected at most %v", unit, value, limit)
	}
}
