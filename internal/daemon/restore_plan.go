package daemon

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/executor"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/orderer"
	"pinegate.example/cordon/internal/storage/durable"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/wire"
)

// GetRestorePlanPath returns the file in which an update leaves a wire.RestorePlan. It is outside dataDirectory,
// so that an operator can still replace the store.
func GetRestorePlanPath(dataDirectory string) string {
	return filepath.Clean(dataDirectory) + ".restore"
}

// applyRestorePlan brings store to the state that a pending plan asks for. The plan asserts that an orderer has not voted
// since a restart, so it is durably gone before the machine starts.
func (d *daemon) applyRestorePlan(store kv.Store) error {
	path, self := GetRestorePlanPath(d.config.DataDirectory), ledger.NodeID(d.config.Node)
	if durable.IsAbsent(path) {
		return nil
	}
	plan, err := config.LoadRestorePlan(path)
	if err != nil {
		return err
	}
	if err := d.checkRestorePlan(store, plan); err != nil {
		return err
	}
	// The store would fail a second check if a crash interrupted its changes.
	for _, part := range plan.Collections {
		part.MinHeight, part.MaxStoredHeight = 0, nil
	}
	if err := config.SaveRestorePlan(path, plan); err != nil {
		return err
	}
	for _, part := range plan.Collections {
		name := d.directory.FormatCollectionName(ledger.CollectionID(part.Collection))
		d.logger.Info("applying the restore plan", "collection", name, "checkpoint_height", ledger.GetCheckpointHeight(part.Checkpoint))
		if self.Role() == ledger.RoleOrderer {
			err = orderer.ApplyRestorePlan(store, d.directory, self, part)
		} else {
			err = executor.ApplyRestorePlan(store, d.directory, part)
		}
		if err != nil {
			return fmt.Errorf("apply %s to collection %q: %w", path, name, err)
		}
	}
	return errors.Join(os.Remove(path), durable.SyncPath(filepath.Dir(path)))
}

func (d *daemon) checkRestorePlan(store kv.Store, plan *wire.RestorePlan) (err error) {
	self := ledger.NodeID(d.config.Node)
	if plan.Revision > d.config.Revision {
		return fmt.Errorf("the update of revision %d from \"cordon company restore\" was interrupted; repeat \"cordon node apply\"", plan.Revision)
	}
	for _, part := range plan.Collections {
		collection := d.directory.FindCollection(ledger.CollectionID(part.Collection))
		switch {
		case collection == nil:
			return fmt.Errorf("the restore plan has the unknown collection %d", part.Collection)
		case self.Role() == ledger.RoleOrderer:
			err = orderer.CheckRestorePlan(store, d.directory, self, part)
		default:
			err = executor.CheckRestorePlan(store, d.directory, part)
		}
		if err != nil {
			return fmt.Errorf("collection %q: %w; give this node the store whose report \"cordon company restore\" has read, "+
				"or repeat that command with current reports", collection.Name, err)
		}
	}
	return nil
}
