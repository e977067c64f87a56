package isolation

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"pinegate.example/cordon/internal/deploy/envelope"
	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/harness"
)

func TestPushedUpdatesUnderLoad(t *testing.T) {
	companies := []string{"maker", "rival", "supplier"}
	f := startOperatedFleet(t, harness.Topology{Companies: companies, ShardCount: 1, SharedCollections: [][]string{companies}})
	load := f.StartLoad()
	load.WaitForReceipts()
	pids := map[string]int{}
	for _, node := range f.Nodes {
		pids[node.Name] = f.GetPID(node)
	}
	for _, runStep := range []func(){f.approveFormat, f.addCollection, f.refuseInvalidUpdates, f.renewCertificatesWithInterruptions} {
		runStep()
		load.WaitForReceipts()
	}
	for _, node := range f.Nodes {
		if f.GetPID(node) != pids[node.Name] {
			t.Errorf("%s has restarted", node.Name)
		}
	}
	f.pushDuringOutage()
	load.WaitForReceipts()
	replaced := f.replaceFilter()
	load.WaitForReceipts()
	load.FinishAndCheck(replaced)
	f.removeRivalAndRotateAuthority()
}

// replaceFilter reuses the old machine's addresses and updater.
func (f *operatedFleet) replaceFilter() local.Node {
	node, output := f.FindNode("maker-s0-row0-filter0"), f.getPath("replacement")
	f.runAs("maker", "company replace-node --reuse-addresses %s --output %s", node.GetIsolatedConfigPath(), output)
	f.KillNodes(node)
	harness.ReplaceFile(f.t, node.GetIsolatedConfigPath(), filepath.Join(output, node.Name, "config.json"))
	require.NoError(f.t, os.RemoveAll(filepath.Join(output, node.Name)))
	f.StartNodes(node)
	for _, tier := range tiers {
		f.expectPush("maker-"+tier, output, 0, "Nodes updated")
	}
	if printed := f.runAs("maker", "company confirm %s", output); !strings.Contains(printed, "confirmed: 11") {
		f.t.Errorf("after the replacement, the company directory printed %q", printed)
	}
	return node
}

// removeRivalAndRotateAuthority pushes the two updates of the removal, and then those of the maker's rotation.
func (f *operatedFleet) removeRivalAndRotateAuthority() {
	exchange, stepCount := f.getPath("exchange"), 0
	pushStep := func(company string, tierCount int) {
		stepCount++
		updates := f.writeUpdates(company, fmt.Sprint("step", stepCount), "")
		for _, tier := range tiers[:tierCount] {
			f.expectPush(company+"-"+tier, updates, 0, "Nodes updated")
		}
		f.runAs(company, "company confirm %s", updates)
	}
	f.runAs("maker", "company protect --secret-key %s", f.getPath("recovery.key"))
	removal := "collection change-members --collection maker+rival+supplier --remove rival --exchange " + exchange
	f.runAs("maker", "%s", removal)
	f.runAs("supplier", "%s --from maker", removal)
	for _, company := range []string{"maker", "supplier"} {
		pushStep(company, 1)
		pushStep(company, len(tiers))
	}

	fingerprint := strings.Fields(f.runAs("maker", "company rotate-authority --secret-key %s --exchange %s", f.getPath("recovery.key"), exchange))[0]
	f.runAs("supplier", "company add-peer --replace-keys --manifest %s/maker.manifest.json --fingerprint %s", exchange, fingerprint)
	pushStep("supplier", len(tiers))
	pushStep("maker", len(tiers))
	for _, tier := range tiers {
		require.NoError(f.t, os.Rename(f.getPath("maker-"+tier), f.getPath("earlier-"+tier)))
		f.runAs("maker", "operator issue --inventory %s --tier %s --output %s", f.getPath("inventory.yaml"), tier, f.getPath("maker-"+tier))
	}
	for range 2 {
		f.runAs("maker", "company retire-authority --skip-checks")
		pushStep("maker", len(tiers))
	}
	f.expectExit("maker-orderers", 1, "0 of 4 nodes are ready", "status --operator %s", f.getPath("earlier-orderers"))
	f.runAs("maker", "client reissue --profile %[1]s --output %[1]s", f.getPath("maker.json"))
	f.expectExit(local.ClientsMachine, 0, "applied", "put maker+rival+supplier lot/8 released --profile %s --timeout %s", f.getPath("maker.json"), harness.Timeout)
}

func (f *operatedFleet) approveFormat() {
	for _, company := range f.Spec.Companies {
		states := f.getPath("states-" + company)
		for _, tier := range tiers {
			f.expectExit(company+"-"+tier, 0, "States in", "fleet states --operator %s --output %s", f.getPath(company+"-"+tier), states)
		}
		f.runAs(company, "company confirm %s", states)
		f.runAs(company, "collection upgrade")
		f.pushUpdates(company, f.writeUpdates(company, "format", ""))
	}
	for _, node := range f.Nodes {
		harness.WaitUntil(f.t, func() error {
			for name, status := range f.GetCollectionStatuses(node) {
				if status.Format != ledger.CurrentFormat {
					return fmt.Errorf("%s has %s in format %d", node.Name, name, status.Format)
				}
			}
			return nil
		})
	}
}

