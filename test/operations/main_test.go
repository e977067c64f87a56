package operations

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"pinegate.example/cordon/internal/bench/history"
	"pinegate.example/cordon/internal/bench/workload"
	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/harness"
)

var maxDelay = flag.Duration("max-delay", 0, "fail if a transaction takes longer during an operation; use 1s on an idle machine")

var twoCompanies = harness.Topology{Companies: []string{"maker", "supplier"}, ShardCount: 1, SharedCollections: [][]string{{"maker", "supplier"}}}

func TestMain(m *testing.M) { harness.Main(m) }

// consortium is a development deployment under load, and the commands of its companies' operators.
type consortium struct {
	*harness.Deployment
	t    *testing.T
	load *harness.Load
	pids []int
}

func startConsortium(t *testing.T, topology harness.Topology, options ...harness.SpecOption) *consortium {
	return startConsortiumWith(t, harness.NewWorkload(topology), options...)
}

func startConsortiumWith(t *testing.T, w *workload.Workload, options ...harness.SpecOption) *consortium {
	c := &consortium{Deployment: harness.Start(t, w, options...), t: t}
	for _, node := range c.Nodes {
		c.pids = append(c.pids, c.GetPID(node))
	}
	c.load = c.StartLoad()
	c.load.WaitForReceipts()
	return c
}

// getPath returns a path in the operators' shared working directory.
func (c *consortium) getPath(names ...string) string {
	return filepath.Join(filepath.Dir(c.Directory), filepath.Join(names...))
}

func (c *consortium) writeFile(name, content string) string {
	require.NoError(c.t, os.WriteFile(c.getPath(name), []byte(content), 0o600))
	return c.getPath(name)
}

// runAs runs a command, whose words are separated by spaces, on a company's directory.
func (c *consortium) runAs(company, format string, arguments ...any) string {
	c.t.Helper()
	words := append(strings.Fields(fmt.Sprintf(format, arguments...)), "--dir", c.GetCompanyDirectory(company))
	return strings.TrimSpace(harness.RunCommand(c.t, words...))
}

// writeUpdates returns the directory of a company's next updates.
func (c *consortium) writeUpdates(company string) string {
	c.t.Helper()
	parent, err := os.MkdirTemp(c.getPath(), "updates")
	require.NoError(c.t, err)
	c.runAs(company, "company update --output %s/updates", parent)
	return parent + "/updates"
}

// updateNodes writes and applies the updates of each of companies in turn.
func (c *consortium) updateNodes(companies ...string) {
	c.t.Helper()
	for _, company := range companies {
		harness.RunCommand(c.t, "dev", "apply", "--dir", c.Directory, c.writeUpdates(company))
	}
}

// issueClient returns the flag that selects a new profile.
func (c *consortium) issueClient(company, name string) (profileFlag string) {
	c.t.Helper()
	path := c.getPath(company + "." + name + ".json")
	c.runAs(company, "client issue --name %s --output %s", name, path)
	return "--profile=" + path
}

// expectOutput runs a client's command, which must succeed and print expected.
func (c *consortium) expectOutput(expected string, arguments ...string) {
	c.t.Helper()
	if output := harness.RunCommand(c.t, append(arguments, "--json", "--timeout", harness.Timeout.String())...); !strings.Contains(output, expected) {
		c.t.Fatalf("cordon %s printed %q, expected %q", strings.Join(arguments, " "), output, expected)
	}
}

// finishAndCheck requires a passing history, and that no node but replaced was restarted.
func (c *consortium) finishAndCheck(replaced ...local.Node) {
	c.t.Helper()
	c.load.WaitForReceipts()
	c.load.FinishAndCheck(replaced...)
	for index, node := range c.Nodes {
		if pid := c.GetPID(node); pid != c.pids[index] && !slices.Contains(replaced, node) {
			c.t.Errorf("%s runs as process %d, expected %d", node.Name, pid, c.pids[index])
		}
	}
	// No collection had a longer commit gap than its slowest transaction took.
	var delay time.Duration
	require.NoError(c.t, history.ReadFile(c.t.Context(), c.load.HistoryPath, func(_ int, entry *history.Entry) error {
		delay = max(delay, time.Duration(entry.CompletedNs-entry.SentNs))
		return nil
	}))
	if c.t.Logf("the slowest transaction took %s", delay.Round(time.Millisecond)); *maxDelay > 0 && delay > *maxDelay {
		c.t.Errorf("a transaction took %s, expected at most %s", delay, *maxDelay)
	}
}
