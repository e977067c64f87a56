// Command faultynode takes the arguments "node --config FILE", and runs that node
// as the Byzantine variant that package control names. It is for tests only.
package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"time"

	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/daemon"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/orderer"
	"pinegate.example/cordon/internal/sim/byzantine"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/wire"
	"pinegate.example/cordon/test/byzantine/control"
)

const pollPeriod = 50 * time.Millisecond

func main() {
	if err := runNode(os.Args[1:]); err != nil {
		exitWithError(err)
	}
}

func exitWithError(err error) {
	fmt.Fprintln(os.Stderr, "cordon:", err)
	os.Exit(1)
}

func runNode(arguments []string) error {
	if len(arguments) != 3 || arguments[0] != "node" || arguments[1] != "--config" {
		return errors.New("expected the arguments node --config FILE")
	}
	nodeConfig, err := config.LoadNodeConfig(arguments[2])
	if err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	s := &selector{configPath: arguments[2], role: ledger.NodeID(nodeConfig.Node).Role()}
	newMachine := byzantine.NewFactory(byzantine.Options{
		SelectVariant: s.selectVariant, RotationPeriod: pollPeriod, OnAct: s.logFirstAct, NewHonest: s.newHonestMachine,
	})
	return daemon.Run(ctx, daemon.Options{
		ConfigPath: s.configPath,
		NewMachine: func(env node.Env, nodeConfig *wire.NodeConfig, directory *ledger.Directory, store kv.Store) (node.Machine, error) {
			return newMachine(&checkedEnv{env, directory}, nodeConfig, directory, store)
		},
	})
}

// checkedEnv drops the messages for which the transport would stop the node:
// those without a body, and those for a company outside their collection.
type checkedEnv struct {
	node.Env
	directory *ledger.Directory
}

func (e *checkedEnv) Send(message *wire.Message, to ...ledger.NodeID) {
	collection := e.directory.FindCollection(ledger.CollectionID(message.Collection))
	isOutsider := func(peer ledger.NodeID) bool {
		return collection != nil && !collection.HasMember(peer.Cluster().Company)
	}
	if message.Body != nil && !slices.ContainsFunc(to, isOutsider) {
		e.Env.Send(message, to...)
	}
}

// selector follows the control file. It runs on the event loop.
type selector struct {
	configPath string
	role       ledger.Role
	selected   byzantine.Variant
	hasActed   bool
}

func (s *selector) newHonestMachine(env node.Env, nodeConfig *wire.NodeConfig, directory *ledger.Directory, store kv.Store) (node.Machine, error) {
	machine, err := daemon.NewMachine(env, nodeConfig, directory, store)
	if o, isOrderer := machine.(*orderer.Orderer); isOrderer && err == nil && control.AreLanesForced(s.configPath) {
		o.SetBusyBytesPerSecond(1)
	}
	return machine, err
}

func (s *selector) selectVariant() byzantine.Variant {
	name := cmp.Or(control.ReadVariantName(s.configPath), byzantine.Honest.Name)
	if name == s.selected.Name {
		return s.selected
	}
	s.selected, s.hasActed = byzantine.Honest, false
	if delay, err := time.ParseDuration(strings.TrimPrefix(name, "delay-")); err == nil {
		s.selected = byzantine.Variant{Name: name, Install: byzantine.NewDelay(delay).Install}
	} else if name != byzantine.Honest.Name {
		variants, err := byzantine.FindVariants(s.role, name)
		if err != nil {
			exitWithError(err)
		}
		s.selected = variants[0]
	}
	control.LogSelected(name)
	return s.selected
}

func (s *selector) logFirstAct(name string) {
	if !s.hasActed {
		s.hasActed = true
		control.LogActed(name)
	}
}
