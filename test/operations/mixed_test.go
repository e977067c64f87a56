package operations

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/monitor"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/harness"
)

var (
	mixedRoundCount = flag.Int("mixed-rounds", 0, "run TestOperationsInRandomOrder with this many rounds, of minutes each")
	mixedSeed       = flag.Uint64("mixed-seed", 1, "the seed of TestOperationsInRandomOrder")
)

// mixedRun performs the maker's operations in random order.
type mixedRun struct {
	*consortium
	random                   *rand.Rand
	collections              []string
	restarted, backedUp      []local.Node
	revokedProfiles          []string
	outputCount, sharedEpoch int
}

// TestOperationsInRandomOrder takes minutes, and so runs only on request. See journal/change-review.md.
func TestOperationsInRandomOrder(t *testing.T) {
	if *mixedRoundCount == 0 {
		t.Skip("pass -mixed-rounds")
	}
	c := startConsortium(t, twoShards, harness.UseFrequentCheckpoints)
	m := &mixedRun{consortium: c, random: rand.New(rand.NewPCG(*mixedSeed, 0)), collections: []string{"maker", "maker+supplier"}}
	profile := c.issueClient("maker", "first")
	keysPath := c.writeFile("keys.json", harness.RunCommand(t, "receipt", "keys", profile))
	c.expectOutput("applied", "put", "maker+supplier", "lot", "released", profile, "--receipt", c.getPath("first.json"))
	for _, name := range []string{"maker-s0-orderer1", "maker-s1-orderer2", "maker-s0-executor1", "supplier-s1-orderer0"} {
		m.backedUp = append(m.backedUp, c.FindNode(name))
		harness.RunCommand(t, "node", "backup", "--config", c.FindNode(name).GetConfigPath(), "--output", c.getPath(name+".backup"))
	}
	operations := []func(){m.moveSeat, m.replaceOrderer, m.replaceExecutor, m.rotateKeys, m.revokeClient, m.restoreBackups, m.eraseDisks}
	for round := range *mixedRoundCount {
		for _, index := range m.random.Perm(len(operations)) {
			t.Logf("round %d, operation %d", round, index)
			operations[index]()
			c.WaitUntilReady(c.Nodes...)
			c.load.WaitForReceipts()
		}
		if round == 0 {
			m.admitCompany()
		}
		c.expectOutput("released", "get", "maker", "lot", "--from", "maker+supplier", profile, "--receipt", c.getPath(fmt.Sprint(round, ".json")))
		for _, name := range []string{"first.json", fmt.Sprint(round, ".json")} {
			harness.RunCommand(t, "receipt", "verify", c.getPath(name), "--keys", keysPath)
		}
		for _, revoked := range m.revokedProfiles {
			expectFailure(t, "unauthorized", "get", "maker+supplier", "lot", revoked)
		}
		c.checkAudits()
		for _, collection := range m.collections {
			c.auditLog(collection, "--company=maker")
		}
		waitForReport(t, c.Deployment, "no problem", func(report monitor.Report) bool { return len(report.Problems) == 0 })
	}
	c.finishAndCheck(m.restarted...)
}

func (m *mixedRun) newOutputPath() string {
	m.outputCount++
	return m.getPath(fmt.Sprint("output", m.outputCount))
}

// drawNode returns a node of the maker that the caller will restart.
func (m *mixedRun) drawNode(role ledger.Role) local.Node {
	nodes := m.SelectNodes(func(node local.Node) bool { return node.Company == "maker" && node.ID.Role() == role })
	m.restarted = append(m.restarted, nodes[m.random.IntN(len(nodes))])
	return m.restarted[len(m.restarted)-1]
}

func (m *mixedRun) waitForChanges() {
	harness.WaitUntil(m.t, func() error {
		for _, node := range m.ListActiveNodes() {
			for name, status := range m.GetCollectionStatuses(node) {
				if status.PendingChangeCount > 0 {
					return fmt.Errorf("%s has a pending change in %s", node.Name, name)
				}
			}
		}
		return nil
	})
}

func (m *mixedRun) moveSeat() {
	for _, collection := range m.collections {
		m.runAs("maker", "collection move-seat --collection %s --shard %d", collection, 1-m.findSeatShard(collection))
	}
	m.updateNodes("maker")
	m.waitForChanges()
}

func (m *mixedRun) replaceOrderer() {
	node, output := m.drawNode(ledger.RoleOrderer), m.newOutputPath()
	m.KillNodes(node)
	m.runAs("maker", "company replace-node --reuse-addresses %s --output %s", node.GetConfigPath(), output)
	harness.RunCommand(m.t, "dev", "apply", "--dir", m.Directory, output)
	m.installReplacement(node, output)
	m.waitForChanges()
}

