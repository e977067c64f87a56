package update

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"

	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/daemon"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/durable"
	"pinegate.example/cordon/internal/wire"
)

// installRestorePlan leaves the plan of an update from "cordon company restore" for the node's next start.
func installRestorePlan(update *wire.NodeUpdate, dataDirectory string) error {
	if update.RestorePlan == nil {
		return nil
	}
	if pid, err := daemon.FindLockHolder(dataDirectory); err != nil || pid != 0 {
		return cmp.Or(err, errors.New("it is from \"cordon company restore\", so stop every node of the company first"))
	}
	if ledger.NodeID(update.Config.Node).Role() == ledger.RoleFilter {
		return nil
	}
	info, err := os.Stat(dataDirectory)
	if err != nil {
		return fmt.Errorf("%w; run \"cordon node restore\" first, or create that directory for the node's user", err)
	}
	// The caller may be root, and the node must be able to delete the file.
	path, owner := daemon.GetRestorePlanPath(dataDirectory), info.Sys().(*syscall.Stat_t)
	if err := config.SaveRestorePlan(path, update.RestorePlan); err != nil {
		return err
	}
	return errors.Join(os.Lchown(path, int(owner.Uid), -1), durable.SyncPath(path), durable.SyncPath(filepath.Dir(path)))
}
