package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"pinegate.example/cordon/internal/bench"
	"pinegate.example/cordon/internal/bench/check"
	"pinegate.example/cordon/internal/bench/remote"
	"pinegate.example/cordon/internal/bench/report"
	"pinegate.example/cordon/internal/bench/workload"
	"pinegate.example/cordon/internal/deploy/console"
)

// benchFlags holds the flags that the "cordon bench" commands share.
type benchFlags struct {
	workloadPath, directory, historyPath string
	scales                               workload.Scales
	window                               time.Duration
	isJSON                               bool
}

func newBenchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "bench",
		Short: "Measure a workload and check its history",
		Example: "  cordon bench prepare --workload workloads/smoke.json --dir trial\n  cordon dev up --dir trial\n" +
			"  cordon bench run --workload workloads/smoke.json --dir trial --history trial.jsonl\n" +
			"  cordon bench check --workload workloads/smoke.json --history trial.jsonl",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	flags := &benchFlags{scales: workload.Unscaled}
	command.AddCommand(flags.newPrepareCommand(), flags.newPreloadCommand(), flags.newRunCommand(), newMergeCommand(), flags.newCheckCommand(), flags.newReportCommand())
	return command
}

// newCommand returns a command whose run function gets the scaled workload.
func (f *benchFlags) newCommand(name, summary string, run func(*cobra.Command, *workload.Workload) error) *cobra.Command {
	command := &cobra.Command{
		Use:   name,
		Short: summary,
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			w, err := workload.Load(f.workloadPath)
			if err == nil {
				w, err = w.Scale(f.scales)
			}
			if err != nil {
				return err
			}
			return run(command, w)
		},
	}
	addRequiredFlag(command, &f.workloadPath, "workload", "workload JSON `file`")
	return command
}

func (f *benchFlags) newPrepareCommand() *cobra.Command {
	var ordererFaults, executorFaults, filterFaults int
	var remoteOptions remote.Options
	command := f.newCommand("prepare", "Provision a workload's topology and preload its records", func(command *cobra.Command, w *workload.Workload) error {
		if command.Flags().Changed("orderer-faults") {
			w.OrdererFaults = ordererFaults
		}
		if command.Flags().Changed("executor-faults") {
			w.ExecutorFaults = executorFaults
		}
		if command.Flags().Changed("filter-faults") {
			w.FilterFaults = filterFaults
		}
		if remoteOptions.InventoryPath != "" {
			return f.prepareRemote(command, w, remoteOptions)
		}
		display := console.NewProgressDisplay(command.ErrOrStderr())
		deployment, err := bench.Prepare(command.Context(), w, f.directory, display.Update)
		if display.Finish(); err != nil {
			return err
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "Prepared %d nodes. Start them with: cordon dev up --dir %s\n", len(deployment.Nodes), f.directory)
		return err
	})
	f.addDeploymentFlags(command)
	command.Flags().StringVar(&remoteOptions.InventoryPath, "inventory", "", "inventory `file` of all companies' machines; each then runs bench preload")
	command.Flags().BoolVar(&remoteOptions.IsDevelopment, "development", false, "with --inventory, skip the nodes' separation checks, to rehearse on one machine")
	markFlagPrerequisite(command, "development", "inventory")
	command.Flags().IntVar(&ordererFaults, "orderer-faults", 0, "f, instead of the workload's (default 1)")
	command.Flags().IntVar(&executorFaults, "executor-faults", 0, "g, instead of the workload's (default 1)")
	command.Flags().IntVar(&filterFaults, "filter-faults", 0, "h, instead of the workload's (default 1)")
	return command
}

