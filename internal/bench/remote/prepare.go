package remote

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"pinegate.example/cordon/internal/bench/workload"
	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/deploy/wiring"
	"pinegate.example/cordon/internal/wire"
)

// MachineListName is the file with one line per machine, in the plan's order: its
// node's name, its outer address and its node's role.
const MachineListName = "machines.txt"

// writerCount is the number of files written at once. They mostly wait for fsync.
const writerCount = 64

// Options are the inputs of Prepare. OnProgress may be nil.
type Options struct {
	Directory, InventoryPath string
	// IsDevelopment turns off the nodes' separation checks, for a rehearsal on one machine.
	IsDevelopment bool
	OnProgress    local.ProgressFunc
}

// Prepare provisions spec, the consortium of w, into a new directory. If it
// fails, it removes that directory.
func Prepare(ctx context.Context, w *workload.Workload, spec provision.Spec, options Options) (_ *wiring.Plan, err error) {
	if err := spec.Validate(); err != nil {
		return nil, err
	}
	inventory, err := wiring.LoadInventory(options.InventoryPath)
	if err != nil {
		return nil, err
	}
	plan, err := wiring.BuildPlan(spec.GetParameters(nil), wiring.NumberCompanies(spec.Companies), inventory)
	if err != nil {
		return nil, err
	}
	if err := createDirectory(options.Directory); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, os.RemoveAll(options.Directory))
		}
	}()
	roots, err := computeRoots(ctx, w, options.OnProgress)
	if err != nil {
		return nil, err
	}
	env := provision.Environment{Random: rand.Reader, Now: time.Now(), Suite: crypto.NewSuite()}
	consortium, err := provision.ProvisionConsortium(env, spec, provision.Options{GenesisRoots: roots, GetAddress: plan.GetAddress})
	if err != nil {
		return nil, err
	}
	var writers errgroup.Group
	writers.SetLimit(writerCount)
	var machineList []byte
	for index, machine := range plan.Machines {
		machineList = fmt.Appendln(machineList, machine.NodeName, machine.Interfaces[0].Address, machine.Node.Role())
		writers.Go(func() error { return writeNode(plan, machine, consortium.Nodes[index], options) })
	}
	for companyIndex, member := range consortium.Members {
		for index := range w.CountClients(companyIndex) {
			writers.Go(func() error { return writeClient(env, plan, member, index, options.Directory) })
		}
	}
	if err := writers.Wait(); err != nil {
		return nil, err
	}
	return plan, os.WriteFile(filepath.Join(options.Directory, MachineListName), machineList, 0o600)
}

// IsPrepared reports whether Prepare wrote directory.
func IsPrepared(directory string) bool {
	_, err := os.Stat(filepath.Join(directory, MachineListName))
	return err == nil
}

func createDirectory(path string) error {
	if err := os.MkdirAll(filepath.Join(path, ".."), 0o700); err != nil {
		return err
	}
	err := os.Mkdir(path, 0o700)
	if errors.Is(err, os.ErrExist) {
		return fmt.Errorf("%s already exists; choose a new directory", path)
	}
	return err
}

func writeNode(plan *wiring.Plan, machine *wiring.Machine, nodeConfig *wire.NodeConfig, options Options) error {
	if err := plan.ConfigureNode(nodeConfig); err != nil {
		return err
	}
	if options.IsDevelopment {
		nodeConfig.DevelopmentMode, nodeConfig.NodesOnMachine = true, uint32(len(plan.Machines))
	}
	return config.SaveNodeConfig(filepath.Join(options.Directory, "nodes", machine.NodeName, provision.ConfigName), nodeConfig)
}

// writeClient writes a complete profile for a company's first client, and for its second, whose
// certificate the generator does not use. The others hold only what client.WithProfile reads.
func writeClient(env provision.Environment, plan *wiring.Plan, member *provision.Member, index int, directory string) error {
	company := member.Manifest.Name
	profile, err := member.BuildClientProfile(env, provision.ClientSpec{Name: company + "/" + strconv.Itoa(index)}, plan.GetAddress)
	if err != nil {
		return err
	}
	if index > 1 {
		profile.Directory, profile.Tls, profile.Orderers = &wire.Directory{Parameters: profile.Directory.Parameters}, nil, nil
	}
	return config.SaveClientProfile((&local.Deployment{Directory: directory}).GetClientProfilePath(company, index), profile)
}
