package daemon

import (
	"fmt"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/kv/pebblekv"
)

// markApprovedFormat excludes v0.2.0 from store once the company has approved format 3 in any collection.
// Until then, the node can return to that program. Afterwards an orderer also uses the log tail.
func (d *daemon) markApprovedFormat(store kv.Store) error {
	diskStore, isOnDisk := store.(*pebblekv.Store)
	if !isOnDisk || d.directory.GetApprovedFormat() < ledger.Format3 {
		return nil
	}
	if err := diskStore.MarkFormat3(); err != nil {
		return fmt.Errorf("mark %s with format 3: %w", d.config.DataDirectory, err)
	}
	// An executor syncs only at checkpoints.
	if ledger.NodeID(d.config.Node).Role() == ledger.RoleOrderer {
		if err := diskStore.EnableLogTail(); err != nil {
			d.logger.Warn("cannot create the log tail; each vote takes two syncs until the next start or reload", "cause", err)
		}
	}
	return nil
}
