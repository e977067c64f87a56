package daemon

import (
	"fmt"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/kv/pebblekv"
)

// markApprovedFormat excludes from store the programs that do not know a format that the company has approved in any
// collection. Until then, the node can return to such a program. From format 3 on, an orderer also uses the log tail.
func (d *daemon) markApprovedFormat(store kv.Store) error {
	diskStore, isOnDisk := store.(*pebblekv.Store)
	format := d.directory.GetApprovedFormat()
	if !isOnDisk || format < ledger.Format3 {
		return nil
	}
	if err := diskStore.MarkApprovedFormat(uint32(format)); err != nil {
		return fmt.Errorf("mark %s with format %d: %w", d.config.DataDirectory, format, err)
	}
	// An executor syncs only at checkpoints.
	if ledger.NodeID(d.config.Node).Role() == ledger.RoleOrderer {
		if err := diskStore.EnableLogTail(); err != nil {
			d.logger.Warn("cannot create the log tail; each vote takes two syncs until the next start or reload", "cause", err)
		}
	}
	return nil
}
