package scenarios

import (
	"errors"
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

// partnerView is what b, which shares only a+b with the hub, observes.
type partnerView struct {
	requestCount, complaintCount int
	highestStep                  uint32
	medianLatency                time.Duration
}

// observeHub runs the hub a, which serves b in a+b and b's rivals in 15 other collections. Its orderers need 1 ms for each event.
// The rivals write once in rivalPeriod, unless that is zero. dropsRequests keeps the hub's requests of a block interval from b.
// Otherwise the run ends at the first request.
func observeHub(t *testing.T, rivalPeriod time.Duration, dropsRequests bool) (view partnerView) {
	const step, duration = 10 * time.Millisecond, 3 * time.Second
	topology := newSpeedTopology(1, append(listHubCollections("c", "d", "e", "f"), "a+b")...)
	s := newScenario(t, 0, topology)
	hub, partner, pair := s.Topology.GetCompanyID("a"), s.Topology.GetCompanyID("b"), s.FindCollection("a+b")
	rivalCollections := slices.DeleteFunc(slices.Clone(s.Collections), func(c *ledger.Collection) bool { return c.HasMember(partner) })
	s.startOnVirtualMachines()
	for _, id := range s.Parameters.ListOrderers(ledger.ClusterID{Company: hub}) {
		s.GetNode(id).Host.SetCPU(simnet.CPU{EventCost: time.Millisecond})
	}
	requestCount, complaintCount := s.countMessages(func(from, to ledger.NodeID, message *wire.Message) bool {
		if from.Cluster().Company != hub || to.Cluster().Company != partner {
			return false
		}
		view.highestStep = max(view.highestStep, message.GetBlockInterval().GetStep())
		return message.GetBlockInterval().GetStep() > 0
	}), s.countComplaints(pair)
	s.isDropped = func(to ledger.NodeID, message *wire.Message) bool {
		return dropsRequests && to.Cluster().Company == partner && message.GetBlockInterval() != nil
	}
	var writes []*sim.Transaction
	for elapsed := time.Duration(0); elapsed < duration && (dropsRequests || *requestCount == 0); elapsed += step {
		if elapsed%(20*step) == 0 {
			writes = append(writes, s.submitAdd(partner, pair, 0))
		}
		if rivalPeriod > 0 && elapsed%rivalPeriod < step {
			collection := rivalCollections[int(elapsed/rivalPeriod)%len(rivalCollections)]
			s.submitAdd(collection.Committee[1].Company, collection, 0)
		}
		s.runFor(step)
	}
	var latencies []time.Duration
	for _, write := range writes {
		latency := duration // A write without a receipt ranks last.
		if write.Receipt != nil {
			latency = time.Duration(write.Entry.CompletedNs - write.Entry.ScheduledNs)
		}
		latencies = append(latencies, latency)
	}
	slices.Sort(latencies)
	view = partnerView{*requestCount, *complaintCount, view.highestStep, latencies[len(latencies)/2]}
	t.Logf("rivalPeriod=%v dropsRequests=%v: %+v", rivalPeriod, dropsRequests, view)
	return view
}

func TestKnownBugRequestedIntervalRevealsRivalsVolume(t *testing.T) {
	t.Parallel()
	if observeHub(t, 0, false).requestCount > 0 {
		t.Fatal("the hub requests a block interval from b without the rivals' load")
	}
	var violation error
	if observeHub(t, 10*time.Millisecond, false).requestCount > 0 {
		violation = errors.New("the hub requests a block interval from b only under the rivals' load")
	}
	require.ExpectFailure(t, violation, "only under the rivals' load")
}

// A load that causes a request also shows in b's own latency, if b gets no request. See journal/bugs/leaks/requested-interval-reveals-rivals-volume.md.
func TestRequestedIntervalShowsOnlyOverloadThatLatencyShows(t *testing.T) {
	t.Parallel()
	idle, light, overloaded := observeHub(t, 0, true), observeHub(t, 200*time.Millisecond, true), observeHub(t, 10*time.Millisecond, true)
	if light.requestCount > 0 {
		t.Errorf("the hub sends %d requests under a light load", light.requestCount)
	}
	if overloaded.requestCount == 0 || overloaded.medianLatency < 3*idle.medianLatency {
		t.Errorf("b observes %+v under the overload, and %+v without it", overloaded, idle)
	}
	// The latency also separates the loads that the request's value separates.
	// The loads between the lowest and the highest step are a narrow range, which moves with the sizes of messages.
	var moderate partnerView
	for period := 35 * time.Millisecond; period <= 41*time.Millisecond && (moderate.highestStep == 0 || moderate.highestStep >= overloaded.highestStep); period += 2 * time.Millisecond {
		moderate = observeHub(t, period, true)
	}
	if moderate.highestStep == 0 || moderate.highestStep >= overloaded.highestStep ||
		moderate.medianLatency <= light.medianLatency || 3*moderate.medianLatency > overloaded.medianLatency {
		t.Errorf("b observes %+v under a moderate overload, %+v under a light load and %+v under a heavy one", moderate, light, overloaded)
	}
}
