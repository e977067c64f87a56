package orderer

import (
	"slices"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/timing"
	"pinegate.example/cordon/internal/wire"
)

// A retention of versions deletes only what later blocks permit. The earliest position moves in blocks with a transaction,
// a base needs checkpoints, and each dependent needs a checkpoint whose vector has passed the base. Where the clients
// cause none of these, a voter submits key probes, which are valid in every format that has submissions.
// A dependent that cannot read a collection gets the tag of that one's checkpoint instead, from the orderers of every shard.
// See docs/internals/retention.md, "Idle collections".
const (
	// A round ensures a checkpoint with recent vector entries. There are probeRoundsPerRetention rounds, within these limits.
	probeRoundsPerRetention = 128
	minProbeRoundPeriod     = idleTimeout + 4*time.Second
	maxProbeRoundPeriod     = time.Hour
	// A tick ensures a transaction. Two periods can pass without one, and the log time must not fall behind then.
	maxProbeTickPeriod = ledger.MaxLogTimeStep / 2
	probeLifetime      = time.Minute
)

// retentionProber submits the key probes of one log. The voters tick in turn, and each submits only what the log has
// lacked since its previous tick or round. It relies on the headers alone, so no faulty node or client can suppress a probe.
type retentionProber struct {
	log                    *collectionLog
	tickTimer, submitTimer node.Timer
	// queue holds the probes of the current tick. The first one is in the outbox, or submitTimer is running.
	queue []ledger.KeyProbe

	// tickPosition is the log's position at the end of the previous tick.
	tickPosition uint64
	// The remaining fields describe the start of the round. roundStart is zero before the first tick.
	roundStart          time.Time
	checkpointCount     uint64
	dependencyPositions map[ledger.CollectionID]uint64
	isEndingRound       bool
}

func newRetentionProber(log *collectionLog) *retentionProber {
	p := &retentionProber{log: log, dependencyPositions: map[ledger.CollectionID]uint64{}}
	p.tickTimer, p.submitTimer = node.NewPeriodicTimer(log.env, p.handleTick), log.env.NewTimer(p.submitNext)
	return p
}

// scheduleRetentionProbes runs at the start, and after each delivery.
func (l *collectionLog) scheduleRetentionProbes() {
	delivered := l.history.delivered
	if delivered.VersionRetention == nil {
		return
	}
	isNewRetention := delivered.Change.GetVersionRetention() != nil
	l.retentionProber.scheduleFirstTick(isNewRetention)
	for _, dependent := range l.dependents {
		dependent.retentionProber.scheduleFirstTick(isNewRetention)
	}
}

func (p *retentionProber) scheduleFirstTick(isNewRetention bool) {
	if len(p.queue) > 0 || p.submitTimer.IsRunning() || p.tickTimer.IsRunning() && !isNewRetention {
		return
	}
	period, found := p.getRoundPeriod()
	if !found {
		return
	}
	p.tickPosition, p.roundStart = p.log.history.delivered.GetLastPosition(), time.Time{}
	p.recordRoundPositions()
	period, voters := min(period, maxProbeTickPeriod), p.log.committee.Voters
	p.tickTimer.Reset(period + period*time.Duration(max(slices.Index(voters, p.log.self), 0))/time.Duration(len(voters)))
}

// listRetainedDependencies includes those that the log cannot read, and those whose retention has become unlimited. Their last base waits for a checkpoint too.
func (p *retentionProber) listRetainedDependencies() (logs []*collectionLog) {
	for _, id := range p.log.collection.Supersets {
		if dependency := p.log.logByID[id]; dependency.history.delivered.VersionRetention != nil {
			logs = append(logs, dependency)
		}
	}
	return logs
}

func (l *collectionLog) getVersionRetention() time.Duration {
	return time.Duration(l.history.delivered.VersionRetention.GetSeconds()) * time.Second
}

// getRoundPeriod reports false if no retention depends on the log.
func (p *retentionProber) getRoundPeriod() (period time.Duration, found bool) {
	period, logs := maxProbeRoundPeriod, p.listRetainedDependencies()
	for _, log := range append(logs, p.log) {
		if retention := log.getVersionRetention(); retention > 0 {
			period = min(period, retention/probeRoundsPerRetention)
		}
	}
	return max(period, minProbeRoundPeriod), len(logs) > 0 || p.log.getVersionRetention() > 0
}