func (m *mixedRun) replaceExecutor() {
	node, output, filterUpdates := m.drawNode(ledger.RoleExecutor), m.newOutputPath(), m.newOutputPath()
	m.KillNodes(node)
	harness.EraseDisk(m.t, node.GetDataDirectory())
	m.runAs("maker", "company replace-executor --reuse-addresses %s --output %s", node.GetConfigPath(), output)
	require.NoError(m.t, os.Rename(output+"/"+node.Name+"/config.json", node.GetConfigPath()))
	for range 2 {
		for _, offset := range []int{1, 0, 2} {
			executor := m.GetNode(node.ID.Cluster().Executor((node.ID.Index() + offset) % 3))
			harness.RunCommand(m.t, "node", "reshare", "--config", executor.GetConfigPath(), output+"/reshare.json")
		}
	}
	m.runAs("maker", "company finish-reshare --transcript %s/reshare.json --output %s", output, filterUpdates)
	harness.RunCommand(m.t, "dev", "apply", "--dir", m.Directory, filterUpdates)
	m.StartNodes(node)
	m.updateNodes("maker")
}

func (m *mixedRun) rotateKeys() {
	m.runAs("maker", "collection rotate-keys --collection maker,maker+supplier --exchange %s", m.getPath("exchange"))
	m.runAs("supplier", "collection accept-keys --from maker --exchange %s", m.getPath("exchange"))
	m.updateNodes("supplier", "maker")
	m.sharedEpoch++
	m.waitForKeyEpoch("maker+supplier", uint32(m.sharedEpoch))
	m.waitForChanges()
}

func (m *mixedRun) revokeClient() {
	for _, form := range revocationForms {
		name, output := fmt.Sprint("client", len(m.revokedProfiles)), m.newOutputPath()
		m.revokedProfiles = append(m.revokedProfiles, m.issueClient("maker", name))
		m.runAs("maker", "client revoke --name %s --output %s", name, output)
		form.editFile(m.t, output)
		harness.RunCommand(m.t, "client", "submit-revocation", output, m.issueClient("maker", name+"-successor"), "--timeout", harness.Timeout.String())
	}
}

// restoreBackups restores the backups from before every change.
func (m *mixedRun) restoreBackups() {
	m.KillNodes(m.backedUp...)
	for _, node := range m.backedUp {
		harness.EraseDisk(m.t, node.GetDataDirectory())
		harness.RunCommand(m.t, "node", "restore", "--config", node.GetConfigPath(), m.getPath(node.Name+".backup"))
	}
	m.StartNodes(m.backedUp...)
	m.restarted = slices.Concat(m.restarted, m.backedUp)
}

func (m *mixedRun) eraseDisks() {
	m.eraseAndRestart(m.drawNode(ledger.RoleOrderer), m.drawNode(ledger.RoleExecutor))
}

// admitCompany also creates a superset of the existing collections.
func (m *mixedRun) admitCompany() {
	exchange := m.getPath("exchange")
	inventory, subnet := "network: virtual\nmachines:\n", fmt.Sprintf("127.%d.%d", 1+rand.IntN(254), rand.IntN(256))
	for index := range 22 {
		inventory += fmt.Sprintf("- %s.%d\n", subnet, index+1)
	}
	inventoryPath := m.writeFile("inventory.yaml", inventory)
	specPath := m.writeFile("consortium.yaml", "companies: [maker, supplier, hospital]\nshards: 2\ncheckpoint_bytes: 32768\ncollections:\n"+
		"- members: [maker, supplier]\n- {name: all, members: [maker, supplier, hospital]}\n")
	fingerprints := map[string]string{}
	for _, company := range twoShards.Companies {
		fingerprints[company] = m.runAs(company, "company manifest --exchange %s", exchange)
	}
	m.runAs("hospital", "company init --name hospital --config %s --join %s/maker.manifest.json", specPath, exchange)
	fingerprint := m.runAs("hospital", "company manifest --inventory %s --exchange %s", inventoryPath, exchange)
	for _, company := range twoShards.Companies {
		m.runAs("hospital", "company add-peer --manifest %s/%s.manifest.json --fingerprint %s", exchange, company, fingerprints[company])
		m.runAs(company, "company add-peer --manifest %s/hospital.manifest.json --fingerprint %s --config %s", exchange, fingerprint, specPath)
	}
	m.agreeOnCollections(specPath, "maker", "supplier", "hospital")
	m.updateNodes("maker", "supplier")
	m.runAs("hospital", "company bundle --development --inventory %s --output %s", inventoryPath, m.getPath("bundles"))
	m.startBundles(m.getPath("bundles"))
	m.expectOutput("all:1", "put", "all", "order", "seven", m.issueClient("hospital", "pharmacy"))
	m.waitForChanges()
	m.expectOutput("seven", "get", "maker", "order", "--from", "all", m.issueClient("maker", "sales"))
	expectFailure(m.t, "all", "get", "all", "order", m.revokedProfiles[0])
	m.collections = append(m.collections, "all")
}