func (f *benchFlags) newRunCommand() *cobra.Command {
	var options bench.RunOptions
	command := f.newCommand("run", "Offer a workload to a running deployment and record the history", func(command *cobra.Command, w *workload.Workload) error {
		options.Directory, options.HistoryPath, options.ProgressOutput = f.directory, f.historyPath, command.ErrOrStderr()
		options.Window = f.window
		defer bench.ReserveBallast()()
		summary, err := bench.Run(command.Context(), w, options)
		if summary == nil {
			return err
		}
		return errors.Join(f.printSummary(command, summary), err)
	})
	f.addDeploymentFlags(command)
	f.addSummaryFlags(command, "history `file` to write; .zst or .gz compresses it")
	addPartFlags(command, &options)
	command.Flags().Float64Var(&f.scales.Rate, "rate-scale", 1, "`factor` for every phase's rate")
	command.Flags().Float64Var(&f.scales.Duration, "duration-scale", 1, "`factor` for every phase's duration")
	command.Flags().UintVar(&options.MaxOpenCount, "max-open", 0, "drop arrivals past this `count` of open transactions (default: adapts to the throughput)")
	command.Flags().StringVar(&options.CPUProfilePath, "cpu-profile", "", "write a pprof CPU profile of the generator to this `file`")
	command.Flags().BoolVar(&options.AllowUsed, "allow-used", false, "accept a deployment that an earlier run changed; the history will fail the check")
	command.Flags().BoolVar(&options.AllowInvalidReceipts, "allow-invalid-receipts", false, "exit 0 even if receipts failed verification, for runs with a forging orderer")
	return command
}

func (f *benchFlags) newCheckCommand() *cobra.Command {
	var options check.Options
	command := f.newCommand("check", "Replay a history and verify every promise", func(command *cobra.Command, w *workload.Workload) error {
		defer bench.ReserveBallast()()
		result, err := bench.CheckFile(command.Context(), w, f.historyPath, options)
		if err != nil {
			return err
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "Passed: %d applied, %d refused, %d dropped; %d dependency reads; %d of %d written keys read back\n",
			result.AppliedCount, result.RefusedCount, result.DroppedCount, result.DependencyReadCount, result.ReadbackKeyCount, result.WrittenKeyCount)
		if err == nil && result.ClockError > 0 {
			_, err = fmt.Fprintf(command.OutOrStdout(), "Real-time order was checked to within the clock error of %s\n", result.ClockError)
		}
		return err
	})
	addRequiredFlag(command, &f.historyPath, "history", "history `file` to check")
	command.Flags().BoolVar(&options.AllowDropped, "allow-dropped", false, "accept transactions that never left the client")
	return command
}

func (f *benchFlags) newReportCommand() *cobra.Command {
	command := f.newCommand("report", "Print the summary of a history", func(command *cobra.Command, w *workload.Workload) error {
		defer bench.ReserveBallast()()
		summary, err := bench.SummarizeFile(command.Context(), w, f.historyPath, f.window)
		if err != nil {
			return err
		}
		return f.printSummary(command, summary)
	})
	f.addSummaryFlags(command, "history `file` to summarize")
	return command
}

func (f *benchFlags) addDeploymentFlags(command *cobra.Command) {
	addRequiredFlag(command, &f.directory, "dir", "`directory` of the deployment")
	command.Flags().Float64Var(&f.scales.Records, "record-scale", 1, "`factor` for every record count; the same for prepare and run")
}

func (f *benchFlags) addSummaryFlags(command *cobra.Command, historyUsage string) {
	addRequiredFlag(command, &f.historyPath, "history", historyUsage)
	command.Flags().DurationVar(&f.window, "window", report.DefaultWindow, "`duration` of the windows into which the summary divides each phase")
	command.Flags().BoolVar(&f.isJSON, "json", false, "print the summary as one JSON object")
}

func (f *benchFlags) printSummary(command *cobra.Command, summary *report.Summary) error {
	if f.isJSON {
		return summary.WriteJSON(command.OutOrStdout())
	}
	return summary.WriteText(command.OutOrStdout())
}

func addRequiredFlag(command *cobra.Command, value *string, name, usage string) {
	command.Flags().StringVar(value, name, "", usage+" (required)")
	cobra.CheckErr(command.MarkFlagRequired(name))
}
