package lanes_test

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/lanes"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

var (
	parameters = ledger.Parameters{ShardCount: 3, OrdererFaults: 1}
	lane       = ledger.ClusterID{Company: 1, Shard: 1}
	origin     = ledger.ClusterID{Company: 2, Shard: 1}.Orderer(0)
	startTime  = time.Unix(1_800_000_000, 0)
)

func acceptAll(ledger.NodeID, uint64) bool { return true }

func newSummary(number byte, origin ledger.NodeID) *ledger.BatchSummary {
	return &ledger.BatchSummary{Digest: ledger.Hash{number}, Origin: origin, Section: origin.Cluster().Shard, TransactionCount: 1}
}

func addReports(table *lanes.ReportTable, summary *ledger.BatchSummary, indexes ...int) {
	for _, index := range indexes {
		table.AddReport(lanes.Report{Reporter: lane.Orderer(index), Summary: summary})
	}
}

func checkComplete(t *testing.T, table *lanes.ReportTable, summary *ledger.BatchSummary, isExpected bool) {
	t.Helper()
	if tally := table.FindComplete(summary.Digest, acceptAll); (tally != nil) != isExpected || tally != nil && !tally.Summary.IsEqual(summary) {
		t.Errorf("the complete tally of batch %d is %+v, expected one: %t", summary.Digest[0], tally, isExpected)
	}
}

func TestOnlyEqualReportsOfOneClusterAddUp(t *testing.T) {
	table, summary, falseSummary := lanes.NewReportTable(parameters, 8), newSummary(1, origin), newSummary(1, origin)
	falseSummary.Minimums = []ledger.Minimum{{Collection: 1, Position: 1}}
	addReports(table, falseSummary, 0)
	addReports(table, summary, 0, 1, 1, 2)
	table.AddReport(lanes.Report{Reporter: ledger.ClusterID{Company: 1, Shard: 2}.Orderer(3), Summary: summary})
	checkComplete(t, table, summary, false)
	addReports(table, summary, 3)
	checkComplete(t, table, summary, true)
	table.RemoveReporter(ledger.ClusterID{Company: 1, Shard: 2}.Orderer(3))
	checkComplete(t, table, summary, true)
	table.RemoveReporter(lane.Orderer(3))
	checkComplete(t, table, summary, false)
}

func TestReportQuotaIsPerReporterAndOrigin(t *testing.T) {
	table, other := lanes.NewReportTable(parameters, 2), newSummary(4, origin.Cluster().Orderer(1))
	for number := range byte(3) {
		addReports(table, newSummary(number, origin), 0, 1, 2)
		checkComplete(t, table, newSummary(number, origin), number < 2)
	}
	addReports(table, other, 0, 1, 2)
	checkComplete(t, table, other, true)
	table.RemoveBatch(ledger.Hash{0})
	table.RemoveFinished(func(summary *ledger.BatchSummary) bool { return summary.Digest[0] == 1 })
	for number := byte(2); number < 4; number++ {
		addReports(table, newSummary(number, origin), 0, 1, 2)
		checkComplete(t, table, newSummary(number, origin), true)
	}
}

func TestReporterThatNamesManyOriginsGetsReducedQuotas(t *testing.T) {
	const maxReportCount, fullAccountCount = 8, 4
	table, number := lanes.NewReportTable(parameters, maxReportCount), byte(0)
	for range 2 {
		for company := range ledger.CompanyID(2 * fullAccountCount) {
			for index := range maxReportCount {
				summary := newSummary(number, ledger.ClusterID{Company: company + 1, Shard: lane.Shard}.Orderer(0))
				number++
				addReports(table, summary, 0, 1, 2)
				checkComplete(t, table, summary, company < fullAccountCount || index == 0)
			}
		}
		table.RemoveFinished(func(*ledger.BatchSummary) bool { return true })
	}
}

func TestStoredHeightsAndReportsAddUp(t *testing.T) {
	table, statuses, summary := lanes.NewReportTable(parameters, 8), lanes.NewStatusTable(parameters, 1), newSummary(1, origin)
	addReports(table, summary, 0, 1)
	statuses.SetStatus(lane.Orderer(1), lanes.Status{StoredHeight: 9})
	statuses.SetStatus(lane.Orderer(2), lanes.Status{StoredHeight: 5})
	for height, isExpected := range map[uint64]bool{5: true, 6: false} {
		if isStored := table.IsStored(lane.Shard, summary.Digest, statuses.ListStorers(lane.Shard, height), acceptAll); isStored != isExpected {
			t.Errorf("IsStored at height %d is %t", height, isStored)
		}
	}
	if table.IsStored(2, summary.Digest, statuses.ListStorers(lane.Shard, 5), acceptAll) {
		t.Error("the reports of shard 1 count for shard 2")
	}
	if statuses.RemoveStatus(lane.Orderer(2)); statuses.ListStorers(lane.Shard, 5) != 1<<1 {
		t.Error("a status outlives its connection")
	}
}

