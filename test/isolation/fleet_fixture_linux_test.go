package isolation

import (
	"encoding/json"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/deploy/keybackup"
	"pinegate.example/cordon/internal/deploy/namespaces"
	"pinegate.example/cordon/internal/deploy/updater"
	"pinegate.example/cordon/internal/deploy/wiring"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
	"pinegate.example/cordon/test/harness"
)

const operatorPort = 7401

// tiers are in the order of an update.
var tiers = []string{"executors", "row1", "row0", "orderers"}

// operatedFleet is an isolated deployment with an operator host for each tier of each company, named COMPANY-TIER.
// v0.4.0 has provisioned it, and its machines run this program.
type operatedFleet struct {
	*rehearsal
	// updaters is by node name.
	updaters map[string]*namespaces.Process
}

func startOperatedFleet(t *testing.T, topology harness.Topology) *operatedFleet {
	parent, w := harness.ReserveMachine(t), harness.NewWorkload(topology)
	directory, workloadPath := filepath.Join(parent, "deployment"), filepath.Join(parent, "workload.json")
	require.NoError(t, os.WriteFile(workloadPath, require.Value(json.Marshal(w)), 0o600))
	harness.StartProgram(t, harness.BuildRelease(t, harness.Version040), nil, "bench", "prepare", "--workload", workloadPath, "--dir", directory).WaitForSuccess()
	f := &operatedFleet{&rehearsal{Deployment: harness.Open(t, w, directory), t: t}, map[string]*namespaces.Process{}}

	plan := require.Value(f.BuildPlan())
	inventoryPath := f.writeFile("inventory.yaml", fmt.Sprintln("operator_port:", operatorPort))
	f.publishPlannedAddresses(inventoryPath)
	for index, company := range topology.Companies {
		cluster := ledger.ClusterID{Company: ledger.CompanyID(index + 1)}
		for tierIndex, node := range []ledger.NodeID{cluster.Executor(0), cluster.Filter(1, 0), cluster.Filter(0, 0), cluster.Orderer(0)} {
			name := company + "-" + tiers[tierIndex]
			f.StartOptions.OperatorHosts = append(f.StartOptions.OperatorHosts, buildOperatorHost(name, plan.FindMachine(node), byte(200+index)))
			f.runAs(company, "operator issue --inventory %s --tier %s --output %s", inventoryPath, tiers[tierIndex], f.getPath(name))
		}
	}
	f.buildNetwork()
	publicKeyPath := filepath.Join(filepath.Dir(f.Nodes[0].GetIsolatedConfigPath()), updater.RecoveryKeyName)
	harness.RunCommand(t, "backup", "create-key", "--secret-key", f.getPath("recovery.key"), "--public-key", publicKeyPath)
	for _, node := range f.Nodes {
		machine := *plan.FindMachine(node.ID)
		machine.OperatorPort = operatorPort
		f.editConfig(node.ID, func(nodeConfig *wire.NodeConfig) { nodeConfig.OperatorAddress = machine.GetOperatorAddress() })
		f.startUpdater(node.Name)
	}
	f.StartNodes(f.Nodes...)
	return f
}

// publishPlannedAddresses replaces the loopback addresses in the manifests of a development deployment.
// The companies first forget each other's, since a plan refuses a partner outside the consortium segment.
func (f *operatedFleet) publishPlannedAddresses(inventoryPath string) {
	fingerprints := map[string]string{}
	for _, company := range f.Spec.Companies {
		var state map[string]json.RawMessage
		path := filepath.Join(f.GetCompanyDirectory(company), "company.json")
		require.NoError(f.t, json.Unmarshal(require.Value(os.ReadFile(path)), &state))
		state["peers"] = json.RawMessage("{}")
		require.NoError(f.t, os.WriteFile(path, require.Value(json.Marshal(state)), 0o600))
		fingerprints[company] = strings.Fields(f.runAs(company, "company manifest --inventory %s --exchange %s", inventoryPath, f.getPath("exchange")))[0]
	}
	for _, company := range f.Spec.Companies {
		for _, peer := range f.Spec.Companies {
			if peer != company {
				f.runAs(company, "company add-peer --manifest %s --fingerprint %s", f.getPath("exchange", peer+".manifest.json"), fingerprints[peer])
			}
		}
	}
}

