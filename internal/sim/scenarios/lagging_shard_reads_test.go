package scenarios

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

// lagLoad writes a dependency continuously, while one cluster of company 1 gets its blocks late.
type lagLoad struct {
	*scenario
	dependency, reader *ledger.Collection
	lagging            ledger.ClusterID
	writes             []*sim.Transaction
	isStopped          bool
	// otherSource is what the other shards read. lagOverride, unless it is zero, is the result of measureLag.
	otherSource *ledger.Collection
	lagOverride time.Duration
	// extraWriteDelay is what a write may take beyond its latency without a fault.
	extraWriteDelay time.Duration
}

const lagWriteInterval = 100 * time.Millisecond

// startDelayedNodes starts the nodes, and delays the messages from senders to the orderers of lagging. It submits nothing.
func (s *scenario) startDelayedNodes(dependency, reader *ledger.Collection, lagging ledger.ClusterID, lag time.Duration, senders ...ledger.ClusterID) *lagLoad {
	l := &lagLoad{scenario: s, dependency: dependency, reader: reader, lagging: lagging, otherSource: dependency}
	s.startNodes()
	for _, sender := range senders {
		for _, from := range s.Parameters.ListOrderers(sender) {
			for _, to := range s.Parameters.ListOrderers(lagging) {
				s.Network.SetConditions(s.GetNode(from).Host, s.GetNode(to).Host, simnet.Conditions{MinDelay: lag, MaxDelay: lag})
			}
		}
	}
	return l
}

// startLagLoad calls startDelayedNodes, starts the writes, and runs until the lag has built up.
func (s *scenario) startLagLoad(dependency, reader *ledger.Collection, lagging ledger.ClusterID, lag time.Duration, senders ...ledger.ClusterID) *lagLoad {
	l := s.startDelayedNodes(dependency, reader, lagging, lag, senders...)
	// More blocks in flight would exceed the window of a follower, whose lag would then grow.
	l.repeatUntilStopped(max(lagWriteInterval, lag/150), func() {
		l.writes = append(l.writes, s.submitAdd(dependency.Committee[len(dependency.Committee)-1].Company, dependency, lagging.Shard))
	})
	s.runFor(2*lag + 2*time.Second)
	return l
}

func (l *lagLoad) repeatUntilStopped(interval time.Duration, submit func()) {
	if !l.isStopped {
		submit()
		l.Network.Schedule(interval, func() { l.repeatUntilStopped(interval, submit) })
	}
}

func newLaggingShardLoad(t *testing.T, format ledger.Format, lag time.Duration) *lagLoad {
	topology := sim.NewTopology(3, 1, 0, 0, "a+b", "a")
	topology.Format, topology.CheckpointBytes = format, ledger.DefaultCheckpointBytes
	s := newScenario(t, 0, topology)
	shared, private := s.FindCollection("a+b"), s.FindCollection("a")
	return s.startLagLoad(shared, private, s.findClusterWithoutSeat(shared, private), lag, shared.Committee[0])
}

// measureLag returns the age of the first block of the dependency that the lagging cluster lacks.
// That can exceed the link's delay, since a follower fetches missing blocks in rounds.
func (l *lagLoad) measureLag() time.Duration {
	if l.lagOverride > 0 {
		return l.lagOverride
	}
	height := l.getStatus(l.lagging.Orderer(0), l.dependency).Height
	if height >= l.getTip(l.dependency).Height {
		return 0
	}
	return l.Network.Now().Sub(time.Unix(0, l.delivered[l.dependency.ID][height+1].TimestampNs))
}

// requireReadIsFresh requires that read has seen every write that was confirmed 1 s before it.
func (l *lagLoad) requireReadIsFresh(read *sim.Transaction) {
	for _, write := range l.writes {
		isEarlier := write.Receipt != nil && write.Entry.CompletedNs < read.Entry.ScheduledNs-int64(time.Second)
		l.requireTrue(!isEarlier || *read.Entry.SourcePosition >= write.Receipt.Position, "a read has the stale position %d", *read.Entry.SourcePosition)
	}
}

