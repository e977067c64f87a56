package harness

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"pinegate.example/cordon/internal/bench"
	"pinegate.example/cordon/internal/bench/check"
	"pinegate.example/cordon/internal/bench/history"
	"pinegate.example/cordon/internal/bench/load"
	"pinegate.example/cordon/internal/bench/workload"
	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/internal/require"
)

// newArrivalCount is how many later arrivals WaitForReceipts covers in each flow.
const newArrivalCount = 20

// Flow is the transactions that one company's clients submit to one collection.
type Flow struct{ Collection, Company string }

// Load is the deployment's workload, running in the background through the SDK.
type Load struct {
	// HistoryPath is complete after FinishAndCheck.
	HistoryPath string

	deployment *Deployment
	tracker    *tracker
	endPhases  chan struct{}
	// ended is closed once runError is set.
	ended    chan struct{}
	runError error
}

// StartLoad starts the workload. No arrival is dropped, however long an outage lasts.
func (d *Deployment) StartLoad() *Load {
	d.t.Helper()
	l := &Load{HistoryPath: filepath.Join(d.Directory, "history.jsonl"), deployment: d, endPhases: make(chan struct{}), ended: make(chan struct{})}
	file, err := os.Create(l.HistoryPath)
	require.NoError(d.t, err)
	clients, err := bench.OpenClients(d.Workload, d.Deployment)
	require.NoError(d.t, err)
	l.tracker = &tracker{submitter: clients, companies: d.Workload.Companies, hasReceipt: map[Flow][]bool{}}
	go func() {
		options := load.Options{MaxOpenCount: math.MaxInt32, DrainTimeout: Timeout, EndPhases: l.endPhases}
		err := load.Run(d.t.Context(), d.Workload, l.tracker, file, options)
		l.runError = errors.Join(err, clients.Close(), file.Close())
		close(l.ended)
	}()
	d.t.Cleanup(func() { <-l.ended })
	return l
}

// WaitForReceipts waits until every arrival so far, and several later ones of each flow, have a receipt.
func (l *Load) WaitForReceipts() {
	l.deployment.t.Helper()
	l.WaitForReceiptsOf(func(Flow) bool { return true })
}

// WaitForReceiptsOf is WaitForReceipts for the selected flows.
func (l *Load) WaitForReceiptsOf(isSelected func(Flow) bool) {
	t := l.deployment.t
	t.Helper()
	expectedCounts := map[Flow]int{}
	for _, collection := range l.deployment.Workload.Collections {
		for _, member := range collection.Members {
			if flow := (Flow{collection.Name, member}); isSelected(flow) {
				arrivalCount, _ := l.tracker.countArrivals(flow)
				expectedCounts[flow] = arrivalCount + newArrivalCount
			}
		}
	}
	WaitUntil(t, func() (err error) {
		select {
		case <-l.ended:
			t.Fatalf("the load ended early: %v", l.runError)
		default:
		}
		for flow, expectedCount := range expectedCounts {
			if _, completedCount := l.tracker.countArrivals(flow); completedCount < expectedCount {
				err = errors.Join(err, fmt.Errorf("arrival %d of %d in %+v has no receipt", completedCount+1, expectedCount, flow))
			}
		}
		return err
	})
}

// FinishAndCheck calls Finish, and then requires convergence and CheckLogs(exemptNodes...).
func (l *Load) FinishAndCheck(exemptNodes ...local.Node) {
	l.deployment.t.Helper()
	l.Finish()
	l.deployment.WaitForConvergence()
	l.deployment.CheckLogs(exemptNodes...)
}

// Stop ends the arrivals, drains them and reads the written keys back.
func (l *Load) Stop() {
	l.deployment.t.Helper()
	close(l.endPhases)
	<-l.ended
	require.NoError(l.deployment.t, l.runError)
}

// Finish calls Stop, and requires a passing history.
func (l *Load) Finish() {
	d := l.deployment
	d.t.Helper()
	l.Stop()
	_, err := bench.CheckFile(d.t.Context(), d.Workload, l.HistoryPath, check.Options{})
	require.NoError(d.t, err)
}

// tracker is a load.Submitter that records which arrivals have a receipt.
type tracker struct {
	submitter load.Submitter
	companies []string
	mutex     sync.Mutex
	// hasReceipt has, by flow, one element per arrival.
	hasReceipt map[Flow][]bool
}

func (t *tracker) Submit(ctx context.Context, arrival *workload.Arrival, onDone func(load.Outcome)) {
	flow := Flow{arrival.Collection.Name, t.companies[arrival.Client.CompanyIndex]}
	t.mutex.Lock()
	index := len(t.hasReceipt[flow])
	t.hasReceipt[flow] = append(t.hasReceipt[flow], false)
	t.mutex.Unlock()
	t.submitter.Submit(ctx, arrival, func(outcome load.Outcome) {
		t.mutex.Lock()
		t.hasReceipt[flow][index] = outcome.Status == history.Applied || outcome.Status == history.Refused
		t.mutex.Unlock()
		onDone(outcome)
	})
}

// countArrivals also returns the number of arrivals before the first one without a receipt.
func (t *tracker) countArrivals(flow Flow) (arrivalCount, completedCount int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	arrivalCount = len(t.hasReceipt[flow])
	if completedCount = slices.Index(t.hasReceipt[flow], false); completedCount < 0 {
		completedCount = arrivalCount
	}
	return arrivalCount, completedCount
}