// countCheckpoints includes a timed checkpoint that is scheduled.
func (p *retentionProber) countCheckpoints() uint64 {
	delivered := p.log.history.delivered
	count := delivered.LogBytes / p.log.directory.CheckpointBytes
	if delivered.CheckpointDueNs != 0 {
		count++
	}
	return count
}

func (p *retentionProber) recordRoundPositions() {
	p.checkpointCount = p.countCheckpoints()
	for _, dependency := range p.listRetainedDependencies() {
		p.dependencyPositions[dependency.collection.ID] = dependency.history.delivered.GetLastPosition()
	}
}

func (p *retentionProber) handleTick() {
	log, now := p.log, p.log.env.Now()
	period, found := p.getRoundPeriod()
	if !found {
		return
	}
	if p.isEndingRound = p.roundStart.IsZero() || timing.GetRemaining(period, p.roundStart, now) == 0; p.isEndingRound {
		p.roundStart, p.queue = now, p.listRoundProbes()
	}
	if len(p.queue) == 0 && log.getVersionRetention() > 0 && log.history.delivered.GetLastPosition() == p.tickPosition {
		p.queue = []ledger.KeyProbe{{}}
	}
	if log.voter == nil {
		p.queue = nil
	}
	if tags := p.listCheckpointTags(); len(tags) > 0 {
		p.queue = slices.Insert(p.queue, 0, ledger.KeyProbe{CheckpointTags: tags})
	}
	p.submitNext()
}

// canRead reports whether the log lists dependency, and may still raise its position of it.
func (p *retentionProber) canRead(dependency *collectionLog) bool {
	return slices.Contains(p.log.history.delivered.Dependencies, dependency.collection.ID) && !(logAdapter{p.log}).IsDependencyClosed(dependency.collection.ID)
}

// listCheckpointTags returns those of this cluster's stable checkpoints in the dependencies that the log cannot read.
func (p *retentionProber) listCheckpointTags() (tags []ledger.Hash) {
	for _, dependency := range p.listRetainedDependencies() {
		if stable := dependency.checkpoints.GetStable(); stable.Height > 0 && !p.canRead(dependency) {
			tags = append(tags, stable.ComputeTag())
		}
	}
	return tags
}

// listRoundProbes has one probe for each read, so that a stalled dependency holds back no other. The checkpoint follows them.
func (p *retentionProber) listRoundProbes() (probes []ledger.KeyProbe) {
	adapter := logAdapter{p.log}
	for _, dependency := range p.listRetainedDependencies() {
		id := dependency.collection.ID
		position, _ := p.log.history.delivered.GetVector().FindPosition(id)
		_, isStalled := adapter.FindStall(id, p.log.self.Cluster().Shard, false)
		if p.canRead(dependency) && position < p.dependencyPositions[id] && !isStalled {
			probes = append(probes, ledger.KeyProbe{Minimums: []*wire.MinimumPosition{{Collection: uint64(id)}}})
		}
	}
	if p.countCheckpoints() == p.checkpointCount {
		probes = append(probes, ledger.KeyProbe{PaddingBytes: int(min(ledger.MinPinnedBytes, p.log.directory.CheckpointBytes))})
	}
	return probes
}

// submitNext submits the first probe of the queue, or ends the tick.
func (p *retentionProber) submitNext() {
	log := p.log
	if len(p.queue) == 0 || !(logAdapter{log}).IsAdmitting() || log.lacksPartners() {
		p.finishTick()
		return
	}
	probe := p.queue[0]
	probe.Collection, probe.Cluster, probe.Expiry = log.collection.ID, log.self.Cluster(), log.getAdmissionTime().Add(probeLifetime)
	encoded, err := probe.Sign(log.env.Random(), log.directory.Suite)
	var submission *ledger.Submission
	if err == nil {
		submission, err = ledger.ParseSubmission(log.collection, encoded)
	}
	if err != nil {
		log.env.Logger().Error("cannot build a key probe for the retention", "collection", log.collection.Name, "cause", err)
		p.finishTick()
		return
	}
	// A later round repeats a probe that has expired.
	log.mempool.SubmitBatch([]*ledger.Submission{submission}, func(uint64) {
		p.queue = p.queue[1:]
		p.submitTimer.Reset(0)
	})
}

func (p *retentionProber) finishTick() {
	p.queue, p.tickPosition = nil, p.log.history.delivered.GetLastPosition()
	if p.isEndingRound {
		p.recordRoundPositions()
	}
	period, _ := p.getRoundPeriod()
	p.tickTimer.Reset(min(period, maxProbeTickPeriod))
}