// checkLatencies submits reads to shard for 2 s. Until those have receipts, it also submits plain writes to shard, and reads
// to otherShards. It returns an error if the reads take much longer than the lag, or the writes longer than isWriteDelayed allows.
func (l *lagLoad) checkLatencies(shard int, isWriteDelayed bool, otherShards ...int) error {
	const period, readCount, timeout, overhead = 250 * time.Millisecond, 8, 40 * time.Second, 1500 * time.Millisecond
	complaintCount := l.countComplaints(l.reader)
	var reads, otherReads, writes []*sim.Transaction
	var lag time.Duration
	for step := 0; step < readCount || slices.ContainsFunc(reads, func(read *sim.Transaction) bool { return read.Receipt == nil }); step++ {
		if step < readCount {
			reads = append(reads, l.submitShardRead(1, l.reader, l.dependency, shard))
		} else if step == int(timeout/period) {
			return fmt.Errorf("a read has no receipt after %v, at a lag of up to %v", timeout, lag)
		}
		for _, other := range otherShards {
			otherReads = append(otherReads, l.submitShardRead(1, l.reader, l.otherSource, other))
		}
		writes = append(writes, l.submitAdd(1, l.reader, shard))
		l.runFor(period)
		lag = max(lag, l.measureLag())
	}
	l.isStopped = true
	var latencies []time.Duration
	for _, read := range reads {
		latencies = append(latencies, l.awaitReceipt(read))
		l.requireReadIsFresh(read)
	}
	slices.Sort(latencies)
	if len(otherReads) > 0 {
		latency := l.awaitMaxLatency(otherReads)
		l.requireTrue(latency <= 2*(lag+overhead), "a read of another shard took %v, at a lag of up to %v", latency, lag)
	}
	writeLatency, maxWriteLatency := l.awaitMaxLatency(writes), maxFaultFreeLatency+l.extraWriteDelay
	if isWriteDelayed {
		maxWriteLatency = lag + overhead
	}
	l.requireTrue(*complaintCount == 0, "%d complaints about the leader", *complaintCount)
	l.Network.ClearConditions()
	l.requireNoError(l.Finish())
	result := fmt.Sprintf("at a lag of up to %v, the reads took %v and the writes up to %v", lag, latencies, writeLatency)
	// An origin may reject its first read before it has seen the shard advance. That read's retry waits again.
	if l.t.Log(result); latencies[readCount/2] > lag+overhead || slices.Max(latencies) > 2*(lag+overhead) || writeLatency > maxWriteLatency {
		return errors.New(result)
	}
	return nil
}

func TestReadWaitsForLagOfShardAndDelaysNoWrite(t *testing.T) {
	for _, delay := range []time.Duration{400 * time.Millisecond, 800 * time.Millisecond, 2 * time.Second, 7 * time.Second, 15 * time.Second} {
		t.Run(delay.String(), func(t *testing.T) {
			t.Parallel()
			l := newLaggingShardLoad(t, ledger.Format4, delay)
			require.NoError(t, l.checkLatencies(l.lagging.Shard, false))
		})
	}
}

// No read can have a lower height than an earlier block's, or in format 3 than a fresh one. The shard's writes then wait too.
func TestLaggingShardExecutesReadLate(t *testing.T) {
	for _, delay := range []time.Duration{800 * time.Millisecond, 3 * time.Second} {
		t.Run(fmt.Sprint("format 3/", delay), func(t *testing.T) {
			t.Parallel()
			l := newLaggingShardLoad(t, ledger.Format3, delay)
			require.NoError(t, l.checkLatencies(l.lagging.Shard, true))
		})
		t.Run(fmt.Sprint("reads on every shard/", delay), func(t *testing.T) {
			t.Parallel()
			l := newLaggingShardLoad(t, ledger.Format4, delay)
			require.NoError(t, l.checkLatencies(l.lagging.Shard, true, (l.lagging.Shard+1)%3, (l.lagging.Shard+2)%3))
		})
	}
}

// The dependency commits without a, whose votes the reading collection needs.
func TestReadWaitsForLagOfMember(t *testing.T) {
	t.Parallel()
	const lag = 3 * time.Second
	topology := sim.NewTopology(2, 1, 0, 0, "a+b+c+d", "a+b")
	topology.CheckpointBytes = ledger.DefaultCheckpointBytes
	s := newScenario(t, 0, topology)
	all, pair := s.FindCollection("a+b+c+d"), s.FindCollection("a+b")
	s.requireTrue(all.Committee[0] != pair.Committee[0], "one cluster has both seats")
	l := s.startLagLoad(all, pair, all.Committee[0], lag, all.Committee[1:]...)
	require.NoError(t, l.checkLatencies(pair.Committee[0].Shard, false))
}

