package daemon

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"golang.org/x/sync/errgroup"

	"pinegate.example/cordon/internal/audit"
	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/node/host"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"
)

// configuration is a node's configuration with its verified directory.
type configuration struct {
	config    *wire.NodeConfig
	directory *ledger.Directory
}

func loadConfiguration(path string) (loaded configuration, err error) {
	if loaded.config, err = config.LoadNodeConfig(path); err != nil {
		return loaded, err
	}
	loaded.directory, err = ledger.NewDirectory(loaded.config.Directory, crypto.NewSuite())
	return loaded, err
}

// runHost runs a machine, and replaces it whenever a new configuration is loaded. To the
// protocol that is a restart. The process keeps its memory and its open store, so it is brief.
func (d *daemon) runHost(ctx context.Context, store kv.Store, adminHandlers map[string]http.Handler) error {
	isOrderer := ledger.NodeID(d.config.Node).Role() == ledger.RoleOrderer
	var probe diskProbe
	if store != nil {
		probe = createDiskProbe(d.config.DataDirectory)
		defer probe.closeFile()
	}
	for ctx.Err() == nil {
		if store != nil {
			if err := d.checkStoreOwner(store); err != nil {
				return fmt.Errorf("%s: %w", d.config.DataDirectory, err)
			}
			if isOrderer {
				if err := d.createMissingIdentity(store); err != nil {
					return err
				}
			}
			if err := d.markApprovedFormat(store); err != nil {
				return err
			}
			if err := d.applyRestorePlan(store); err != nil {
				return err
			}
		}
		if err := d.installIncoming(store); err != nil {
			return err
		}
		operatorHandlers := map[string]http.Handler{UpdaterPath: newUpdaterProxy(d.configPath)}
		stopHeartbeat := func() {}
		if isOrderer {
			// This follows installIncoming, since a copy's assertion that it has never voted may be old too.
			if err := d.checkStoreIdentity(store); err != nil {
				return err
			}
			stopHeartbeat = d.startHeartbeat()
			operatorHandlers[audit.Pattern] = audit.NewHandler(store, d.directory)
		}
		machineContext, stopMachine := context.WithCancel(ctx)
		current, next := d.configuration, make(chan configuration)
		go func() {
			loaded := d.awaitConfiguration(machineContext, current)
			stopMachine()
			next <- loaded
		}()
		var background errgroup.Group
		earlierStores := listEarlierStores(d.config.DataDirectory)
		err := host.Run(machineContext, d.config, d.directory, d.logger, func(env node.Env) (node.Machine, error) {
			machine, err := d.buildMachine(env, store)
			if err == nil && store != nil {
				ready := watchReadiness(env, machine)
				background.Go(func() error {
					d.maintainRepairReserve(machineContext, current.config.DataDirectory, current.directory.CheckpointBytes, ready)
					return nil
				})
				background.Go(func() error {
					defer stopMachine()
					return defaultScrubSchedule.scrubStore(machineContext, store, machine)
				})
				return AddIdleChecks(env, machine, probe.writeAndSync), nil
			}
			return machine, err
		}, host.WithAdminHandlers(adminHandlers), host.WithOperatorHandlers(operatorHandlers), host.WithMissingReserveBytes(&d.missingReserveBytes),
			host.WithBackupMarker(d.getBackupMarkerPath()), host.WithStatusCorrection(func(status *node.Status) {
				d.erasureLimit.applyLimit(status)
				withholdErasures(status, earlierStores)
			}))
		stopMachine()
		d.configuration = <-next
		if restart, isRequested := errors.AsType[*node.RestartError](err); isRequested {
			d.logger.Info("restarting", "reason", restart.Reason)
			// A configuration that was loaded meanwhile takes precedence.
			if err = nil; d.configuration == current {
				d.configuration = configuration{restart.Config, restart.Directory}
			}
		}
		if stopHeartbeat(); isOrderer {
			d.renewStoreIdentity()
		} else if store != nil {
			d.releaseReserves(records.HistoryReserveName)
		}
		if err := errors.Join(err, background.Wait()); err != nil {
			return err
		}
	}
	return nil
}

// buildMachine binds a store without an owner only once the machine has accepted its content.
func (d *daemon) buildMachine(env node.Env, store kv.Store) (node.Machine, error) {
	machine, err := d.newMachine(env, d.config, d.directory, store)
	if err == nil && store != nil {
		err = RecordStoreOwner(store, d.config)
	}
	if owner, isExecutor := machine.(interface{ GetStore() *records.Store }); isExecutor {
		d.records.Store(owner.GetStore())
	}
	return machine, err
}

// awaitConfiguration returns the next valid configuration after a SIGHUP, or current once ctx is done.
func (d *daemon) awaitConfiguration(ctx context.Context, current configuration) configuration {
	for {
		select {
		case <-ctx.Done():
			return current
		case <-d.reloads:
		}
		loaded, err := loadConfiguration(d.configPath)
		if err == nil && NeedsRestart(current.config, loaded.config) {
			err = errors.New("the node's identity, mode, paths or listening addresses changed, which takes a restart")
		}
		if err == nil {
			d.logger.Info("loading a new configuration", "revision", loaded.config.Revision)
			return loaded
		}
		d.logger.Error("keeping the current configuration", "cause", err)
	}
}

// NeedsRestart reports whether the configurations differ in what only a start checks or sets up.
func NeedsRestart(current, next *wire.NodeConfig) bool {
	return next.Node != current.Node || next.DevelopmentMode != current.DevelopmentMode || next.DataDirectory != current.DataDirectory ||
		next.AdminSocket != current.AdminSocket || !slices.Equal(next.ListenAddresses, current.ListenAddresses)
}
