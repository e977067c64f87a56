// Command compare runs a workload on Cordon and on the two protocols of package
// baseline, one after another on this machine, and checks each history.
//
// By default it offers the phases as they are, and its last line is a JSON object with each
// protocol's completed_per_s and cross_p99_ms in the last phase. With --search it prints a
// CSV row per phase and protocol, each from a fresh deployment. See journal/earlier-runs.md.
//
// The command is also its own node executable.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"os/signal"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/pflag"

	"pinegate.example/cordon/experiments/baseline"
	"pinegate.example/cordon/internal/bench/report"
	"pinegate.example/cordon/internal/bench/workload"
)

var allProtocols = []string{protocolCordon, baseline.Coordinator, baseline.Flattened}

// comparison is the command's arguments.
type comparison struct {
	workload   *workload.Workload
	protocols  []string
	settings   nodeSettings
	directory  string
	isSearch   bool
	searchFrom float64
	bounds     latencyBounds
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runCommand(ctx, os.Args[1:], os.Stdout)
	stop()
	if err != nil && !errors.Is(err, pflag.ErrHelp) {
		fmt.Fprintln(os.Stderr, "compare:", err)
		os.Exit(1)
	}
}

func isNodeCommand(arguments []string) bool {
	return len(arguments) == 3 && arguments[0] == "node" && arguments[1] == "--config"
}

func runCommand(ctx context.Context, arguments []string, output io.Writer) error {
	if isNodeCommand(arguments) {
		return runNode(ctx, arguments[2])
	}
	c, err := parseArguments(arguments)
	switch {
	case err != nil:
		return err
	case c.isSearch:
		return c.searchRates(ctx, output)
	default:
		return c.runPhases(ctx, output)
	}
}

func parseArguments(arguments []string) (*comparison, error) {
	c, scales, flags := &comparison{}, workload.Unscaled, pflag.NewFlagSet("compare", pflag.ContinueOnError)
	path := flags.String("workload", "", "workload file (required)")
	flags.Float64Var(&scales.Records, "record-scale", 1, "factor for record counts")
	flags.Float64Var(&scales.Rate, "rate-scale", 1, "factor for rates")
	flags.Float64Var(&scales.Duration, "duration-scale", 1, "factor for durations")
	phaseNames := flags.StringSlice("phases", nil, "the phases to offer (default all)")
	flags.StringSliceVar(&c.protocols, "protocols", allProtocols, "the protocols to run, in order")
	flags.DurationVar(&c.settings.RoundTrip, "round-trip", 0, "round-trip time to add between companies")
	flags.Uint64Var(&c.settings.MaxOpenGroups, "max-open-groups", baseline.DefaultMaxOpenGroups, "a baseline's undecided groups per collection; 1 disables pipelining")
	flags.StringVar(&c.directory, "dir", os.TempDir(), "existing directory for the temporary deployments")
	flags.BoolVar(&c.isSearch, "search", false, "find each phase's highest rate within the bounds")
	flags.Float64Var(&c.searchFrom, "search-from", 1, "first rate of the search, as a multiple of the phase's")
	flags.DurationVar(&c.bounds.local, "local-bound", 500*time.Millisecond, "the search's limit of the local p99")
	flags.DurationVar(&c.bounds.crossCluster, "cross-bound", 500*time.Millisecond, "the search's limit of the cross-cluster p99")
	if err := flags.Parse(arguments); err != nil {
		return nil, err
	}
	switch {
	case *path == "" || flags.NArg() > 0:
		return nil, errors.New("expected --workload FILE and no positional argument; see --help")
	case slices.ContainsFunc(c.protocols, func(protocol string) bool { return !slices.Contains(allProtocols, protocol) }):
		return nil, fmt.Errorf("--protocols is %q, expected some of %q", c.protocols, allProtocols)
	case c.settings.MaxOpenGroups == 0 || !(c.searchFrom > 0) || c.settings.RoundTrip < 0:
		return nil, errors.New("--max-open-groups and --search-from must be positive, and --round-trip must not be negative")
	}
	var err error
	c.workload, err = loadWorkload(*path, scales, *phaseNames)
	return c, err
}

func loadWorkload(path string, scales workload.Scales, phaseNames []string) (*workload.Workload, error) {
	w, err := workload.Load(path)
	if err != nil {
		return nil, err
	}
	if clientCount := w.CountClients(len(w.Companies) - 1); clientCount < w.ShardCount {
		return nil, fmt.Errorf("a company has %d clients, but the baselines need one for each of %d shards", clientCount, w.ShardCount)
	}
	var selected []workload.Phase
	for _, name := range phaseNames {
		index := slices.IndexFunc(w.Phases, func(phase workload.Phase) bool { return phase.Name == name })
		if index < 0 {
			return nil, fmt.Errorf("workload %s has no phase %q", path, name)
		}
		selected = append(selected, w.Phases[index])
	}
	if selected != nil {
		w.Phases = selected
	}
	return w.Scale(scales)
}

// lastPhaseResult is one protocol's entry in the last line. An infinite latency is null.
type lastPhaseResult struct {
	CompletedRate float64             `json:"completed_per_s"`
	CrossP99      report.Milliseconds `json:"cross_p99_ms"`
}

func (c *comparison) runPhases(ctx context.Context, output io.Writer) error {
	results, settings := map[string]lastPhaseResult{}, c.settings
	for _, settings.Protocol = range c.protocols {
		if err := runDeployment(ctx, c.directory, c.workload, settings, func(d *deployment) error {
			summary, err := d.offerLoad(ctx, c.workload.Phases...)
			if err != nil {
				return err
			}
			for _, phase := range c.workload.Phases {
				measured := summary.FindPhase(phase.Name)
				if measured == nil {
					return fmt.Errorf("phase %q had no arrival", phase.Name)
				}
				_, _ = fmt.Fprintln(output, formatPhase(d.protocol, measured))
				results[d.protocol] = lastPhaseResult{math.Round(measured.CompletedRate), measured.CrossCluster.P99}
			}
			return nil
		}); err != nil {
			return err
		}
	}
	return json.NewEncoder(output).Encode(results)
}

// searchRates starts each search at the result of the previous one.
func (c *comparison) searchRates(ctx context.Context, output io.Writer) error {
	_, _ = fmt.Fprintln(output, searchHeader)
	exponent, settings := int(math.Round(math.Log(c.searchFrom)/math.Log(rateRatio))), c.settings
	for _, phase := range c.workload.Phases {
		for _, settings.Protocol = range c.protocols {
			var result *searchResult
			if err := runDeployment(ctx, c.directory, c.workload, settings, func(d *deployment) (err error) {
				result, err = d.searchRate(ctx, phase, c.bounds, exponent, os.Stderr)
				return err
			}); err != nil {
				return err
			}
			exponent = result.exponent
			_, _ = fmt.Fprintln(output, result.formatRow(phase.Name, settings))
		}
	}
	return nil
}
