package daemon

import (
	"cmp"
	"errors"
	"fmt"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/orderer"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/kv/pebblekv"
	"pinegate.example/cordon/internal/storage/records"
)

// PrepareReplay applies RewindStore to the stopped node at configPath.
func PrepareReplay(configPath string) error {
	c, err := loadConfiguration(configPath)
	if err != nil {
		return err
	}
	role := ledger.NodeID(c.config.Node).Role()
	if role == ledger.RoleFilter {
		return errors.New("a filter has no store; it only has to stay stopped until every orderer and executor is prepared")
	}
	if err := CheckReplay(c.directory); err != nil {
		return err
	}
	return c.useLockedStore(func(store *pebblekv.Store) error {
		if role == ledger.RoleExecutor {
			// The replay writes each segment again before it deletes the old one.
			if err := getRepairReserve(c.config.DataDirectory).Release(); err != nil {
				return err
			}
		}
		return RewindStore(store, role, c.directory)
	})
}

// CheckReplay returns an error if a retention may have deleted the start of one of the logs.
func CheckReplay(directory *ledger.Directory) error {
	for _, collection := range directory.Collections {
		// An added member has not approved the retention with which it joined.
		if collection.LogRetention != nil || collection.FindApprovedRetention() != nil || ledger.NewGenesisHeader(collection).VersionRetention != nil {
			return fmt.Errorf("the log of collection %q has a retention, so it cannot be executed from its start; use \"cordon company restore\"", collection.Name)
		}
	}
	return nil
}

// RewindStore makes an orderer forget its checkpoints, or an executor its executed blocks. If all nodes of a cluster then
// start, the executors compute their state again from the orderers' logs. Executors cannot ask for that themselves,
// because no request passes outward through the firewall.
func RewindStore(store kv.Store, role ledger.Role, directory *ledger.Directory) error {
	if role == ledger.RoleOrderer {
		return orderer.DiscardCheckpoints(store)
	}
	for _, collection := range directory.Collections {
		if base, err := records.NewStore(store).ReadBase(uint64(collection.ID)); err != nil || base != nil {
			return cmp.Or(err, fmt.Errorf("the retention of collection %q has deleted its genesis; use \"cordon company restore\"", collection.Name))
		}
	}
	for _, collection := range directory.Collections {
		if err := records.DiscardBlocks(store, uint64(collection.ID)); err != nil {
			return err
		}
	}
	return nil
}