// The other shard's reads would raise the dependency's entry faster than the lagging shard reaches it.
func TestReadsOfOtherShardsDoNotStarveShardWithLongLag(t *testing.T) {
	t.Parallel()
	l := newLaggingShardLoad(t, ledger.Format4, 7*time.Second)
	require.NoError(t, l.checkLatencies(l.lagging.Shard, false, (l.lagging.Shard+1)%3))
}

// The other shard reads only a+b, whose own reads raise the entry of a+b+c.
func TestClosureOfOtherReadsDoesNotStarveShardWithLongLag(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 0, newSpeedTopology(4, "a+b+c", "a+b", "a"))
	all, pair, private := s.FindCollection("a+b+c"), s.FindCollection("a+b"), s.FindCollection("a")
	l := s.startLagLoad(all, private, s.findClusterWithoutSeat(all, pair, private), 7*time.Second, all.Committee[0])
	l.otherSource = pair
	l.repeatUntilStopped(500*time.Millisecond, func() { s.submitShardRead(2, pair, all, pair.Committee[0].Shard) })
	require.NoError(t, l.checkLatencies(l.lagging.Shard, false, private.Committee[0].Shard))
}

// Without pacing, the reading collection commits ledger.BatchLifetimeBlocks blocks within the lag.
func TestReadOfLaggingShardOutlivesBlocksOfBusyCollection(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	l := newLaggingShardLoad(t, ledger.Format4, 8*time.Second)
	l.Network.DefaultConditions, l.Network.MaxJobDelay = simnet.Conditions{MinDelay: 50 * time.Microsecond, MaxDelay: 100 * time.Microsecond}, 100*time.Microsecond
	l.repeatUntilStopped(4*time.Millisecond, func() { l.submitAdd(1, l.reader, l.reader.Committee[0].Shard) })
	l.runFor(time.Second)
	l.extraWriteDelay = 70 * time.Millisecond // The leader paces its blocks.
	blockRate := l.getTip(l.reader).Height
	l.requireTrue(8*blockRate > ledger.BatchLifetimeBlocks, "the collection commits only %d blocks per second", blockRate)
	require.NoError(t, l.checkLatencies(l.lagging.Shard, false))
}

func TestReadWaitsForLagOfExecutorsAndDelaysNoWrite(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkReadsOfLaggingExecutor(t, 0, false))
}

// A filter sends no block while its probe is unanswered.
func TestDelayedProbesDoNotLengthenReadsOfLaggingExecutor(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		require.NoError(t, checkReadsOfLaggingExecutor(t, seed, true))
	}
}

// checkReadsOfLaggingExecutor gives the executor of one shard the dependency's blocks 7 s after its orderers, and those of the reading collection at once.
func checkReadsOfLaggingExecutor(t *testing.T, seed uint64, delaysProbes bool) error {
	const lag = 7 * time.Second
	s := newScenario(t, seed, newSpeedTopology(2, "a+b", "a"))
	shared, private := s.FindCollection("a+b"), s.FindCollection("a")
	l := s.startLagLoad(shared, private, s.findClusterWithoutSeat(private), 0)
	l.lagOverride, l.extraWriteDelay = lag, 200*time.Millisecond // The orderers estimate the lag from earlier releases.
	delayedCounts := map[string]int{}
	s.Network.OnDeliver = func(from, to *simnet.Host, message *wire.Message) bool {
		if to.GetID() != l.lagging.Executor(0) || message.Collection != uint64(shared.ID) || from.GetID().Role() != ledger.RoleFilter {
			return true
		}
		if message.GetProbe() != nil && !delaysProbes {
			return true
		}
		encoded := string(wire.Encode(message))
		if delayedCounts[encoded] > 0 {
			delayedCounts[encoded]--
			return true
		}
		delayed := &wire.Message{}
		require.NoError(t, delayed.UnmarshalVT([]byte(encoded)))
		s.Network.Schedule(lag, func() {
			delayedCounts[encoded]++
			from.GetEnv().Send(delayed, to.GetID())
		})
		return l.isStopped
	}
	l.repeatUntilStopped(lagWriteInterval, func() { s.submitAdd(1, shared, l.lagging.Shard) })
	s.runFor(3 * lag)
	return l.checkLatencies(l.lagging.Shard, false)
}

