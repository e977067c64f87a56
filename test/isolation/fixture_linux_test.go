package isolation

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/internal/deploy/namespaces"
	"pinegate.example/cordon/internal/deploy/wiring"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/separation"
	"pinegate.example/cordon/internal/wire"
	"pinegate.example/cordon/test/harness"
)

var (
	maker, rival = ledger.ClusterID{Company: 1}, ledger.ClusterID{Company: 2}
	topology     = harness.Topology{Companies: []string{"maker", "rival"}, ShardCount: 1, SharedCollections: [][]string{{"maker", "rival"}}}
)

func TestMain(m *testing.M) {
	if len(os.Args) < 3 || os.Args[1] != programArgument {
		harness.Main(m)
	} else if err := programs[os.Args[2]](os.Args[3:]); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// rehearsal is an isolated deployment whose nodes are not started yet.
type rehearsal struct {
	*harness.Deployment
	t    *testing.T
	plan *wiring.Plan
}

func startRehearsal(t *testing.T) *rehearsal {
	r := &rehearsal{Deployment: harness.Prepare(t, harness.NewWorkload(topology)), t: t}
	r.buildNetwork()
	return r
}

func (r *rehearsal) buildNetwork() {
	t := r.t
	err := r.StartIsolation(t.Context(), r.StartOptions)
	if errors.Is(err, namespaces.ErrUnavailable) {
		require.SkipUnlessCI(t, "%v", err)
	}
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, r.StopIsolation()) })
	r.plan, err = r.BuildPlan()
	require.NoError(t, err)
}

func (r *rehearsal) getName(node ledger.NodeID) string { return r.GetNode(node).Name }

// startProcess returns the process and a function that reads its output so far.
func (r *rehearsal) startProcess(machine string, arguments ...string) (*namespaces.Process, func() string) {
	r.t.Helper()
	output, err := os.CreateTemp(filepath.Dir(r.Directory), "output")
	require.NoError(r.t, err)
	defer func() { _ = output.Close() }()
	command := namespaces.Command{Machine: machine, Path: arguments[0], Arguments: arguments, IsAttached: true}
	process, err := r.StartCommand(r.t.Context(), command, output, output, output)
	require.NoError(r.t, err)
	return process, func() string {
		content, err := os.ReadFile(output.Name())
		require.NoError(r.t, err)
		return string(content)
	}
}

func (r *rehearsal) buildProgramArguments(name string, arguments ...string) []string {
	executable, err := os.Executable()
	require.NoError(r.t, err)
	return append([]string{executable, programArgument, name}, arguments...)
}

// runProgram runs one of programs on machine, and returns its output.
func (r *rehearsal) runProgram(machine, name string, arguments ...string) string {
	r.t.Helper()
	process, readOutput := r.startProcess(machine, r.buildProgramArguments(name, arguments...)...)
	if exit := process.WaitForExit(); exit.Code != 0 {
		r.t.Fatalf("%s %v on %s: %s\n%s", name, arguments, machine, exit.Description, readOutput())
	}
	return readOutput()
}

// verifyMachine runs "cordon net verify", and returns the findings of each check that has any.
func (r *rehearsal) verifyMachine(node ledger.NodeID, flags ...string) map[separation.Check]string {
	r.t.Helper()
	arguments := append([]string{r.StartOptions.Executable, "net", "verify", "--json", "--config", r.GetNode(node).GetIsolatedConfigPath()}, flags...)
	process, readOutput := r.startProcess(r.getName(node), arguments...)
	exit := process.WaitForExit()
	var report separation.Report
	if err := json.NewDecoder(strings.NewReader(readOutput())).Decode(&report); err != nil || (exit.Code == 0) != (report.FindingCount == 0) {
		r.t.Fatalf("net verify ended with %s and the output:\n%s", exit.Description, readOutput())
	}
	findings := map[separation.Check]string{}
	for _, result := range report.Results {
		if len(result.Findings) > 0 {
			findings[result.Check] = strings.Join(result.Findings, "\n")
		}
	}
	return findings
}

// expectFindings requires exactly the checks of expected to fail, each with a finding that contains its text.
func (r *rehearsal) expectFindings(node ledger.NodeID, expected map[separation.Check]string, flags ...string) {
	r.t.Helper()
	findings := r.verifyMachine(node, flags...)
	isMatch := len(findings) == len(expected)
	for check, text := range expected {
		isMatch = isMatch && strings.Contains(findings[check], text)
	}
	if !isMatch {
		r.t.Fatalf("%s has the findings %q, expected %q", r.getName(node), findings, expected)
	}
}

// expectRefusal requires node to exit during its start, with every one of texts in its error.
func (r *rehearsal) expectRefusal(node ledger.NodeID, texts ...string) {
	r.t.Helper()
	err := local.StartNodes(r.t.Context(), r.StartOptions, r.GetNode(node))
	for _, text := range append(texts, "refuses to start") {
		if !strings.Contains(fmt.Sprint(err), text) {
			r.t.Fatalf("the start ended with %v, expected %q", err, text)
		}
	}
}

// startAlone starts node without its peers, and waits until it has passed its guards.
func (r *rehearsal) startAlone(node ledger.NodeID) {
	r.t.Helper()
	options := r.StartOptions
	options.SkipWait = true
	require.NoError(r.t, local.StartNodes(r.t.Context(), options, r.GetNode(node)))
	harness.WaitUntil(r.t, func() error {
		_, err := r.FetchStatus(r.GetNode(node))
		return err
	})
}

func (r *rehearsal) editConfig(node ledger.NodeID, edit func(*wire.NodeConfig)) {
	r.t.Helper()
	path := r.GetNode(node).GetIsolatedConfigPath()
	nodeConfig, err := config.LoadNodeConfig(path)
	require.NoError(r.t, err)
	edit(nodeConfig)
	require.NoError(r.t, config.SaveNodeConfig(path, nodeConfig))
}

func (r *rehearsal) expectNoWarning(nodes ...local.Node) {
	r.t.Helper()
	for _, node := range nodes {
		if log := r.ReadLog(node); strings.Contains(log, "inbound connection failed") {
			r.t.Errorf("%s logged a failed connection:\n%s", node.Name, log)
		}
	}
}
