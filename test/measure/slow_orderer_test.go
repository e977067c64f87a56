package measure

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
)

const (
	maxSlowOrdererRatio = 1.25
	// adaptationDuration is how long a slow orderer may affect the latency.
	adaptationDuration = 3 * time.Second
	sendDelay          = 40 * time.Millisecond
)

// ordererPositions names the duties that make an orderer matter to the latency.
var ordererPositions = []struct {
	name        string
	listTargets func(*experiment) []local.Node
}{
	{"leader", func(e *experiment) []local.Node { return []local.Node{e.findLeader()} }},
	{"voter", func(e *experiment) []local.Node { return []local.Node{e.findTopSender(0, "receipts")} }},
	{"origin", func(e *experiment) []local.Node { return []local.Node{e.findTopSender(1, "receipts")} }},
	{"source", func(e *experiment) []local.Node { return []local.Node{e.findTopSender(1, "streamed_batch")} }},
	{"three-clusters", func(e *experiment) []local.Node {
		if e.Workload.ShardCount < 3 {
			e.b.Skipf("the workload has %d shards, expected at least 3", e.Workload.ShardCount)
		}
		return []local.Node{e.findLeader(), e.findTopSender(1, "receipts"), e.findTopSender(2, "streamed_batch")}
	}},
}

// BenchmarkSlowOrderer slows down the first collection's leader, another voter, the orderer of another cluster that
// the clients prefer, or the one that a filter takes its batches from. The orderer sends late, or is stopped
// for a part of each period.
func BenchmarkSlowOrderer(b *testing.B) {
	for _, position := range ordererPositions {
		b.Run(position.name+"/late", func(b *testing.B) {
			e := prepareExperiment(b)
			delays := e.installProxies()
			e.measureSlowOrderers(position.listTargets, func(ctx context.Context, target local.Node) {
				delays[target.ID].Store(int64(sendDelay))
				<-ctx.Done()
				delays[target.ID].Store(0)
			})
		})
		for _, cycle := range []struct{ stopped, period time.Duration }{
			{10 * time.Millisecond, 20 * time.Millisecond},
			{80 * time.Millisecond, 100 * time.Millisecond},
			{900 * time.Millisecond, time.Second},
		} {
			b.Run(position.name+"/stopped-"+cycle.stopped.String()+"-of-"+cycle.period.String(), func(b *testing.B) {
				e := prepareExperiment(b)
				e.measureSlowOrderers(position.listTargets, func(ctx context.Context, target local.Node) {
					for ctx.Err() == nil {
						e.signalAndSleep(target, syscall.SIGSTOP, cycle.stopped)
						e.signalAndSleep(target, syscall.SIGCONT, cycle.period-cycle.stopped)
					}
				})
			})
		}
	}
}

func (e *experiment) signalAndSleep(target local.Node, signal syscall.Signal, duration time.Duration) {
	if err := local.SignalNodes(signal, target); err != nil {
		e.b.Error(err)
	}
	time.Sleep(duration)
}

// measureSlowOrderers runs slowDown for each target, which must return once its context ends.
func (e *experiment) measureSlowOrderers(
	listTargets func(*experiment) []local.Node, slowDown func(context.Context, local.Node),
) {
	e.start()
	faultFree := e.recordFaultFreeWindow()
	targets := listTargets(e)
	ctx, cancel := context.WithTimeout(e.b.Context(), adaptationDuration+*windowDuration+timelineStep)
	defer cancel()
	adapted := newWindow(time.Now().Add(adaptationDuration), *windowDuration)
	var faults sync.WaitGroup
	for _, target := range targets {
		faults.Go(func() { slowDown(ctx, target) })
	}
	faults.Wait()
	entries := e.finishHistory()
	e.b.Logf("p99 from the fault on: %s", formatTimeline(entries, window{faultFree.endNs, adapted.endNs}))
	reportP99Ratio(e.b, "adapted", []round{{faultFree, adapted}}, entries, selectAll, maxSlowOrdererRatio)
}

func (e *experiment) findLeader() local.Node { return e.FindLeaders()[e.Workload.Collections[0].Name] }

// findTopSender returns the orderer, other than the leader, that has sent the most bytes of messageType in the
// cluster that is shardOffset shards after the leader's.
func (e *experiment) findTopSender(shardOffset int, messageType string) local.Node {
	leader := e.findLeader()
	cluster := leader.ID.Cluster()
	cluster.Shard = (cluster.Shard + shardOffset) % e.Workload.ShardCount
	candidates := e.SelectNodes(func(node local.Node) bool {
		return node.ID.Cluster() == cluster && node.ID.Role() == ledger.RoleOrderer && node != leader
	})
	countSentBytes := func(node local.Node) uint64 {
		status, err := e.FetchStatus(node)
		require.NoError(e.b, err)
		return status.Network.Traffic[messageType].SentBytes
	}
	return slices.MaxFunc(candidates, func(a, b local.Node) int { return cmp.Compare(countSentBytes(a), countSentBytes(b)) })
}
