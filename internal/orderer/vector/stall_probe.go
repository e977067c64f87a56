package vector

import (
	"fmt"
	"slices"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/timing"
)

const (
	// probeInterval follows a probe that found its read executable. It bounds the cost of probes under overload.
	probeInterval = 500 * time.Millisecond
	// probeLifetime ends a probe that neither an overdue batch nor a submission has needed.
	probeLifetime = 5 * time.Second
)

// stallProbe tells an origin whether its overdue batch waits for a dependency. The origin then forms no further batch
// with that read, because such batches would use up its quotas, which all of its clients share.
type stallProbe struct {
	read ledger.DependencyRead
	// blocker is the cluster that the read waits for, or nil once the read is executable.
	blocker *ledger.ClusterID
	// changedAt is when the probe started, and later when it found the read executable.
	changedAt, usedAt time.Time
}

func (g *ReadGate) findProbe(dependency ledger.CollectionID, section int) *stallProbe {
	for _, probe := range g.probes {
		if probe.read.Dependency == dependency && probe.read.Section == section {
			return probe
		}
	}
	return nil
}

// NoteOverdueRead takes a read of one of this orderer's batches, each time that the batch is overdue.
func (g *ReadGate) NoteOverdueRead(read ledger.DependencyRead) {
	g.removeExpiredProbes()
	if probe, now := g.findProbe(read.Dependency, read.Section), g.env.Now(); probe != nil {
		probe.usedAt = now
	} else {
		g.probes = append(g.probes, &stallProbe{read: read, blocker: new(g.self.Cluster()), changedAt: now, usedAt: now})
	}
	g.updateProbes()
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
	if _, probe.blocker = g.evaluateRead(probe.read, false); probe.blocker == nil {
		probe.changedAt = g.env.Now()
	}
}

// FindStall reports whether this orderer's reads of dependency in section are not known to be executable, and since when.
func (g *ReadGate) FindStall(dependency ledger.CollectionID, section int) (since time.Time, isStalled bool) {
	probe := g.findProbe(dependency, section)
	if probe == nil {
		return time.Time{}, false
	}
	probe.usedAt = g.env.Now()
	g.updateProbe(probe)
	return probe.changedAt, probe.blocker != nil
}

// DescribeStall says what the reads of this orderer's clients wait for, or returns "".
func (g *ReadGate) DescribeStall() string {
	for _, probe := range g.probes {
		if probe.blocker != nil && timing.GetRemaining(probeLifetime, probe.usedAt, g.env.Now()) > 0 {
			name := g.directory.FormatCollectionName(probe.read.Dependency)
			return fmt.Sprintf("the orderers of %s's shard %d to deliver the latest blocks of %s, which only the reads of %s need",
				g.directory.FormatCompanyName(probe.blocker.Company), probe.blocker.Shard, name, name)
		}
	}
	return ""
}
