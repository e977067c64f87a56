package operations

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/harness"
)

// findTable returns the first file of records in the artifact that matches pattern.
func findTable(pattern ...string) string {
	paths := require.Value(filepath.Glob(filepath.Join(append(pattern, "*")...)))
	return paths[slices.IndexFunc(paths, func(path string) bool { return filepath.Ext(path) != ".json" })]
}

// The tables are altered after "node apply" has verified them, so only the executors can notice.
func TestExecutorsInstallOnlyAgreedRecords(t *testing.T) {
	for _, damage := range []string{"earlier import", "flipped bit"} {
		t.Run(damage, func(t *testing.T) {
			topology := harness.Topology{Companies: []string{"maker", "supplier"}, ShardCount: 1}
			c := &consortium{Deployment: harness.Start(t, harness.NewWorkload(topology)), t: t}
			specPath := c.writeFile("consortium.yaml", "companies: [maker, supplier]\ncollections: [{name: stock, members: [maker, supplier]}]\n")
			importValue := func(value string) (table []byte) {
				for _, company := range topology.Companies {
					c.runAs(company, "import stock %s --config %s", c.writeFile("stock.csv", "key,value\nlot,"+value), specPath)
				}
				return require.Value(os.ReadFile(findTable(c.GetCompanyDirectory("maker"), "records-*", "0")))
			}
			badTable, table := importValue("999"), importValue("100")
			if damage == "flipped bit" {
				badTable = append([]byte{table[0] ^ 1}, table[1:]...)
			}
			c.agreeOnCollections(specPath, topology.Companies...)
			executors := slices.DeleteFunc(c.ListCompanyNodes("maker"), func(node local.Node) bool { return node.ID.Role() != ledger.RoleExecutor })
			c.KillNodes(executors...)
			c.updateNodes(topology.Companies...)
			for _, executor := range executors {
				require.NoError(t, os.WriteFile(findTable(executor.GetDataDirectory(), "incoming-*"), badTable, 0o600))
			}
			c.LaunchNodes(executors...)
			profileFlag := c.issueClient("maker", "clerk")
			c.expectOutput("applied", "put", "maker", "unrelated", "1", profileFlag)

			for _, executor := range executors {
				harness.WaitUntil(t, func() error { _, err := c.FetchStatus(executor); return err })
				if !strings.Contains(c.ReadLog(executor), "ignoring imported records") {
					t.Fatalf("%s has installed the table without an error", executor.Name)
				}
			}

			// One repaired copy serves the whole cluster.
			c.KillNodes(executors[0])
			require.NoError(t, os.WriteFile(findTable(executors[0].GetDataDirectory(), "incoming-*"), table, 0o600))
			c.LaunchNodes(executors[0])
			c.expectOutput(`"100"`, "get", "stock", "lot", profileFlag)
			c.WaitUntilReady(executors...)
			for _, executor := range executors {
				if log := c.ReadLog(executor); strings.Contains(log, "store is corrupt") {
					t.Errorf("%s discarded its store:\n%s", executor.Name, log)
				}
			}
		})
	}
}
