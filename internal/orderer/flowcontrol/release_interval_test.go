package flowcontrol

import (
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

// releaseLoad is a collection whose blocks have one transaction, and are released after latency.
type releaseLoad struct {
	*Schedule
	blockPeriod, latency time.Duration
	voters               []ledger.NodeID
	deliveryTimes        []time.Time
}

// newReleaseLoad adds a collection with partner, which may be the own company.
func newReleaseLoad(b *Budget, partner ledger.CompanyID, blockPeriod, latency time.Duration) *releaseLoad {
	s := b.NewSchedule(ledger.CollectionID(len(b.schedules)+1), partner != ownCluster.Company)
	s.SetMembers([]ledger.CompanyID{ownCluster.Company, partner})
	s.Slowdown.HasCollectionIntervals = true
	return &releaseLoad{Schedule: s, blockPeriod: blockPeriod, latency: latency, voters: b.parameters.ListOrderers(ledger.ClusterID{Company: partner})}
}

func runReleaseLoads(b *Budget, duration time.Duration, loads ...*releaseLoad) {
	env := b.env.(*clockEnv)
	for index := range duration / time.Millisecond {
		env.advanceClock(time.Millisecond)
		for _, l := range loads {
			if index%(l.blockPeriod/time.Millisecond) == 0 {
				l.deliveryTimes = append(l.deliveryTimes, env.now)
				l.NoteActivity()
				l.NoteDelivered(&ledger.Header{Header: wire.Header{Sections: []*wire.SectionSummary{{TransactionCount: 1}}}}, 1, 1)
				l.Slowdown.AddBlock(uint64(len(l.deliveryTimes)), 0, true, l.voters)
			}
			if answered := l.Slowdown.window.answeredHeight; int(answered) < len(l.deliveryTimes) && env.now.Sub(l.deliveryTimes[answered]) >= l.latency {
				l.Slowdown.NoteAnswered(answered+1, l.voters)
			}
		}
		if index%(probePeriod/time.Millisecond) == 0 {
			b.probeDueAt = env.now
			b.updateInterval()
		}
	}
}

func (l *releaseLoad) requireRequest(t *testing.T, expected time.Duration) {
	t.Helper()
	if actual := l.Slowdown.interval.toVoters.step.getInterval(); actual != expected {
		t.Fatalf("collection %d requests %v, expected %v", l.Slowdown.collection, actual, expected)
	}
}

// A partner makes its own collection late with expensive calls, or keeps it punctual. No core is short.
func TestRequestForLateCollectionRevealsNoOtherActivity(t *testing.T) {
	const period, rival = 20 * time.Millisecond, ledger.CompanyID(3)
	listMessages := func(latency time.Duration, otherMember ledger.CompanyID, otherLatency time.Duration) []string {
		b, env := newTestBudget()
		env.disconnected = []ledger.NodeID{ownCluster.Orderer(1)}
		shared, other := newReleaseLoad(b, partnerCluster.Company, period, latency), newReleaseLoad(b, otherMember, period, otherLatency)
		if otherLatency == 0 {
			runReleaseLoads(b, 4*time.Second, shared)
		} else {
			runReleaseLoads(b, 4*time.Second, shared, other)
		}
		return env.transcripts[partnerCluster.Orderer(0)]
	}
	for _, latency := range []time.Duration{10 * time.Millisecond, time.Second} {
		expected := listMessages(latency, rival, 0)
		if (len(expected) > 0) != (latency == time.Second) {
			t.Fatalf("at a latency of %v, the partner got the messages %v", latency, expected)
		}
		for _, otherMember := range []ledger.CompanyID{ownCluster.Company, rival} {
			for _, otherLatency := range []time.Duration{10 * time.Millisecond, 500 * time.Millisecond} {
				if actual := listMessages(latency, otherMember, otherLatency); !slices.Equal(actual, expected) {
					t.Errorf("beside a collection with company %d and a latency of %v, the partner got %v, expected %v", otherMember, otherLatency, actual, expected)
				}
			}
		}
	}
}

func TestIntervalFollowsLateReleasesIfItSavesBlocks(t *testing.T) {
	for name, test := range map[string]struct{ blockPeriodMs, latencyMs, expectedMs int }{
		"punctual":            {10, 110, 0},
		"late":                {10, 145, 62},
		"late and small":      {60, 170, 0},
		"very late and small": {60, 450, 187},
		"very late":           {10, 800, 250},
		"seconds late":        {10, 3000, 375},
		"very late and rare":  {300, 4000, 0},
	} {
		t.Run(name, func(t *testing.T) {
			b, _ := newTestBudget()
			late := newReleaseLoad(b, partnerCluster.Company, time.Duration(test.blockPeriodMs)*time.Millisecond, time.Duration(test.latencyMs)*time.Millisecond)
			punctual := newReleaseLoad(b, partnerCluster.Company, 10*time.Millisecond, maxUnloadedLatency)
			runReleaseLoads(b, 5*time.Second, late, punctual)
			late.requireRequest(t, selectStep(time.Duration(test.expectedMs+1)*time.Millisecond).getInterval())
			punctual.requireRequest(t, 0)
			late.latency = maxUnloadedLatency
			runReleaseLoads(b, 300*time.Millisecond, late, punctual)
			late.requireRequest(t, selectStep(time.Duration(test.expectedMs+1)*time.Millisecond).getInterval())
			runReleaseLoads(b, 4*time.Second, late, punctual)
			late.requireRequest(t, 0)
		})
	}
}

func TestMissingReleasesRaiseTheIntervalUntilExecutorsCountAsStopped(t *testing.T) {
	b, _ := newTestBudget()
	load := newReleaseLoad(b, partnerCluster.Company, 10*time.Millisecond, 300*time.Millisecond)
	runReleaseLoads(b, time.Second, load)
	load.requireRequest(t, 4*minInterval)
	load.latency = time.Hour
	runReleaseLoads(b, 2*time.Second, load)
	load.requireRequest(t, 12*minInterval)
	runReleaseLoads(b, 2*MaxInterval, load)
	load.requireRequest(t, 0)
}

func TestOneStallOfTheReleasesCausesNoRequest(t *testing.T) {
	b, env := newTestBudget()
	load := newReleaseLoad(b, partnerCluster.Company, 10*time.Millisecond, 40*time.Millisecond)
	runReleaseLoads(b, time.Second, load)
	load.latency = time.Hour
	runReleaseLoads(b, 200*time.Millisecond, load)
	load.latency = 40 * time.Millisecond
	if runReleaseLoads(b, time.Second, load); len(env.transcripts) > 0 {
		t.Errorf("the orderer sent %v, expected nothing", env.transcripts)
	}
}

func TestRequestForAllCollectionsReplacesShorterOnes(t *testing.T) {
	b, env := newTestBudget()
	for _, index := range []int{1, 2} {
		require.NoError(t, b.HandleInterval(ownCluster.Orderer(index), &wire.BlockInterval{Step: uint32(selectStep(time.Second)), IsMeasurement: true}))
	}
	load := newReleaseLoad(b, partnerCluster.Company, 10*time.Millisecond, time.Second)
	runReleaseLoads(b, 3*time.Second, load)
	if messages := env.transcripts[partnerCluster.Orderer(0)]; len(messages) != 1 {
		t.Errorf("a voter got %v, expected only the request for all collections", messages)
	}
}

// A new voter that lacked the request would blame the leader for obeying it.
func TestNewVotersGetTheRunningRequestAtOnce(t *testing.T) {
	b, env := newTestBudget()
	load := newReleaseLoad(b, partnerCluster.Company, 10*time.Millisecond, 300*time.Millisecond)
	runReleaseLoads(b, time.Second, load)
	load.voters = b.parameters.ListOrderers(ledger.ClusterID{Company: 3})
	if runReleaseLoads(b, 50*time.Millisecond, load); len(env.transcripts[load.voters[0]]) != 1 {
		t.Errorf("a new voter got %v, expected one request", env.transcripts[load.voters[0]])
	}
}

// A voter of v0.4.0 would replace a leader that obeys the interval.
func TestEarlierFormatRequestsNoCollectionInterval(t *testing.T) {
	b, _ := newTestBudget()
	load := newReleaseLoad(b, partnerCluster.Company, 10*time.Millisecond, 300*time.Millisecond)
	load.Slowdown.HasCollectionIntervals = false
	runReleaseLoads(b, time.Second, load)
	load.requireRequest(t, 0)
}

func TestCollectionIntervalNeedsAQuorumAndAppliesToNoOther(t *testing.T) {
	b, _ := newTestBudget()
	schedule, other := addSchedules(b, 1, partnerCluster.Company), addSchedules(b, 1, partnerCluster.Company)
	for index, expected := range []struct{ obeyed, tolerated time.Duration }{{0, 0}, {0, time.Second}, {time.Second, time.Second}} {
		require.NoError(t, schedule.Slowdown.HandleRequest(partnerCluster.Orderer(index), &wire.BudgetRequest{IntervalStep: 11}))
		requireIntervals(t, schedule, expected.obeyed, expected.tolerated)
		requireIntervals(t, other, 0, 0)
	}
}
