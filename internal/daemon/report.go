package daemon

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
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
// It returns the names of the collections that the report omits, because the executor lacks some of their records.
func WriteReport(configPath, outputPath string) (omittedNames []string, _ error) {
	c, err := loadConfiguration(configPath)
	if err != nil {
		return nil, err
	}
	if _, err := config.LoadStoreReport(outputPath); err != nil && !durable.IsAbsent(outputPath) {
		return nil, fmt.Errorf("%s exists, and is not an earlier report", outputPath)
	}
	err = c.useStoppedStore(func(store *pebblekv.Store) error {
		report, err := c.buildReport(store, nil, nil)
		if err != nil {
			return err
		}
		omittedNames = c.listOmittedCollections(report)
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
	return omittedNames, err
}

func (c configuration) listOmittedCollections(report *wire.StoreReport) (names []string) {
	for _, collection := range c.directory.Collections {
		if !slices.ContainsFunc(report.Collections, func(part *wire.CollectionReport) bool { return part.Collection == uint64(collection.ID) }) {
			names = append(names, collection.Name)
		}
	}
	return names
}

// useStoppedStore calls use with the store of a node that is not running, and keeps that node from starting meanwhile.
func (c configuration) useStoppedStore(use func(*pebblekv.Store) error) error {
	if ledger.NodeID(c.config.Node).Role() == ledger.RoleFilter {
		return errors.New("a filter has no store")
	}
	if err := checkUser(c.config.DataDirectory); err != nil {
		return err
	}
	return c.useLockedStore(use)
}

// useLockedStore is useStoppedStore without its checks of the role and the directory.
func (c configuration) useLockedStore(use func(*pebblekv.Store) error) error {
	lockFile, err := acquireCommandLock(c.config.DataDirectory)
	if err != nil {
		return err
	}
	defer func() { _ = lockFile.Close() }()
	store, err := openCheckedStore(c.config.DataDirectory, selectStoreOptions(c.config))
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

// runningNode is what a report needs of a node that runs.
type runningNode struct {
	status *node.Status
	// records is set for an executor. No second records.Store may read a value log that one writes.
	records *records.Store
}

// buildReport calls copyStore, and describes that copy of store. The copy has at least the blocks, and at most the limits,
// that the report states. running is nil for a stopped node, and copyStore for a report of the store itself.
func (c configuration) buildReport(store kv.Store, running *runningNode, copyStore func() error) (*wire.StoreReport, error) {
	self := ledger.NodeID(c.config.Node)
	if running == nil {
		running = &runningNode{records: records.NewStore(store)}
	}
	report := &wire.StoreReport{Node: c.config.Node, AuthorityKey: findOwnCompany(c.config).AuthorityKey, TimeNs: time.Now().UnixNano()}
	for _, collection := range c.directory.Collections {
		var part *wire.CollectionReport
		var err error
		if self.Role() == ledger.RoleOrderer {
			part, err = c.reportLog(store, collection, findCollectionStatus(running.status, collection).Height)
		} else if part, err = executor.ReportProgress(running.records, collection); errors.Is(err, records.ErrIncomplete) {
			continue
		}
		if err != nil {
			return nil, explainReportError(collection.Name, err)
		}
		part.Name, report.Collections = collection.Name, append(report.Collections, part)
	}
	reportLimits := executor.ReportRestoreLimits
	if copyStore != nil {
		if err := copyStore(); err != nil {
			return nil, err
		}
		reportLimits = executor.ReportBackupLimits
	}
	if self.Role() == ledger.RoleExecutor {
		if err := c.addRestoreLimits(report, running, reportLimits); err != nil {
			return nil, err
		}
	}
	report.NodeName, report.ShardCount = c.directory.FormatNodeName(self), uint32(c.directory.ShardCount)
	report.RestartPosition = ledger.FindLatestRestartPosition(c.config.Directory.Restarts)
	return report, nil
}

// addRestoreLimits follows the copy of an executor's store. It omits a collection whose reported state a transfer has since replaced.
func (c configuration) addRestoreLimits(
	report *wire.StoreReport, running *runningNode, reportLimits func(*records.Store, *ledger.Directory, *ledger.Collection, *wire.CollectionReport) error,
) error {
	var parts []*wire.CollectionReport
	for _, part := range report.Collections {
		err := reportLimits(running.records, c.directory, c.directory.FindCollection(ledger.CollectionID(part.Collection)), part)
		if running.status != nil {
			err = cmp.Or(executor.CheckStateIsStored(running.records, part.Collection, part.Position), err)
		}
		if err == nil {
			parts = append(parts, part)
		} else if !errors.Is(err, records.ErrIncomplete) {
			return explainReportError(part.Name, err)
		}
	}
	report.Collections = parts
	return nil
}

func explainReportError(collectionName string, err error) error {
	return fmt.Errorf("collection %q: %w; use another node of this cluster and tier", collectionName, err)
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
