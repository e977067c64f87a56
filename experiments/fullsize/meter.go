package main

import (
	"fmt"
	"maps"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"time"

	"pinegate.example/cordon/internal/bench/workload"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

// minPrintedRate hides rare types of message.
const minPrintedRate = 5

// nodeSample is what one node has done in the current phase.
type nodeSample struct {
	*sim.Node
	startTotals   map[string]float64
	messageCounts map[reflect.Type]int
	// writeCounts is keyed by the kind of link and the type of the last message.
	writeCounts      map[string]int
	latenciesByStage map[node.Stage][]time.Duration
}

// meter measures some nodes in each phase.
type meter struct {
	world         *sim.World
	nodes         []*sim.Node
	detailPattern *regexp.Regexp
	samples       map[ledger.NodeID]*nodeSample
	// startedAt is the real time of the phase's start.
	startedAt              time.Time
	startLeaderChangeCount int
}

func newMeter(w *sim.World, nodes []*sim.Node, detailPattern *regexp.Regexp) *meter {
	m := &meter{world: w, nodes: nodes, detailPattern: detailPattern}
	w.SendObservers = append(w.SendObservers, func(from, _ ledger.NodeID, message *wire.Message) {
		if sample := m.samples[from]; sample != nil {
			sample.messageCounts[getMessageType(message)]++
		}
	})
	w.Network.OnWrite = func(from, to *simnet.Host, encodedMessages [][]byte) {
		var last wire.Message
		if sample := m.samples[from.GetID()]; sample != nil && last.UnmarshalVTUnsafe(encodedMessages[len(encodedMessages)-1]) == nil {
			sample.writeCounts[describeLink(from.GetID(), to.GetID())+"/"+formatMessageType(getMessageType(&last))]++
		}
	}
	w.Network.OnLatency = func(host *simnet.Host, stage node.Stage, latency time.Duration) {
		if sample := m.samples[host.GetID()]; sample != nil {
			sample.latenciesByStage[stage] = append(sample.latenciesByStage[stage], latency)
		}
	}
	return m
}

func getMessageType(message *wire.Message) reflect.Type {
	if body := message.GetExecutor().GetBody(); body != nil {
		return reflect.TypeOf(body)
	}
	return reflect.TypeOf(message.Body)
}

func formatMessageType(body reflect.Type) string {
	_, name, _ := strings.Cut(body.Elem().Name(), "_")
	return name
}

func describeLink(from, to ledger.NodeID) string {
	switch {
	case from.Role() != to.Role() || from.Role() == ledger.RoleFilter:
		return to.Role().String()
	case from.Cluster() == to.Cluster():
		return "cluster"
	case from.Cluster().Company == to.Cluster().Company:
		return "company"
	default:
		return "partner"
	}
}

func printRates(title string, rates map[string]float64) {
	fmt.Printf("    %s:", title)
	for _, name := range slices.Sorted(maps.Keys(rates)) {
		if rates[name] >= minPrintedRate {
			fmt.Printf(" %s %.0f;", name, rates[name])
		}
	}
	fmt.Println()
}

func readTotals(n *sim.Node) map[string]float64 {
	totals, status := map[string]float64{"cores": n.Host.GetCPUTime().Seconds(), "writes/s": float64(n.Host.CountWrites())}, n.GetStatus()
	for _, collection := range status.Collections {
		totals["blocks/s"] += float64(collection.Height)
	}
	if status.TimingChannel != nil {
		totals["bit/s"] = float64(status.TimingChannel.BitCount)
	}
	return totals
}

func (m *meter) startPhase() {
	m.samples, m.startedAt, m.startLeaderChangeCount = map[ledger.NodeID]*nodeSample{}, time.Now(), m.world.Counters["event/leader change"]
	for _, n := range m.nodes {
		if n.IsRunning() {
			m.samples[n.ID] = &nodeSample{n, readTotals(n), map[reflect.Type]int{}, map[string]int{}, map[node.Stage][]time.Duration{}}
		}
	}
}

func (m *meter) printPhase(phase *workload.Phase) {
	fmt.Printf("%s: %g s at %g tx/s, simulated in %.0f s; %d leader changes\n", phase.Name, phase.DurationSeconds, phase.Rate,
		time.Since(m.startedAt).Seconds(), m.world.Counters["event/leader change"]-m.startLeaderChangeCount)
	samplesByGroup := map[string][]*nodeSample{}
	for id, sample := range m.samples {
		group := "mean " + id.Role().String()
		if name := getName(sample.Node); m.detailPattern.MatchString(name) {
			group = name
		} else if id.Role() == ledger.RoleFilter {
			group += fmt.Sprint(" of row ", id.Row())
		}
		samplesByGroup[group] = append(samplesByGroup[group], sample)
	}
	for _, group := range slices.Sorted(maps.Keys(samplesByGroup)) {
		printGroup(group, samplesByGroup[group], phase.DurationSeconds)
	}
}

// printGroup prints the mean rates of samples, and the percentiles of their stages together.
func printGroup(group string, samples []*nodeSample, durationSeconds float64) {
	means, messageRates, latenciesByStage := map[string]float64{}, map[string]float64{}, map[node.Stage][]time.Duration{}
	weight, maxCoreCount, writeRates := 1/durationSeconds/float64(len(samples)), 0.0, map[string]float64{}
	for _, sample := range samples {
		totals := readTotals(sample.Node)
		for name, total := range totals {
			means[name] += (total - sample.startTotals[name]) * weight
		}
		maxCoreCount = max(maxCoreCount, (totals["cores"]-sample.startTotals["cores"])/durationSeconds)
		if channel := sample.GetStatus().TimingChannel; channel != nil {
			means["final balance"] += float64(channel.BalanceBits) / float64(len(samples))
		}
		for body, count := range sample.messageCounts {
			messageRates[formatMessageType(body)] += float64(count) * weight
		}
		for name, count := range sample.writeCounts {
			writeRates[name] += float64(count) * weight
		}
		for stage, latencies := range sample.latenciesByStage {
			latenciesByStage[stage] = append(latenciesByStage[stage], latencies...)
		}
	}
	fmt.Printf("  %s:", group)
	for _, name := range slices.Sorted(maps.Keys(means)) {
		fmt.Printf(" %s %.4g;", name, means[name])
	}
	fmt.Printf(" most cores %.2f\n", maxCoreCount)
	printRates("messages/s", messageRates)
	printRates("writes/s, by link and last message", writeRates)
	fmt.Print("    stages:")
	for _, stage := range slices.Sorted(maps.Keys(latenciesByStage)) {
		fmt.Printf(" %s %s;", strings.TrimPrefix(string(stage), "submission/"), formatPercentiles(latenciesByStage[stage]))
	}
	fmt.Println()
}
