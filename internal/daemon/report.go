package daemon

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"

	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/executor"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/orderer"
	"pinegate.example/cordon/internal/storage/durable"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/kv/pebblekv"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"
)

// WriteReport writes what the store of the stopped node at configPath holds, for "cordon company restore".
func WriteReport(configPath, outputPath string) error {
	c, err := loadConfiguration(configPath)
	if err != nil {
		return err
	}
	if _, err := config.LoadStoreReport(outputPath); err != nil && !durable.IsAbsent(outputPath) {
		return fmt.Errorf("%s exists, and is not an earlier report", outputPath)
	}
	return c.useStoppedStore(func(store *pebblekv.Store) error {
		report, err := c.buildReport(store, nil)
		if err != nil {
			return err
		}
		isCopy, err := isCopiedDirectory(c.config.DataDirectory)
		if err != nil {
			return err
		}
		report.IsSurvivor = true
		for _, collection := range report.Collections {
			collection.HasVotes = collection.HasVotes && !isCopy
		}
		return config.SaveStoreReport(outputPath, report)
	})
}

// useStoppedStore calls use with the store of a node that is not running, and keeps that node from starting meanwhile.
func (c configuration) useStoppedStore(use func(*pebblekv.Store) error) error {
	if ledger.NodeID(c.config.Node).Role() == ledger.RoleFilter {
		return errors.New("a filter has no store")
	}
	if err := checkUser(c.config.DataDirectory); err != nil {
		return err
	}
	lockFile, err := acquireLock(c.config.DataDirectory)
	if err != nil {
		return err
	}
	defer func() { _ = lockFile.Close() }()
	store, err := pebblekv.Open(c.config.DataDirectory, selectStoreOptions(c.config))
	if err != nil {
		return err
	}
	if err = c.checkStoreOwner(store); err == nil {
		err = use(store)
	}
	return errors.Join(err, store.Close())
}

// checkUser refuses a data directory of another user, who could not open the files that this process creates.
// It also refuses an empty one, in which a store would keep "cordon node restore" from running.
func checkUser(dataDirectory string) error {
	info, err := os.Stat(dataDirectory)
	if err != nil {
		return err
	}
	if owner := int(info.Sys().(*syscall.Stat_t).Uid); owner != os.Geteuid() && os.Geteuid() == 0 {
		return fmt.Errorf("%s belongs to the user with ID %d; run this command as that user", dataDirectory, owner)
	}
	names, err := listStoreEntries(dataDirectory)
	if err == nil && len(names) == 0 {
		err = fmt.Errorf("%s holds no store", dataDirectory)
	}
	return err
}

// buildReport describes store. A running node passes its status, since only an executor's machine may read its value log.
func (c configuration) buildReport(store kv.Store, status *node.Status) (*wire.StoreReport, error) {
	self := ledger.NodeID(c.config.Node)
	report := &wire.StoreReport{Node: c.config.Node, AuthorityKey: findOwnCompany(c.config).AuthorityKey, TimeNs: time.Now().UnixNano()}
	for _, collection := range c.directory.Collections {
		var part *wire.CollectionReport
		var err error
		if self.Role() == ledger.RoleOrderer {
			part, err = c.reportLog(store, collection, findCollectionStatus(status, collection).Height)
		} else {
			part, err = c.reportRecords(records.NewStore(store), collection, status)
		}
		if err != nil {
			return nil, fmt.Errorf("collection %q: %w; use another node of this cluster and tier", collection.Name, err)
		}
		part.Name, report.Collections = collection.Name, append(report.Collections, part)
	}
	report.NodeName, report.ShardCount = c.directory.FormatNodeName(self), uint32(c.directory.ShardCount)
	report.RestartPosition = ledger.FindLatestRestartPosition(c.config.Directory.Restarts)
	return report, nil
}

func findCollectionStatus(status *node.Status, collection *ledger.Collection) node.CollectionStatus {
	for index := 0; status != nil && index < len(status.Collections); index++ {
		if status.Collections[index].Name == collection.Name {
			return status.Collections[index]
		}
	}
	return node.CollectionStatus{}
}

// reportLog waits until a running orderer has flushed the blocks through deliveredHeight, so that a backup
// covers the receipts from before it began. After flushTimeout it reports what the store has.
func (c configuration) reportLog(store kv.Store, collection *ledger.Collection, deliveredHeight uint64) (*wire.CollectionReport, error) {
	const flushTimeout, pollInterval = 5 * time.Second, 20 * time.Millisecond
	for deadline := time.Now().Add(flushTimeout); ; time.Sleep(pollInterval) {
		report, err := orderer.ReportCollection(store, c.directory, ledger.NodeID(c.config.Node), collection)
		if err != nil || report.Height >= deliveredHeight || time.Now().After(deadline) {
			return report, err
		}
	}
}

func (c configuration) reportRecords(store *records.Store, collection *ledger.Collection, status *node.Status) (*wire.CollectionReport, error) {
	if status == nil {
		return executor.ReportCollection(store, c.directory, collection)
	}
	reached := findCollectionStatus(status, collection)
	return executor.ReportRunningCollection(store, collection, reached.Height, reached.Position)
}
