package local

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"time"

	"pinegate.example/cordon/internal/deploy/namespaces"
)

// DefaultStartTimeout leaves a node with an empty disk time to copy a large state.
const DefaultStartTimeout = 10 * time.Minute

const readinessPollInterval = 50 * time.Millisecond

// StartOptions control how nodes are started. The zero value starts detached
// processes of the running program.
type StartOptions struct {
	// Executable is run as "Executable node --config FILE".
	Executable string
	// NodeExecutables overrides Executable, by node name.
	NodeExecutables map[string]string
	// Environment holds KEY=VALUE entries that the nodes get besides the caller's.
	Environment []string
	// Attached makes Linux kill the nodes when the caller dies without stopping them.
	Attached bool
	// SkipWait returns once the nodes run, without waiting until they are ready.
	SkipWait bool
	// Timeout of zero means DefaultStartTimeout.
	Timeout    time.Duration
	OnProgress ProgressFunc
	// OperatorHosts are further machines that StartIsolation attaches to the plan's segments.
	OperatorHosts []namespaces.Machine
}

// StartNodes starts those of nodes that are stopped, and waits until all of nodes
// are ready. If one exits, the timeout passes or ctx ends, it stops the processes
// that it started, and the error names the node and the cause.
func StartNodes(ctx context.Context, options StartOptions, nodes ...Node) error {
	children := map[string]*child{}
	err := launchStoppedNodes(ctx, options, nodes, children)
	if err == nil {
		err = waitForNodes(ctx, options, nodes, children)
	}
	if err == nil {
		return nil
	}
	if ctx.Err() != nil {
		err = fmt.Errorf("interrupted while starting nodes: %w", ctx.Err())
	}
	var started []runningProcess
	for name, child := range children {
		started = append(started, runningProcess{name: name, process: child.process, hasExited: child.hasExited})
	}
	return errors.Join(err, stopProcesses(started, stopTimeout))
}

func launchStoppedNodes(ctx context.Context, options StartOptions, nodes []Node, children map[string]*child) error {
	if err := options.resolveExecutable(); err != nil {
		return err
	}
	if len(nodes) == 0 {
		return nil
	}
	deployment, err := Open(nodes[0].getDeploymentDirectory())
	if err != nil {
		return err
	}
	nodesPerCore := len(deployment.Nodes) / runtime.NumCPU()
	for _, node := range nodes {
		pid, err := node.GetPID()
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		if pid != 0 {
			continue
		}
		child, err := launchNode(ctx, node, options, nodesPerCore)
		if err != nil {
			return fmt.Errorf("start %s: %w", node.Name, err)
		}
		children[node.Name] = child
	}
	return nil
}

func waitForNodes(ctx context.Context, options StartOptions, nodes []Node, children map[string]*child) error {
	timeout := cmp.Or(options.Timeout, DefaultStartTimeout)
	deadline := time.Now().Add(timeout)
	for pending := nodes; ; {
		statuses, err := GetStatuses(ctx, pending...)
		if err != nil {
			return err
		}
		if err := checkNoneExited(nodes, children); err != nil {
			return err
		}
		progress, stillPending := Progress{Stage: "Starting nodes", Total: int64(len(nodes))}, []Node(nil)
		for index, status := range statuses {
			if status.Ready || options.SkipWait && status.PID != 0 {
				continue
			}
			if status.PID == 0 && children[status.Name] == nil {
				return newExitError(pending[index], "stopped")
			}
			stillPending = append(stillPending, pending[index])
			progress.Detail = status.Name + " is waiting for " + status.WaitingFor
		}
		pending, progress.Done = stillPending, int64(len(nodes)-len(stillPending))
		if options.OnProgress != nil {
			options.OnProgress(progress)
		}
		if len(pending) == 0 {
			return nil
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("%d of %d nodes are not ready after %s: %s; %s",
				len(pending), len(nodes), timeout, progress.Detail, describeLog(pending[len(pending)-1]))
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(readinessPollInterval + time.Duration(len(pending))*time.Millisecond):
		}
	}
}

func checkNoneExited(nodes []Node, children map[string]*child) error {
	for _, node := range nodes {
		if child := children[node.Name]; child != nil && child.hasExited() {
			return newExitError(node, child.outcome)
		}
	}
	return nil
}

func newExitError(node Node, cause string) error {
	return fmt.Errorf("%s exited during startup (%s); %s", node.Name, cause, describeLog(node))
}
