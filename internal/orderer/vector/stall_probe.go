package vector

import (
	"fmt"
	"slices"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/timing"
)

const (
	// probeInterval follows a probe that found its read executable. It bounds the cost of probes under overload.
	probeInterval = 500 * time.Millisecond
	// probeLifetime ends a probe that neither an overdue batch nor a submission has needed.
	probeLifetime = 5 * time.Second
	// probeEvaluationPeriod bounds the cost of a blocked probe, for which every orderer of every member sends announcements.
	probeEvaluationPeriod = 20 * time.Millisecond
)

// stallProbe tells an origin whether its overdue batch waits for a dependency. The origin then forms no further batch
// with that read, because such batches would use up its quotas, which all of its clients share. A read that waits
// only for a cluster which lags has not stalled, since a later copy of it would have to wait as long again.
type stallProbe struct {
	read ledger.DependencyRead
	// blocker is the cluster that the read waits for, or nil once the read is executable.
	blocker *ledger.ClusterID
	// changedAt is when the probe started, and later when it found the read executable.
	changedAt, usedAt time.Time
	evaluatedAt       time.Time
	// orderedAt is when the probe started, and later when a batch with its read was last delivered.
	orderedAt time.Time
	// lagTimeout is how long after orderedAt a lag counts as a stall.
	lagTimeout time.Duration
	// hasSlowVoters is set once the read has waited for voters of the reading collection whose announcements had expired.
	hasSlowVoters bool
}

func (g *ReadGate) findProbe(read ledger.DependencyRead) *stallProbe {
	for _, probe := range g.probes {
		if probe.read.Dependency == read.Dependency && probe.read.Section == read.Section && probe.read.IgnoresIsolation == read.IgnoresIsolation {
			return probe
		}
	}
	return nil
}

// NoteOverdueRead takes a read of one of this orderer's batches, each time that the batch is overdue.
// lagTimeout is the longest time for which voters keep a read that waits for a lagging cluster.
func (g *ReadGate) NoteOverdueRead(read ledger.DependencyRead, lagTimeout time.Duration) {
	g.removeExpiredProbes()
	if probe, now := g.findProbe(read), g.env.Now(); probe != nil {
		probe.usedAt = now
	} else {
		g.probes = append(g.probes, &stallProbe{
			read: read, blocker: new(g.self.Cluster()), changedAt: now, usedAt: now, orderedAt: now, lagTimeout: lagTimeout,
		})
	}
	g.updateProbes()
}

// NoteOrderedRead takes a read of one of this orderer's batches, when the batch is delivered.
func (g *ReadGate) NoteOrderedRead(read ledger.DependencyRead) {
	if probe := g.findProbe(read); probe != nil {
		probe.orderedAt = g.env.Now()
	}
}

func (g *ReadGate) removeExpiredProbes() {
	g.probes = slices.DeleteFunc(g.probes, func(probe *stallProbe) bool {
		if probe.blocker == nil {
			return timing.GetRemaining(probeInterval, probe.changedAt, g.env.Now()) == 0
		}
		return timing.GetRemaining(probeLifetime, probe.usedAt, g.env.Now()) == 0
	})
}

func (g *ReadGate) updateProbes() {
	g.removeExpiredProbes()
	for _, probe := range g.probes {
		g.updateProbe(probe)
	}
}

func (g *ReadGate) updateProbe(probe *stallProbe) {
	if probe.blocker == nil {
		return
	}
	if timing.GetRemaining(probeEvaluationPeriod, probe.evaluatedAt, g.env.Now()) > 0 {
		node.StartTimer(g.probeTimer, probeEvaluationPeriod)
		return
	}
	probe.evaluatedAt = g.env.Now()
	if _, probe.blocker = g.evaluateRead(probe.read, false); probe.blocker == nil {
		probe.changedAt = g.env.Now()
	}
	probe.hasSlowVoters = probe.hasSlowVoters || probe.blocker != nil && g.isSlowSeat(*probe.blocker, probe.read)
}

// isSlowSeat reports whether cluster votes on the reading collection, and has not answered read's requests in time. That delays
// the other transactions too. A rejection of the reads would only make their clients add copies of them at other origins.
func (g *ReadGate) isSlowSeat(cluster ledger.ClusterID, read ledger.DependencyRead) bool {
	table, now := g.findTable(read.Dependency), g.env.Now()
	if _, isSeat := g.log.GetCommittee().FindSeat(cluster.Orderer(0)); !isSeat || table == nil || g.IsUnreachable(cluster) {
		return false
	}
	observedAt := table.getCluster(cluster).findObservationTime(g.directory.OrdererFaults)
	return timing.GetRemaining(announcementLifetime, read.ArrivedAt, now) == 0 && timing.GetRemaining(announcementLifetime, observedAt, now) == 0
}

// FindStall reports whether this orderer's reads of dependency in section have stalled, and since when.
func (g *ReadGate) FindStall(dependency ledger.CollectionID, section int, allowsStaleReads bool) (since time.Time, isStalled bool) {
	probe := g.findProbe(ledger.DependencyRead{Dependency: dependency, Section: section, IgnoresIsolation: g.ignoresIsolation(allowsStaleReads)})
	if probe == nil {
		return time.Time{}, false
	}
	probe.usedAt = g.env.Now()
	g.updateProbe(probe)
	return probe.changedAt, probe.blocker != nil && !g.isOnlyLagging(probe)
}

// isOnlyLagging reports whether the blocker of probe still advances or may have been too slow to announce that, and such reads are still ordered.
func (g *ReadGate) isOnlyLagging(probe *stallProbe) bool {
	table, now := g.findTable(probe.read.Dependency), g.env.Now()
	if table == nil || timing.GetRemaining(probe.lagTimeout, probe.orderedAt, now) == 0 {
		return false
	}
	_, advancedAt := table.findProgress(*probe.blocker, probe.read.Submitter, now)
	return advancedAt.After(probe.changedAt) || probe.hasSlowVoters && timing.GetRemaining(advanceTimeout, probe.changedAt, now) > 0
}

// DescribeStall says what the reads of this orderer's clients wait for, or returns "".
func (g *ReadGate) DescribeStall() string {
	for _, probe := range g.probes {
		if probe.blocker != nil && timing.GetRemaining(probeLifetime, probe.usedAt, g.env.Now()) > 0 {
			name := g.directory.FormatCollectionName(probe.read.Dependency)
			role, action := "orderers", "deliver"
			if table := g.findTable(probe.read.Dependency); table != nil && table.awaitsExecutors(*probe.blocker, probe.read.Submitter) {
				role, action = "executors", "execute"
			}
			return fmt.Sprintf("the %s of %s's shard %d to %s the latest blocks of %s, which only the reads of %s need",
				role, g.directory.FormatCompanyName(probe.blocker.Company), probe.blocker.Shard, action, name, name)
		}
	}
	return ""
}
