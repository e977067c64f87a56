package local

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/deploy/namespaces"
	"pinegate.example/cordon/internal/deploy/wiring"
	"pinegate.example/cordon/internal/ledger"
)

// ClientsMachine is the namespace on the consortium segment from which forwarded client connections come.
const ClientsMachine = "clients"

// SupervisorCommand is the subcommand of "cordon dev" that calls namespaces.RunSupervisor.
const SupervisorCommand = "supervise-network"

// networkDirectory exists exactly while a deployment is isolated.
type networkDirectory string

func getNetworkDirectory(deploymentDirectory string) networkDirectory {
	return networkDirectory(filepath.Join(deploymentDirectory, "network"))
}

func (n networkDirectory) isPresent() bool {
	_, err := os.Stat(string(n))
	return err == nil
}

func (n networkDirectory) getSocketPath() string { return filepath.Join(string(n), "supervisor.sock") }

func (n Node) getDeploymentDirectory() string { return filepath.Dir(filepath.Dir(n.Directory)) }

// GetIsolatedConfigPath returns the path of the configuration that the node uses while its deployment is isolated.
func (n Node) GetIsolatedConfigPath() string {
	return filepath.Join(string(getNetworkDirectory(n.getDeploymentDirectory())), n.Name+".json")
}

// IsIsolated reports whether StartIsolation was called, and StopIsolation not since.
func (d *Deployment) IsIsolated() bool { return getNetworkDirectory(d.Directory).isPresent() }

// BuildPlan returns the wiring that StartIsolation emulates.
func (d *Deployment) BuildPlan() (*wiring.Plan, error) {
	return wiring.BuildDefaultPlan(d.Spec.GetParameters(nil), wiring.NumberCompanies(d.Spec.Companies))
}

// StartIsolation builds the deployment's wiring plan from network namespaces,
// unless it is built. From then on StartNodes runs each node in its namespace,
// outside development mode. Client profiles stay valid, because each orderer's
// loopback address is forwarded to the consortium segment. Of options it uses
// Executable, Attached, OnProgress and OperatorHosts.
func (d *Deployment) StartIsolation(ctx context.Context, options StartOptions) error {
	network := getNetworkDirectory(d.Directory)
	if isRunning, err := namespaces.IsSupervisorRunning(ctx, network.getSocketPath()); isRunning || err != nil {
		return err
	}
	if processes, err := findProcesses(d.Nodes); err != nil {
		return err
	} else if len(processes) > 0 {
		return fmt.Errorf("%s is running without isolation; first run \"cordon dev down --dir %s\"", processes[0].name, d.Directory)
	}
	if err := options.resolveExecutable(); err != nil {
		return err
	}
	wasIsolated := network.isPresent()
	counter := startStage(options.OnProgress, "Wiring nodes", int64(len(d.Nodes)))
	err := d.startSupervisor(ctx, network, options)
	if err == nil {
		counter.addDone(int64(len(d.Nodes)))
	}
	// A concurrent call may have succeeded.
	if isRunning, _ := namespaces.IsSupervisorRunning(context.WithoutCancel(ctx), network.getSocketPath()); err != nil && !isRunning && !wasIsolated {
		err = errors.Join(err, os.RemoveAll(string(network)))
	}
	return err
}

func (d *Deployment) startSupervisor(ctx context.Context, network networkDirectory, options StartOptions) error {
	plan, err := d.BuildPlan()
	if err != nil {
		return err
	}
	if err := os.MkdirAll(string(network), 0o700); err != nil {
		return err
	}
	layout := buildLayout(plan)
	layout.Machines = append(layout.Machines, options.OperatorHosts...)
	if layout.Forwards, err = d.writeIsolatedConfigs(plan); err != nil {
		return err
	}
	logFile, err := openLog(filepath.Join(string(network), "supervisor.log"))
	if err != nil {
		return err
	}
	defer func() { _ = logFile.Close() }()
	return namespaces.StartSupervisor(ctx, namespaces.SupervisorOptions{
		Layout: layout, SocketPath: network.getSocketPath(), Log: logFile, IsAttached: options.Attached,
		// The directory identifies the process in a process list.
		Arguments: []string{options.Executable, "dev", SupervisorCommand, "--dir", d.Directory},
	})
}

