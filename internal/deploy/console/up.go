package console

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"pinegate.example/cordon/internal/deploy/company"
	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/internal/deploy/specfile"
	"pinegate.example/cordon/internal/ledger"
)

// BoundaryWarning is shown whenever a whole consortium starts on one machine.
const BoundaryWarning = "One machine is not a confidentiality boundary: its users can read every company's keys and records."

// UpOptions are the flags of "cordon dev up".
type UpOptions struct {
	Directory string
	// ConfigPath names the consortium file for a new directory. Empty means the example consortium.
	ConfigPath string
	Foreground bool
	// Isolate gives each node its own network namespace until StopDeployment.
	Isolate bool
	Timeout time.Duration
}

// StartDeployment provisions the directory if it is new, starts every stopped
// node and returns when all are ready. In the foreground it then waits until ctx
// ends, and stops all nodes.
func StartDeployment(ctx context.Context, output, progressOutput io.Writer, options UpOptions) error {
	ctx, stop := CancelOnHangup(ctx)
	defer stop()
	display := NewProgressDisplay(progressOutput)
	deployment, err := openOrPrepare(ctx, options, display)
	upgradeNotice := ""
	if err == nil {
		startOptions := local.StartOptions{Attached: options.Foreground, Timeout: options.Timeout, OnProgress: display.Update}
		upgradeNotice, err = upgradeAndStart(ctx, deployment, startOptions, options.Isolate)
	}
	display.Finish()
	if err != nil {
		return err
	}
	_, _ = fmt.Fprint(output, upgradeNotice)
	stopHint := "cordon dev down --dir " + options.Directory
	if options.Foreground {
		stopHint = "Ctrl-C"
	}
	isolationNote := ""
	if deployment.IsIsolated() {
		isolationNote = " Each has its own network namespace."
	}
	_, err = fmt.Fprintf(output, "All %d nodes are ready.%s\n%s\nA client profile: %s\nTo stop: %s\n",
		len(deployment.Nodes), isolationNote, BoundaryWarning, deployment.GetClientProfilePath(deployment.Nodes[0].Company, 0), stopHint)
	if !options.Foreground {
		return err
	}
	if err == nil {
		<-ctx.Done()
	}
	return errors.Join(err, StopDeployment(output, deployment))
}

// upgradeAndStart starts the nodes, in the current format if the deployment can be upgraded. The notice says what it did about that.
func upgradeAndStart(ctx context.Context, deployment *local.Deployment, options local.StartOptions, shouldIsolate bool) (notice string, _ error) {
	// Running nodes of v0.1.0 never load their updates.
	upgradeContext, cancel := context.WithTimeout(ctx, cmp.Or(options.Timeout, local.DefaultStartTimeout))
	defer cancel()
	var approved []*ledger.Collection
	_, err := deployment.UpgradeFormat(upgradeContext)
	if err == nil {
		approved, err = deployment.ApproveFormat(upgradeContext, options)
	}
	switch {
	case errors.Is(err, company.ErrNotUpgradable):
		notice = fmt.Sprintf("The deployment keeps its format; %v\n", err)
	case err != nil && upgradeContext.Err() != nil:
		return "", fmt.Errorf("%w; if nodes of an earlier version are running, run \"cordon dev down\" and repeat this command", err)
	case err != nil:
		return "", err
	}
	if err := startAllNodes(ctx, deployment, options, shouldIsolate); err != nil || len(approved) == 0 {
		return notice, err
	}
	return "Upgraded the deployment to this version's format. Earlier versions can no longer open it.\n", deployment.WaitForFormat(upgradeContext, approved)
}

// startAllNodes removes the namespaces that it created if the nodes fail to start.
func startAllNodes(ctx context.Context, deployment *local.Deployment, options local.StartOptions, shouldIsolate bool) error {
	if !shouldIsolate || deployment.IsIsolated() {
		return local.StartNodes(ctx, options, deployment.Nodes...)
	}
	if err := deployment.StartIsolation(ctx, options); err != nil {
		return err
	}
	if err := local.StartNodes(ctx, options, deployment.Nodes...); err != nil {
		return errors.Join(err, deployment.StopIsolation())
	}
	return nil
}

// StopDeployment stops every node and ends any isolation.
func StopDeployment(output io.Writer, deployment *local.Deployment) error {
	return errors.Join(StopNodes(output, false, deployment.Nodes...), deployment.StopIsolation())
}

func openOrPrepare(ctx context.Context, options UpOptions, display *ProgressDisplay) (*local.Deployment, error) {
	spec := local.NewExampleSpec()
	if options.ConfigPath != "" {
		var err error
		if spec, err = specfile.Load(options.ConfigPath); err != nil {
			return nil, err
		}
	}
	deployment, err := local.Open(options.Directory)
	switch {
	case errors.Is(err, local.ErrNoDeployment):
		return local.Prepare(ctx, options.Directory, spec, local.Options{OnProgress: display.Update})
	case err == nil && options.ConfigPath != "" && !deployment.Spec.IsEquivalent(spec):
		return nil, fmt.Errorf("%s holds a consortium that differs from %s; omit --config to start it, run \"cordon dev extend\", or choose another --dir",
			options.Directory, options.ConfigPath)
	default:
		return deployment, err
	}
}

// StartNodes starts those of nodes that are stopped, and returns when all are ready.
func StartNodes(ctx context.Context, progressOutput io.Writer, timeout time.Duration, nodes ...local.Node) error {
	display := NewProgressDisplay(progressOutput)
	defer display.Finish()
	return local.StartNodes(ctx, local.StartOptions{Timeout: timeout, OnProgress: display.Update}, nodes...)
}

// StopNodes stops or kills nodes, and says how many were running.
func StopNodes(output io.Writer, shouldKill bool, nodes ...local.Node) error {
	runningCount := 0
	for _, node := range nodes {
		// The stop below reports a node that cannot be inspected.
		if pid, _ := node.GetPID(); pid != 0 {
			runningCount++
		}
	}
	stop := local.StopNodes
	if shouldKill {
		stop = local.KillNodes
	}
	if err := stop(nodes...); err != nil {
		return err
	}
	_, err := fmt.Fprintf(output, "Nodes stopped: %d.\n", runningCount)
	return err
}