// The shard has read at every block of the dependency, and then gets no further one.
func TestShardThatStopsReceivingDependencyGetsNoLateRead(t *testing.T) {
	t.Parallel()
	l := newLaggingShardLoad(t, ledger.Format3, time.Millisecond)
	for range 10 {
		l.submitShardRead(1, l.reader, l.dependency, l.lagging.Shard)
		l.runFor(lagWriteInterval)
	}
	l.isDropped = func(to ledger.NodeID, message *wire.Message) bool {
		return to.Cluster() == l.lagging && message.Collection == uint64(l.dependency.ID) && message.GetAnnouncements() == nil
	}
	l.runFor(2 * lagWriteInterval)
	l.requireOnlyReadWaits(l.submitShardRead(1, l.reader, l.dependency, l.lagging.Shard), l.reader, l.lagging.Shard)
}

// The lag exceeds ledger.MaxReadLag, so no other read would wait for this one.
func TestReadWaitsForLagOfOverOneMinute(t *testing.T) {
	t.Parallel()
	const lag = 70 * time.Second
	l := newLaggingShardLoad(t, ledger.Format4, lag)
	read := l.submitShardRead(1, l.reader, l.dependency, l.lagging.Shard)
	for end := l.Network.GetElapsed() + lag + 10*time.Second; read.Receipt == nil && l.Network.GetElapsed() < end; l.runFor(2 * time.Second) {
		require.NoError(t, l.checkWriteLatency(1, l.reader, l.lagging.Shard, maxFaultFreeLatency))
	}
	l.requireTrue(read.Receipt != nil, "the read has no receipt, at a lag of %v", l.measureLag())
	l.requireReadIsFresh(read)
}

// Each variant asserts what the starved read leaves intact. See journal/bugs/coupled-progress/lagging-shard-starves-reads.md.
func TestKnownBugLongLagStarvesReads(t *testing.T) {
	for format, delay := range map[ledger.Format]time.Duration{ledger.Format3: 7 * time.Second, ledger.Format4: 60 * time.Second} {
		t.Run(fmt.Sprint("format ", format), func(t *testing.T) {
			t.Parallel()
			l := newLaggingShardLoad(t, format, delay)
			read := l.submitShardRead(1, l.reader, l.dependency, l.lagging.Shard)
			for end := l.Network.GetElapsed() + 30*time.Second + delay; l.Network.GetElapsed() < end; l.runFor(2 * time.Second) {
				require.NoError(t, l.checkWriteLatency(1, l.reader, l.lagging.Shard, maxFaultFreeLatency))
				// In format 4, only these reads keep the lagging shard from reaching the bound of its own.
				latency := l.awaitReceipt(l.submitShardRead(1, l.reader, l.dependency, l.reader.Committee[0].Shard))
				l.requireTrue(latency < time.Second, "a read of another shard took %v", latency)
			}
			var violation error
			if read.Receipt == nil {
				violation = fmt.Errorf("a read has no receipt 30 s after the lag of %v", delay)
			}
			require.ExpectFailure(t, violation, "has no receipt")
		})
	}
}

// The writes exceed the window of the lagging shard, which then gets one window of blocks per minute, so that its lag grows.
// Between two windows, its origins reject the read as stalled. No other shard reads.
// See journal/bugs/coupled-progress/lagging-shard-starves-reads.md.
func TestLoneReadIsAnsweredUnderGrowingLag(t *testing.T) {
	t.Parallel()
	const delay = 60 * time.Second
	topology := sim.NewTopology(3, 0, 0, 0, "a+b", "a")
	topology.CheckpointBytes = ledger.DefaultCheckpointBytes
	s := newScenario(t, 0, topology)
	shared, private := s.FindCollection("a+b"), s.FindCollection("a")
	l := s.startDelayedNodes(shared, private, s.findClusterWithoutSeat(shared, private), delay, shared.Committee[0])
	l.repeatUntilStopped(lagWriteInterval, func() { s.submitAdd(2, shared, l.lagging.Shard) })
	l.runFor(delay + 2*time.Second)
	read, freshHeight, initialLag := l.submitShardRead(1, private, shared, l.lagging.Shard), s.getTip(shared).Height, l.measureLag()
	s.requireNoError(s.RunUntil(4*time.Minute, "the block that was last at the read", func() bool {
		return s.getStatus(l.lagging.Executor(0), shared).Height >= freshHeight
	}))
	l.runFor(30 * time.Second)
	s.requireTrue(l.measureLag() > initialLag, "the lag is %v, expected more than %v", l.measureLag(), initialLag)
	require.NoError(t, l.checkWriteLatency(1, private, l.lagging.Shard, maxFaultFreeLatency))
	s.requireTrue(read.Receipt != nil, "a read has no receipt 30 s after its shard has executed block %d, at a lag of %v", freshHeight, l.measureLag())
	l.requireReadIsFresh(read)
}
