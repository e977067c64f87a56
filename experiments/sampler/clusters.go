package main

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"pinegate.example/cordon/internal/bench/history"
	"pinegate.example/cordon/internal/bench/workload"
)

// clusterPhase holds the arrivals of one phase whose first key lies in one cluster of the client's company.
type clusterPhase struct {
	name                            string
	latenciesNs                     []int64
	missingCount                    int
	firstScheduledNs, lastReceiptNs int64
}

// summarizeClusters prints for each phase when the clusters finished, and their latencies.
func summarizeClusters(arguments []string) error {
	flags := flag.NewFlagSet("clusters", flag.ExitOnError)
	workloadPath := flags.String("workload", "", "the workload `file` of the run")
	historyPath := flags.String("history", "", "the merged history `file`")
	_ = flags.Parse(arguments) // It exits on an error.
	definition, err := workload.Load(*workloadPath)
	if err != nil {
		return err
	}
	clustersByPhase := map[string]map[string]*clusterPhase{}
	for _, phase := range definition.Phases {
		clustersByPhase[phase.Name] = map[string]*clusterPhase{}
	}
	if err := history.ReadFile(context.Background(), *historyPath, func(_ int, entry *history.Entry) error {
		if clusters := clustersByPhase[entry.Phase]; clusters != nil && len(entry.Keys) > 0 {
			company, _, _ := strings.Cut(entry.Client, "/")
			name := fmt.Sprintf("%s-s%d", company, workload.ComputeShard(entry.Keys[0].GetIndex(), definition.ShardCount))
			if clusters[name] == nil {
				clusters[name] = &clusterPhase{name: name, firstScheduledNs: math.MaxInt64}
			}
			clusters[name].addEntry(entry)
		}
		return nil
	}); err != nil {
		return err
	}
	for _, phase := range definition.Phases {
		if clusters := clustersByPhase[phase.Name]; len(clusters) > 0 {
			printClusters(phase.Name, slices.Collect(maps.Values(clusters)))
		}
	}
	return nil
}

func (c *clusterPhase) addEntry(entry *history.Entry) {
	c.firstScheduledNs, c.lastReceiptNs = min(c.firstScheduledNs, entry.ScheduledNs), max(c.lastReceiptNs, entry.CompletedNs)
	if entry.HasReceipt() {
		c.latenciesNs = append(c.latenciesNs, entry.CompletedNs-entry.ScheduledNs)
	} else {
		c.missingCount++
	}
}

func printClusters(phaseName string, clusters []*clusterPhase) {
	startNs := slices.MinFunc(clusters, func(a, b *clusterPhase) int { return cmp.Compare(a.firstScheduledNs, b.firstScheduledNs) }).firstScheduledNs
	slices.SortFunc(clusters, func(a, b *clusterPhase) int { return cmp.Compare(a.lastReceiptNs, b.lastReceiptNs) })
	getFinishSeconds := func(percent int) float64 {
		return float64(clusters[(len(clusters)*percent+99)/100-1].lastReceiptNs-startNs) / 1e9
	}
	fmt.Printf("%s: half of the clusters finished after %.2f s, 90%% after %.2f, and all after %.2f\n",
		phaseName, getFinishSeconds(50), getFinishSeconds(90), getFinishSeconds(100))
	for _, cluster := range clusters {
		fmt.Printf("  %s: %d without a receipt", cluster.name, cluster.missingCount)
		if count := len(cluster.latenciesNs); count > 0 {
			slices.Sort(cluster.latenciesNs)
			fmt.Printf(", %d with p50 %d ms and p99 %d", count, cluster.latenciesNs[count/2]/1e6, cluster.latenciesNs[count*99/100]/1e6)
		}
		fmt.Println()
	}
}