func (f *operatedFleet) addCollection() {
	members := []string{"maker", "supplier"}
	spec := f.writeFile("consortium.yaml", "companies: [maker, rival, supplier]\ncollections:\n- members: [maker, rival, supplier]\n- members: [maker, supplier]\n")
	records := f.writeFile("lots.csv", "key,value\nlot/7,released\n")
	for _, step := range []string{
		fmt.Sprintf("import maker+supplier %s --config %s", records, spec), "collection propose --config " + spec, "collection sign", "collection accept",
	} {
		if strings.HasPrefix(step, "collection") {
			step += " --exchange " + f.getPath("exchange")
		}
		for _, member := range members {
			f.runAs(member, "%s", step)
		}
	}
	for _, member := range members {
		f.pushUpdates(member, f.writeUpdates(member, "collection", ""))
	}
	for _, member := range members {
		profile := f.getPath(member + ".json")
		f.runAs(member, "client issue --name reader --output %s", profile)
		f.expectExit(local.ClientsMachine, 0, "released", "get maker+supplier lot/7 --profile %s --timeout %s", profile, harness.Timeout)
	}
}

func (f *operatedFleet) getRevision(name string) uint64 {
	return require.Value(f.FetchStatus(f.FindNode(name))).Revision
}

func (f *operatedFleet) refuseInvalidUpdates() {
	const host, name = "maker-orderers", "maker-s0-orderer0"
	replayed, current := f.writeUpdates("maker", "replayed", ""), f.writeUpdates("maker", "current", "")
	loadUpdate := func(updates, name string) *envelope.Envelope {
		return require.Value(envelope.Load(filepath.Join(updates, name)))
	}
	forged := loadUpdate(current, name)
	forged.Revision++
	invalid := []struct {
		cause  string
		update *envelope.Envelope
	}{
		{"lacks the signature of this node's company", forged},
		{"it is for a node of another company", loadUpdate(f.writeUpdates("rival", "foreign", ""), "rival-s0-orderer0")},
		{"it is for maker-s0-orderer1", loadUpdate(current, "maker-s0-orderer1")},
		{"the node is already at revision", loadUpdate(replayed, name)},
	}
	f.pushUpdates("maker", current)
	configPath := f.FindNode(name).GetIsolatedConfigPath()
	expectedConfig := string(require.Value(os.ReadFile(configPath)))
	for _, test := range invalid {
		require.NoError(f.t, test.update.WriteFile(f.getPath("invalid", name)))
		f.expectPush(host, f.getPath("invalid"), 1, test.cause)
	}
	if string(require.Value(os.ReadFile(configPath))) != expectedConfig {
		f.t.Errorf("a refused update has changed the configuration of %s", name)
	}
}

// renewCertificatesWithInterruptions kills each tier's push once its first node reloads, and that node's updater in two tiers.
func (f *operatedFleet) renewCertificatesWithInterruptions() {
	const lifetime = 1000 * 24 * time.Hour
	updates := f.writeUpdates("maker", "renewal", fmt.Sprint("--certificate-lifetime ", lifetime))
	for index, first := range []string{"maker-s0-executor0", "maker-s0-row1-filter0", "maker-s0-row0-filter0", "maker-s0-orderer0"} {
		host, configPath := "maker-"+tiers[index], f.FindNode(first).GetIsolatedConfigPath()
		earlier := require.Value(os.Stat(configPath))
		push, readOutput := f.startOn(host, "fleet push --operator %s %s", f.getPath(host), updates)
		for deadline := time.Now().Add(harness.Timeout); os.SameFile(earlier, require.Value(os.Stat(configPath))); time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				f.t.Fatalf("%s has no update, and the push has printed:\n%s", first, readOutput())
			}
		}
		if err := push.Kill(); !errors.Is(err, os.ErrProcessDone) {
			require.NoError(f.t, err)
		}
		if index%3 == 0 {
			require.NoError(f.t, f.updaters[first].Kill())
			f.updaters[first].WaitForExit()
			f.startUpdater(first)
		}
		push.WaitForExit()
		f.expectPush(host, updates, 0, "Nodes updated")
	}
	f.pushUpdates("maker", updates) // This repetition changes nothing.
	for _, node := range f.ListCompanyNodes("maker") {
		if expiry := require.Value(f.FetchStatus(node)).CertificateExpiry; (time.Until(expiry) - lifetime).Abs() > time.Hour {
			f.t.Errorf("the certificate of %s expires at %s, expected in %s", node.Name, expiry, lifetime)
		}
	}
}

func (f *operatedFleet) pushDuringOutage() {
	const host, stopped, running = "maker-executors", "maker-s0-executor2", "maker-s0-executor0"
	updates, revision := f.writeUpdates("maker", "outage", ""), f.getRevision(running)
	// Without an update of its own, the stopped node is only a peer whose readiness the push needs.
	require.NoError(f.t, os.Rename(filepath.Join(updates, stopped), f.getPath("withheld")))
	f.KillNodes(f.FindNode(stopped))
	f.expectPush(host, updates, 1, stopped+" is unreachable", "--timeout 1s")
	if f.getRevision(running) != revision {
		f.t.Fatalf("%s was updated while its peer was down", running)
	}
	f.expectPush(host, updates, 0, "Nodes updated: 2", "--skip", stopped)
	require.NoError(f.t, os.Rename(f.getPath("withheld"), filepath.Join(updates, stopped)))
	f.StartNodes(f.FindNode(stopped))
	f.pushUpdates("maker", updates)
}
