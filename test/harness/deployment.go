package harness

import (
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"pinegate.example/cordon/internal/bench"
	"pinegate.example/cordon/internal/bench/workload"
	"pinegate.example/cordon/internal/daemon"
	"pinegate.example/cordon/internal/deploy/genesis"
	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
)

// deadlineMargin is how long before the test binary's timeout, which skips cleanups, the nodes are killed.
const deadlineMargin = 5 * time.Second

// Deployment is a consortium that belongs to one test.
type Deployment struct {
	*local.Deployment
	Workload *workload.Workload
	// StartOptions apply to later starts. NodeExecutables substitutes faulty variants.
	StartOptions local.StartOptions

	t testing.TB
	// pausedNodes holds the names of the nodes that received SIGSTOP.
	pausedNodes map[string]bool
}

// SpecOption changes the consortium that Prepare provisions.
type SpecOption func(*provision.Spec)

// UseFrequentCheckpoints is a SpecOption under which a checkpoint takes about 50 transactions.
func UseFrequentCheckpoints(spec *provision.Spec) { spec.CheckpointBytes = 32 << 10 }

// Start calls Prepare and starts every node.
func Start(t testing.TB, w *workload.Workload, specOptions ...SpecOption) *Deployment {
	t.Helper()
	d := Prepare(t, w, specOptions...)
	d.StartNodes(d.Nodes...)
	return d
}

// Prepare calls ReserveMachine, then provisions and preloads w's topology.
func Prepare(t testing.TB, w *workload.Workload, specOptions ...SpecOption) *Deployment {
	t.Helper()
	directory := filepath.Join(ReserveMachine(t), "deployment")
	spec := bench.BuildSpec(w)
	for _, applyOption := range specOptions {
		applyOption(&spec)
	}
	options := local.Options{ClientsPerCompany: w.CountClients(0), Sources: map[string]genesis.Source{}}
	for _, collection := range w.Collections {
		options.Sources[collection.Name] = bench.NewGenesisSource(collection, w.InitialBalance)
	}
	_, err := local.Prepare(t.Context(), directory, spec, options)
	require.NoError(t, err)
	return Open(t, w, directory)
}

// Open takes ownership of the deployment that was prepared for w in directory,
// which is a child of the result of ReserveMachine.
func Open(t testing.TB, w *workload.Workload, directory string) *Deployment {
	t.Helper()
	deployment, err := local.Open(directory)
	require.NoError(t, err)
	d := &Deployment{Deployment: deployment, Workload: w, t: t, pausedNodes: map[string]bool{}}
	d.StartOptions = local.StartOptions{
		Executable: BuildExecutable(t, CordonPackage), NodeExecutables: map[string]string{}, Attached: true, Timeout: Timeout,
	}
	liveDeployments.Store(deployment, nil)
	if test, isTest := t.(*testing.T); isTest {
		if deadline, hasDeadline := test.Deadline(); hasDeadline {
			timer := time.AfterFunc(time.Until(deadline)-deadlineMargin, func() { _ = local.KillNodes(d.Nodes...) })
			t.Cleanup(func() { timer.Stop() })
		}
	}
	t.Cleanup(func() {
		if t.Failed() {
			d.logDiagnostics()
		}
		if err := local.KillNodes(d.Nodes...); err != nil {
			t.Error(err)
		}
		liveDeployments.Delete(deployment)
	})
	return d
}

// FindNode returns the node with the given name, such as maker-s0-executor1.
func (d *Deployment) FindNode(name string) local.Node {
	d.t.Helper()
	node, err := d.Deployment.FindNode(name)
	require.NoError(d.t, err)
	return node
}

// GetNode returns the node with the given ID.
func (d *Deployment) GetNode(id ledger.NodeID) local.Node {
	d.t.Helper()
	return d.FindNode(id.FormatName(d.Spec.Companies[id.Cluster().Company-1]))
}

// SelectNodes returns the nodes for which isSelected is true.
func (d *Deployment) SelectNodes(isSelected func(local.Node) bool) []local.Node {
	return slices.DeleteFunc(slices.Clone(d.Nodes), func(node local.Node) bool { return !isSelected(node) })
}

// ListCompanyNodes returns the nodes of one company.
func (d *Deployment) ListCompanyNodes(company string) []local.Node {
	return d.SelectNodes(func(node local.Node) bool { return node.Company == company })
}

// ListClusters returns every cluster, by company and shard.
func (d *Deployment) ListClusters() []ledger.ClusterID {
	var clusters []ledger.ClusterID
	for _, node := range d.Nodes {
		clusters = append(clusters, node.ID.Cluster())
	}
	return slices.Compact(clusters)
}

// LaunchNodes starts those of nodes that are stopped, and does not wait until they are ready.
func (d *Deployment) LaunchNodes(nodes ...local.Node) {
	d.t.Helper()
	options := d.StartOptions
	options.SkipWait = true
	require.NoError(d.t, local.StartNodes(d.t.Context(), options, nodes...))
}

// StartNodes starts those of nodes that are stopped, and waits until all of nodes are ready.
func (d *Deployment) StartNodes(nodes ...local.Node) {
	d.t.Helper()
	// A failed local.StartNodes stops the nodes, whose state the diagnostics need.
	d.LaunchNodes(nodes...)
	d.WaitUntilReady(nodes...)
}

// KillNodes sends SIGKILL and waits until the nodes have exited.
func (d *Deployment) KillNodes(nodes ...local.Node) {
	d.t.Helper()
	require.NoError(d.t, local.KillNodes(nodes...))
	d.markPaused(nodes, false)
}

// PauseNodes sends SIGSTOP. The nodes' connections stay open.
func (d *Deployment) PauseNodes(nodes ...local.Node) {
	d.t.Helper()
	require.NoError(d.t, local.SignalNodes(syscall.SIGSTOP, nodes...))
	d.markPaused(nodes, true)
}

// ResumeNodes sends SIGCONT.
func (d *Deployment) ResumeNodes(nodes ...local.Node) {
	d.t.Helper()
	require.NoError(d.t, local.SignalNodes(syscall.SIGCONT, nodes...))
	d.markPaused(nodes, false)
}

func (d *Deployment) markPaused(nodes []local.Node, isPaused bool) {
	for _, node := range nodes {
		d.pausedNodes[node.Name] = isPaused
	}
}

// GetPID returns the ID of the node's process, or zero if it is stopped.
func (d *Deployment) GetPID(node local.Node) int {
	d.t.Helper()
	pid, err := node.GetPID()
	require.NoError(d.t, err)
	return pid
}

// ReadLog returns everything that the node has logged, over all of its starts.
func (d *Deployment) ReadLog(node local.Node) string {
	content, _ := os.ReadFile(node.GetLogPath()) // A node that never started has no log.
	return string(content)
}

// EraseDisk leaves the data directory of a stopped node empty.
func EraseDisk(t testing.TB, dataDirectory string) {
	t.Helper()
	require.NoError(t, os.RemoveAll(dataDirectory))
	require.NoError(t, os.Mkdir(dataDirectory, 0o700))
}

// HideCopy makes a copy of a data directory as undetectable as a snapshot of its volume.
func HideCopy(t testing.TB, dataDirectory string) {
	t.Helper()
	require.NoError(t, daemon.WriteIdentityFile(dataDirectory))
}
