package operations

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/harness"
)

// agreeOnCollections runs the agreement among members, who all use the consortium file at specPath.
func (c *consortium) agreeOnCollections(specPath string, members ...string) {
	c.t.Helper()
	for _, step := range []string{"propose --config " + specPath, "sign", "accept"} {
		for _, member := range members {
			c.runAs(member, "collection %s --exchange %s", step, c.getPath("exchange"))
		}
	}
}

func TestOperationsCreateCollection(t *testing.T) {
	topology := harness.Topology{Companies: []string{"maker", "rival", "supplier"}, ShardCount: 1, SharedCollections: [][]string{{"maker", "supplier"}}}
	c := startConsortium(t, topology, harness.UseFrequentCheckpoints)
	const companies = "companies: [maker, rival, supplier]\ncheckpoint_bytes: 32768\ncollections:\n- members: [maker, supplier]\n"
	c.agreeOnCollections(c.writeFile("first.yaml", companies+"- members: [rival, supplier]\n"), "rival", "supplier")
	if paths, _ := filepath.Glob(c.getPath("exchange", "*maker*")); len(paths) > 0 {
		t.Errorf("the agreement involves a company that is no member: %v", paths)
	}
	c.updateNodes("rival", "supplier")
	c.expectOutput("rival+supplier:1", "put", "rival+supplier", "order", "seven", c.issueClient("rival", "first"))
	c.expectOutput("seven", "get", "rival+supplier", "order", c.issueClient("supplier", "first"))
	for _, node := range c.ListCompanyNodes("maker") {
		if log := c.ReadLog(node); len(c.GetCollectionStatuses(node)) != 2 || strings.Contains(log, "rival") {
			t.Errorf("%s has learned of the new collection: %s", node.Name, log)
		}
	}

	c.agreeOnCollections(c.writeFile("second.yaml", companies+"- members: [rival, supplier]\n- {name: all, members: [maker, rival, supplier]}\n"), "maker", "rival", "supplier")
	c.finishAndCheck(c.checkDependencyAdoption())
}

func TestOperationsAdmitCompany(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("the new company's machines need several loopback addresses")
	}
	c := startConsortium(t, twoCompanies)
	exchange := c.getPath("exchange")
	inventory, subnet := "network: virtual\nmachines:\n", fmt.Sprintf("127.%d.%d", 1+rand.IntN(254), rand.IntN(256))
	for index := range 11 {
		inventory += fmt.Sprintf("- %s.%d\n", subnet, index+1)
	}
	inventoryPath := c.writeFile("inventory.yaml", inventory)
	specPath := c.writeFile("consortium.yaml", "companies: [maker, supplier, hospital]\ncollections:\n- members: [maker, supplier]\n- members: [maker, hospital]\n")

	makerFingerprint := c.runAs("maker", "company manifest --exchange %s", exchange)
	c.runAs("hospital", "company init --name hospital --config %s --join %s/maker.manifest.json", specPath, exchange)
	fingerprint := c.runAs("hospital", "company manifest --inventory %s --exchange %s", inventoryPath, exchange)
	c.runAs("hospital", "company add-peer --manifest %s/maker.manifest.json --fingerprint %s", exchange, makerFingerprint)
	c.runAs("maker", "company add-peer --manifest %s/hospital.manifest.json --fingerprint %s --config %s", exchange, fingerprint, specPath)
	c.agreeOnCollections(specPath, "maker", "hospital")
	c.updateNodes("maker")
	c.runAs("hospital", "company bundle --development --inventory %s --output %s", inventoryPath, c.getPath("bundles"))
	c.startBundles(c.getPath("bundles"))

	c.expectOutput("maker+hospital:1", "put", "maker+hospital", "order", "seven", c.issueClient("hospital", "pharmacy"))
	c.expectOutput("seven", "get", "maker+hospital", "order", c.issueClient("maker", "sales"))
	c.finishAndCheck()
}

// startBundles starts a new company's nodes beside the development deployment, and waits until they are ready.
// A client that reaches fewer than 2f+1 orderers first sends a key probe, which takes a position in the log.
func (c *consortium) startBundles(directory string) {
	var nodes []local.Node
	for _, bundle := range require.Value(os.ReadDir(directory)) {
		// Development nodes dial from 127.0.0.1 and not from their published address, which a wiring plan refuses.
		path := filepath.Join(directory, bundle.Name(), "config.json")
		nodeConfig := require.Value(config.ReadNodeConfig(path))
		nodeConfig.Wiring = nil
		require.NoError(c.t, config.SaveNodeConfig(path, nodeConfig))
		harness.StartCommand(c.t, nil, "node", "--config", path)
		nodes = append(nodes, local.Node{Name: bundle.Name(), Directory: filepath.Dir(path)})
	}
	harness.WaitUntil(c.t, func() error {
		statuses, err := local.GetStatuses(c.t.Context(), nodes...)
		for _, status := range statuses {
			if !status.Ready {
				return fmt.Errorf("%s is waiting for %s", status.Name, status.WaitingFor)
			}
		}
		return err
	})
}