func buildLayout(plan *wiring.Plan) namespaces.Layout {
	// The default plan leaves the first 256 addresses of the consortium subnet free.
	consortium := plan.Segments[0]
	layout := namespaces.Layout{Gateway: namespaces.Machine{Name: ClientsMachine, Interfaces: []namespaces.Interface{
		{Name: "eth0", Segment: consortium.Name, Address: netip.PrefixFrom(consortium.Subnet.Addr().Next(), consortium.Subnet.Bits())},
	}}}
	for _, planned := range plan.Machines {
		machine := namespaces.Machine{Name: planned.NodeName}
		for _, attachment := range planned.Interfaces {
			machine.Interfaces = append(machine.Interfaces, namespaces.Interface{
				Name: attachment.Name, Segment: attachment.Segment, Address: netip.PrefixFrom(attachment.Address, attachment.Subnet.Bits()),
			})
		}
		layout.Machines = append(layout.Machines, machine)
	}
	return layout
}

// writeIsolatedConfigs returns a forward for each orderer.
func (d *Deployment) writeIsolatedConfigs(plan *wiring.Plan) (forwards []namespaces.Forward, err error) {
	loopbackAddresses := make([]netip.AddrPort, len(d.Nodes))
	var group errgroup.Group
	group.SetLimit(writerCount)
	for index, node := range d.Nodes {
		group.Go(func() (err error) {
			loopbackAddresses[index], err = writeIsolatedConfig(node, plan)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	for index, node := range d.Nodes {
		if node.ID.Role() == ledger.RoleOrderer {
			planned := plan.GetAddress(ledger.NewClientID(node.ID.Cluster().Company, 0), node.ID)
			forwards = append(forwards, namespaces.Forward{From: loopbackAddresses[index], To: netip.MustParseAddrPort(planned)})
		}
	}
	return forwards, nil
}

// writeIsolatedConfig returns the address at which the node listens without isolation.
func writeIsolatedConfig(node Node, plan *wiring.Plan) (loopbackAddress netip.AddrPort, err error) {
	nodeConfig, err := config.LoadNodeConfig(node.GetConfigPath())
	if err != nil {
		return loopbackAddress, err
	}
	if len(nodeConfig.ListenAddresses) == 1 {
		loopbackAddress, _ = netip.ParseAddrPort(nodeConfig.ListenAddresses[0])
	}
	if !loopbackAddress.Addr().IsLoopback() {
		return loopbackAddress, fmt.Errorf("%s has the listen_addresses %q, expected one loopback address", node.GetConfigPath(), nodeConfig.ListenAddresses)
	}
	if err := plan.ConfigureNode(nodeConfig); err != nil {
		return loopbackAddress, err
	}
	nodeConfig.DevelopmentMode = false
	return loopbackAddress, config.SaveNodeConfig(node.GetIsolatedConfigPath(), nodeConfig)
}

// StopIsolation kills whatever still runs in the namespaces, and removes them and
// their files. It does nothing to a deployment that is not isolated.
func (d *Deployment) StopIsolation() error {
	network := getNetworkDirectory(d.Directory)
	if err := namespaces.StopSupervisor(context.Background(), network.getSocketPath()); err != nil {
		return err
	}
	return os.RemoveAll(string(network))
}

// StartCommand runs a program in the namespace of command.Machine: a node's name,
// ClientsMachine or namespaces.SwitchesName.
func (d *Deployment) StartCommand(ctx context.Context, command namespaces.Command, stdin, stdout, stderr *os.File) (*namespaces.Process, error) {
	if !d.IsIsolated() {
		return nil, fmt.Errorf("%s is not isolated; start it with \"cordon dev up --isolate\"", d.Directory)
	}
	return namespaces.StartCommand(ctx, getNetworkDirectory(d.Directory).getSocketPath(), command, stdin, stdout, stderr)
}