// buildOperatorHost returns a machine with one interface, on the segment of the operator listener of monitored.
func buildOperatorHost(name string, monitored *wiring.Machine, hostNumber byte) namespaces.Machine {
	attachment := monitored.Interfaces[len(monitored.Interfaces)-1]
	if monitored.Node.Role() == ledger.RoleOrderer {
		attachment = monitored.Interfaces[0]
	}
	address := attachment.Subnet.Addr().As4()
	address[3] = hostNumber
	return namespaces.Machine{Name: name, Interfaces: []namespaces.Interface{
		{Name: "eth0", Segment: attachment.Segment, Address: netip.PrefixFrom(netip.AddrFrom4(address), attachment.Subnet.Bits())},
	}}
}

// startUpdater does what the machine's systemd would.
func (f *operatedFleet) startUpdater(name string) {
	f.updaters[name], _ = f.startOn(name, "node updater --config %s", f.FindNode(name).GetIsolatedConfigPath())
}

func (f *operatedFleet) getPath(names ...string) string {
	return filepath.Join(append([]string{filepath.Dir(f.Directory)}, names...)...)
}

func (f *operatedFleet) writeFile(name, content string) (path string) {
	require.NoError(f.t, os.WriteFile(f.getPath(name), []byte(content), 0o600))
	return f.getPath(name)
}

// runAs runs a command on the directory of company, and returns its standard output and standard error.
func (f *operatedFleet) runAs(company, format string, arguments ...any) string {
	f.t.Helper()
	command := harness.StartCommand(f.t, nil, append(strings.Fields(fmt.Sprintf(format, arguments...)), "--dir", f.GetCompanyDirectory(company))...)
	return command.WaitForSuccess() + command.GetStandardError()
}

func (f *operatedFleet) startOn(machine, format string, arguments ...any) (*namespaces.Process, func() string) {
	return f.startProcess(machine, append([]string{f.StartOptions.Executable}, strings.Fields(fmt.Sprintf(format, arguments...))...)...)
}

// expectExit requires that a command on machine ends with exitCode, and prints expected.
func (f *operatedFleet) expectExit(machine string, exitCode int, expected, format string, arguments ...any) {
	f.t.Helper()
	process, readOutput := f.startOn(machine, format, arguments...)
	if exit := process.WaitForExit(); exit.Code != exitCode || !strings.Contains(readOutput(), expected) {
		f.t.Fatalf("cordon %s on %s: %s, expected exit code %d and %q in:\n%s", fmt.Sprintf(format, arguments...), machine, exit.Description, exitCode, expected, readOutput())
	}
}

func (f *operatedFleet) expectPush(host, updates string, exitCode int, expected string, flags ...string) {
	f.t.Helper()
	f.expectExit(host, exitCode, expected, "fleet push --operator %s %s %s", f.getPath(host), updates, strings.Join(flags, " "))
}

// writeUpdates returns the output directory, and requires that no update is unencrypted.
func (f *operatedFleet) writeUpdates(company, name, flags string) string {
	f.t.Helper()
	path := f.getPath(name + "-" + company)
	output := f.runAs(company, "company update --inventory %s --exchange %s --output %s %s", f.getPath("inventory.yaml"), f.getPath("exchange"), path, flags)
	if strings.Contains(output, "Warning") {
		f.t.Fatalf("company update printed %q", output)
	}
	return path
}

// pushUpdates pushes from each operator host of company, confirms the states, and checks the key backups.
func (f *operatedFleet) pushUpdates(company, updates string) {
	f.t.Helper()
	for _, tier := range tiers {
		f.expectPush(company+"-"+tier, updates, 0, "Nodes updated")
	}
	if output := f.runAs(company, "company confirm %s", updates) + f.runAs(company, "company status"); !strings.Contains(output, "confirmed: 11") ||
		strings.Contains(output, "update") {
		f.t.Fatalf("after the push of %s, the company directory printed %q", updates, output)
	}
	for _, node := range f.ListCompanyNodes(company) {
		backup, err := keybackup.LoadNodeKeys(filepath.Join(updates, node.Name, node.Name+keybackup.Suffix), f.getPath("recovery.key"))
		require.NoError(f.t, err)
		if !proto.Equal(backup, require.Value(config.ReadNodeConfig(node.GetIsolatedConfigPath()))) {
			f.t.Errorf("the key backup of %s in %s is not its current configuration", node.Name, updates)
		}
	}
}
