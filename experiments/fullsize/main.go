// Command fullsize runs a workload's phases on its whole topology in virtual time, with the costs and stalls of virtual machines.
//
//	go run ./experiments/fullsize -phases warmup:3,peak:3,killed:5,return:5 -slow 'maker-s1-executor1' workloads/pinegate.json
//
// It prints the latency of the observed company's transactions, and what that company's nodes did. Collections without
// an observed member get no load. The simulator's monitors run, but no history is checked.
package main

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"regexp"
	"runtime/debug"
	"runtime/pprof"
	"strconv"
	"strings"

	"pinegate.example/cordon/internal/bench/workload"
)

var (
	seed           = flag.Uint64("seed", 1, "the seed of the machines and the arrivals")
	phaseList      = flag.String("phases", "warmup:3,peak:3", "NAME:SECONDS[:RATE],... A name that the workload lacks has its last phase's load. `killed` lacks a node of each tier in every cluster")
	observed       = flag.String("observe", "", "a regular expression for the companies with their full load (default: the first)")
	slowNodes      = flag.String("slow", "^$", "a regular expression for the nodes that lose -slow-share of their time")
	slowShare      = flag.Float64("slow-share", 0.5, "the share of the time that a slow node is stalled")
	slowStall      = flag.Float64("slow-stall", 1, "the factor by which a slow node's stalls are longer than the others'")
	slowCost       = flag.Float64("slow-cost", 1, "the factor by which a slow node's events take more CPU time")
	stalledShare   = flag.Float64("stalled-share", 0.15, "the mean share of the time that any other node is stalled")
	siteRoundTrip  = flag.Duration("site-round-trip", 0, "the further round trip between three sites, to which the companies belong in turn")
	firstCoreCount = flag.Int("cores", 2, "the cores of each node of the first company")
	detailedNodes  = flag.String("detail", "^$", "a regular expression for the nodes that get a line of their own")
	format         = flag.Uint("format", 0, "the format in which the collections start (default: the current one)")
	isLogging      = flag.Bool("log", false, "print the nodes' logs, and each commit and receipt")
	profilePath    = flag.String("cpuprofile", "", "write a CPU profile of the simulation to this file")
)

func main() {
	flag.Parse()
	debug.SetGCPercent(200)
	if err := runWorkload(flag.Arg(0)); err != nil {
		fmt.Fprintln(os.Stderr, "fullsize:", err)
		os.Exit(1)
	}
}

func runWorkload(path string) error {
	load, err := workload.Load(path)
	if err != nil {
		return err
	}
	if load.Phases, err = selectPhases(load.Phases, *phaseList); err != nil {
		return err
	}
	load.Seed += int64(*seed)
	schedules, err := load.BuildSchedules()
	if err != nil {
		return err
	}
	if *observed == "" {
		*observed = "^" + regexp.QuoteMeta(load.Companies[0]) + "$"
	}
	t, err := startTrial(load)
	if err != nil {
		return err
	}
	if *profilePath != "" {
		file, err := os.Create(*profilePath)
		if err != nil {
			return err
		}
		if err := pprof.StartCPUProfile(file); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	return t.runSchedules(schedules)
}

func selectPhases(available []workload.Phase, list string) (selected []workload.Phase, err error) {
	for entry := range strings.SplitSeq(list, ",") {
		fields, phase := strings.Split(entry, ":"), available[len(available)-1]
		if len(fields) < 2 || len(fields) > 3 {
			return nil, fmt.Errorf("-phases has the entry %q, expected NAME:SECONDS[:RATE]", entry)
		}
		for _, candidate := range available {
			if candidate.Name == fields[0] {
				phase = candidate
			}
		}
		var durationErr, rateErr error
		phase.Name = fields[0]
		phase.DurationSeconds, durationErr = strconv.ParseFloat(fields[1], 64)
		if len(fields) == 3 {
			phase.Rate, rateErr = strconv.ParseFloat(fields[2], 64)
		}
		if err := errors.Join(durationErr, rateErr); err != nil {
			return nil, fmt.Errorf("-phases has the entry %q: %w", entry, err)
		}
		selected = append(selected, phase)
	}
	return selected, nil
}