func TestLaneCannotReportWithoutQuorum(t *testing.T) {
	const height = 2 * ledger.BatchLifetimeBlocks
	healthy := lanes.Status{StoredHeight: height - 1, IsReporting: true}
	for name, test := range map[string]struct {
		status     *lanes.Status
		elapsed    time.Duration
		isExpected bool
	}{
		"healthy":    {&healthy, lanes.SilenceTimeout, true},
		"unanswered": {nil, lanes.SilenceTimeout / 2, true},
		"silent":     {nil, lanes.SilenceTimeout, false},
		"recovering": {&lanes.Status{StoredHeight: height}, 0, false},
		"lagging":    {&lanes.Status{StoredHeight: 1, IsReporting: true}, 0, false},
	} {
		statuses := lanes.NewStatusTable(parameters, 1)
		if len(statuses.StartRequest(lane.Shard, startTime)) != 4 || statuses.StartRequest(lane.Shard, startTime.Add(lanes.RequestPeriod/2)) != nil {
			t.Fatal("StartRequest does not return the cluster exactly once per RequestPeriod")
		}
		statuses.SetStatus(lane.Orderer(1), healthy)
		statuses.SetStatus(lane.Orderer(2), healthy)
		if test.status != nil {
			statuses.SetStatus(lane.Orderer(3), *test.status)
		}
		isLinkDown := func(id ledger.NodeID) bool { return id.Index() == 0 }
		if canReport := statuses.CanReport(lane.Shard, height, isLinkDown, startTime.Add(test.elapsed)); canReport != test.isExpected {
			t.Errorf("with a disconnected and a %s orderer, CanReport is %t", name, canReport)
		}
	}
}

func TestRouteHasHysteresis(t *testing.T) {
	const busyBytesPerSecond, voterCount, blocksPerSecond = 1_000_000, 11, 20
	var router lanes.Router
	now := startTime
	for _, step := range []struct {
		shardBytesPerSecond, crossBytesPerSecond, transactionBytes uint32
		isExpected                                                 bool
	}{{40_000, 40_000, 100, false}, {1_000_000, 0, 50_000, false}, {60_000, 60_000, 100, true}, {60_000, 0, 100, true}, {40_000, 0, 100, false}} {
		for range blocksPerSecond {
			now = now.Add(time.Second / blocksPerSecond)
			header := &ledger.Header{}
			header.TimestampNs = now.UnixNano()
			for _, rate := range []uint32{step.shardBytesPerSecond, 0, step.crossBytesPerSecond} {
				header.Sections = append(header.Sections, &wire.SectionSummary{ByteCount: rate / blocksPerSecond, TransactionCount: rate / blocksPerSecond / step.transactionBytes})
			}
			router.NoteDelivered(header, voterCount, busyBytesPerSecond)
		}
		if router.IsBusy() != step.isExpected {
			t.Errorf("after %+v, IsBusy is %t", step, router.IsBusy())
		}
	}
}

func TestOnlyAnHonestNoticeRotatesRelay(t *testing.T) {
	var router lanes.Router
	for step, test := range []struct {
		index          int
		elapsed        time.Duration
		expectedOffset int
	}{{0, 0, 0}, {0, time.Second, 0}, {1, time.Minute, 0}, {2, time.Minute, 1}, {0, time.Minute, 1}, {1, time.Minute, 1}} {
		router.NoteMissedBatch(lane.Orderer(test.index), lane, parameters.OrdererFaults, startTime.Add(test.elapsed))
		if offset := router.GetRelayOffset(lane); offset != test.expectedOffset {
			t.Errorf("after notice %d the offset is %d, expected %d", step, offset, test.expectedOffset)
		}
	}
}

// The lane and the seat can each have a faulty orderer.
func TestNoticesOfLaneAndSeatAreCountedSeparately(t *testing.T) {
	var router lanes.Router
	seat := ledger.ClusterID{Company: lane.Company, Shard: lane.Shard + 1}
	for step, notifier := range []ledger.NodeID{lane.Orderer(0), seat.Orderer(1), seat.Orderer(2)} {
		router.NoteMissedBatch(notifier, lane, parameters.OrdererFaults, startTime)
		if offset, expected := router.GetRelayOffset(lane), step/2; offset != expected || router.GetRelayOffset(seat) != 0 {
			t.Errorf("after notice %d the offsets are %d and %d, expected %d and 0", step, offset, router.GetRelayOffset(seat), expected)
		}
	}
}

func TestSlowLaneMakesNoOriginDistrusted(t *testing.T) {
	var router lanes.Router
	router.NoteDelayedBlock(origin, 0, startTime)
	if !router.IsDistrusted(origin, 0, parameters, startTime) || router.IsDistrusted(origin, 0, parameters, startTime.Add(time.Minute)) {
		t.Error("one origin that has delayed a block is not distrusted for a limited time")
	}
	if router.NoteDelayedBlock(origin.Cluster().Orderer(1), 0, startTime); router.IsDistrusted(origin, 0, parameters, startTime) {
		t.Error("an origin is distrusted although f+1 of its cluster have delayed a block")
	}
}

func TestOneRelayOfSeveralOriginsIsDistrusted(t *testing.T) {
	var router lanes.Router
	relays := ledger.ClusterID{Company: origin.Cluster().Company + 1, Shard: origin.Cluster().Shard}
	for index := range parameters.OrdererCount() {
		router.NoteDelayedBlock(origin.Cluster().Orderer(index), relays.Orderer(0), startTime)
	}
	if !router.IsDistrusted(origin, relays.Orderer(0), parameters, startTime) || router.IsDistrusted(origin, relays.Orderer(1), parameters, startTime) {
		t.Error("expected distrust of exactly the relay whose batches have delayed blocks")
	}
	if router.NoteDelayedBlock(origin, relays.Orderer(1), startTime); router.IsDistrusted(origin, relays.Orderer(0), parameters, startTime) {
		t.Error("a relay is distrusted although f+1 of its cluster have delayed a block")
	}
}
