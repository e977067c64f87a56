package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"time"

	"pinegate.example/cordon/internal/bench/history"
	"pinegate.example/cordon/internal/bench/load"
	"pinegate.example/cordon/internal/bench/remote"
	"pinegate.example/cordon/internal/bench/report"
	"pinegate.example/cordon/internal/bench/workload"
	"pinegate.example/cordon/internal/deploy/local"
)

// RunOptions are the inputs of Run. Only Directory and HistoryPath are required.
type RunOptions struct {
	Directory, HistoryPath string
	// AllowUsed accepts a deployment that an earlier run changed.
	AllowUsed bool
	// AllowInvalidReceipts accepts a run in which receipts failed verification, for forging orderers.
	AllowInvalidReceipts bool
	// Part selects a share of the load. All parts need the same StartTime.
	Part workload.Part
	// CompaniesByPart lists the companies that each part serves. If it is nil, each serves all.
	CompaniesByPart [][]string
	// StartTime is when the first phase starts. Zero means at once.
	StartTime time.Time
	// MaxOpenCount and DrainTimeout are those of load.Options.
	MaxOpenCount uint
	DrainTimeout time.Duration
	// Window is that of SummarizeFile.
	Window time.Duration
	// CPUProfilePath, if set, receives a profile of this process while it offers the load.
	CPUProfilePath string
	// ProgressOutput receives the progress display and warnings.
	ProgressOutput io.Writer
	// OnProgress lets a test time its faults. It must return quickly.
	OnProgress func(load.Progress)
}

// Run offers w, which is already scaled, to the running deployment that Prepare
// created for it. It writes the history and returns its summary, and does not check it.
// If a receipt failed verification, or the deployment stopped answering, it returns the summary and also an error.
func Run(ctx context.Context, w *workload.Workload, options RunOptions) (*report.Summary, error) {
	if options.ProgressOutput == nil {
		options.ProgressOutput = io.Discard
	}
	deployment, err := openDeployment(w, options)
	if err != nil {
		return nil, err
	}
	clients, err := OpenClients(w, deployment)
	if err != nil {
		return nil, err
	}
	var silence silenceDetector
	resources, err := recordHistory(ctx, w, deployment, clients, &silence, options)
	if err := errors.Join(err, clients.Close()); err != nil {
		return nil, err
	}
	summary, err := SummarizeFile(ctx, w, options.HistoryPath, options.Window)
	if err != nil {
		return nil, err
	}
	resources.addToSummary(summary)
	if count := clients.CountInvalidReceipts(); count > 0 && !options.AllowInvalidReceipts {
		return summary, fmt.Errorf("%d receipts failed verification, so an orderer is faulty; they were discarded and %s is complete "+
			"(--allow-invalid-receipts accepts this)", count, options.HistoryPath)
	}
	if silence.duration > cmp.Or(options.DrainTimeout, load.DefaultDrainTimeout)/2 {
		return summary, fmt.Errorf("the deployment has stopped answering: no receipt arrived in the last %s of the run, and %s has the open transactions as unknown",
			silence.duration.Round(time.Second), options.HistoryPath)
	}
	return summary, nil
}

// silenceDetector measures how long transactions have been open while none got a receipt.
type silenceDetector struct {
	receiptCount int
	startTime    time.Time
	duration     time.Duration
}

func (s *silenceDetector) recordProgress(progress load.Progress) {
	if progress.ReceiptCount > s.receiptCount || progress.OpenCount+progress.UnknownCount == 0 || s.startTime.IsZero() {
		s.receiptCount, s.startTime = progress.ReceiptCount, time.Now()
	}
	s.duration = time.Since(s.startTime)
}

// openDeployment makes the checks that need no running node.
func openDeployment(w *workload.Workload, options RunOptions) (*local.Deployment, error) {
	if info, err := os.Stat(options.HistoryPath); err == nil && !info.Mode().IsRegular() {
		return nil, fmt.Errorf("history %s is not a regular file; the summary is computed from it", options.HistoryPath)
	}
	if options.Part.Count > 0 && options.StartTime.IsZero() {
		return nil, errors.New("--part needs --start-at, with the same time for every part")
	}
	deployment, err := local.Open(options.Directory)
	if remote.IsPrepared(options.Directory) {
		deployment, err = &local.Deployment{Directory: options.Directory}, nil
	}
	if err != nil {
		return nil, err
	}
	if err := checkPreparedState(deployment, w); err != nil {
		return nil, err
	}
	if !options.AllowUsed {
		err = checkUnused(deployment, options)
	}
	_, scheduleErr := w.BuildSchedules()
	_, partitionErr := w.NewPartition(options.Part, options.CompaniesByPart)
	return deployment, cmp.Or(err, scheduleErr, partitionErr)
}

func recordHistory(ctx context.Context, w *workload.Workload, deployment *local.Deployment, clients *Clients, silence *silenceDetector, options RunOptions,
) (_ *resourceLog, err error) {
	if err := clients.waitUntilReady(ctx, w, deployment, options.ProgressOutput); err != nil {
		return nil, err
	}
	if err := clients.installOrderContract(ctx, w); err != nil {
		return nil, err
	}
	if delay := time.Since(options.StartTime); !options.StartTime.IsZero() && delay > 0 {
		return nil, fmt.Errorf("the start time passed %s before the run was ready; choose a later --start-at", delay.Round(time.Millisecond))
	}
	// The history is created this late, so that a refused run leaves an earlier one intact.
	file, err := history.CreateFile(options.HistoryPath)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	if err := markUsed(deployment, options); err != nil {
		return nil, err
	}
	stopProfile, err := startCPUProfile(options.CPUProfilePath)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, stopProfile()) }()
	resources, display := newResourceLog(ctx, deployment), newDisplay(options.ProgressOutput)
	defer display.finishBars()
	err = load.Run(ctx, w, clients, file, load.Options{
		MaxOpenCount:    int(min(options.MaxOpenCount, math.MaxInt32)),
		DrainTimeout:    options.DrainTimeout,
		Part:            options.Part,
		CompaniesByPart: options.CompaniesByPart,
		StartTime:       options.StartTime,
		ExchangePages:   clients.newExchange(w, options.Part, options.StartTime),
		OnProgress: func(progress load.Progress) {
			resources.recordProgress(progress)
			silence.recordProgress(progress)
			display.showProgress(progress)
			if options.OnProgress != nil {
				options.OnProgress(progress)
			}
		},
	})
	if err != nil {
		return nil, fmt.Errorf("the run stopped, and %s is incomplete: %w", options.HistoryPath, err)
	}
	resources.endStage()
	return resources, nil
}
