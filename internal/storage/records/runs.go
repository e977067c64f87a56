package records

import (
	"bytes"
	"math"
	"slices"

	"pinegate.example/cordon/internal/storage/files"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/table"
	"pinegate.example/cordon/internal/wire"
)

// run is an immutable sorted index of a part of the value log.
type run struct {
	*wire.IndexRun
	tables table.Run
}

func (s *Store) openTable(name string) (*table.Table, error) {
	file, err := s.backend.GetFiles().Open(name)
	if err != nil {
		return nil, err
	}
	return table.Open(file, s.tableCache)
}

func (s *Store) readIndexManifest(collection uint64) (*wire.IndexManifest, error) {
	key, manifest := buildMetadataKey(metadataManifest, collection), &wire.IndexManifest{}
	encoded, _, err := s.getMetadata(key)
	if err != nil {
		return nil, err
	}
	return manifest, decodeMetadata(key, encoded, manifest)
}

// discardIndex removes every run of a collection that is being opened. replayLog then builds the index again.
func (c *collection) discardIndex() error {
	if c.store.isReadOnly {
		return nil
	}
	if err := c.store.setMetadata(buildMetadataKey(metadataManifest, c.id), nil); err != nil {
		return err
	}
	return c.removeTablesExcept(nil)
}

// loadManifest opens the collection's runs, and sets the fields of the maintenance.
func (c *collection) loadManifest() (runs []*run, err error) {
	manifest, err := c.store.readIndexManifest(c.id)
	if err != nil {
		return nil, err
	}
	if mayExposeReplacedVersions(manifest) {
		return nil, c.discardIndex()
	}
	tableNames, err := c.directory.List(string(c.indexSeries))
	if err != nil {
		return nil, err
	}
	unlistedCount := len(tableNames)
	for _, listed := range manifest.Runs {
		opened := &run{IndexRun: listed}
		unlistedCount -= len(listed.TableNumbers)
		for _, number := range listed.TableNumbers {
			t, err := c.store.openTable(c.indexSeries.formatName(number))
			if err != nil {
				return nil, err
			}
			opened.tables, c.nextTableNumber = append(opened.tables, t), max(c.nextTableNumber, number+1)
		}
		runs = append(runs, opened)
	}
	c.indexedProgress, c.hasUnlistedTables = manifest.Progress, unlistedCount > 0
	return runs, nil
}

// removeUnlistedTables usually lists no directory, whose size grows with the number of collections.
func (c *collection) removeUnlistedTables() error {
	if !c.hasUnlistedTables {
		return nil
	}
	return c.removeTablesExcept(c.view.Load().runs)
}

func (c *collection) removeTablesExcept(runs []*run) error {
	isListed := map[string]bool{}
	for _, run := range runs {
		for _, t := range run.tables {
			isListed[t.GetFile().GetName()] = true
		}
	}
	names, err := c.directory.List(string(c.indexSeries))
	for _, name := range names {
		if err == nil && !isListed[name] {
			err = c.directory.Remove(name)
		}
	}
	return err
}

func (c *collection) createTableFile(name string) (files.File, error) {
	if c.store.isReadOnly {
		return files.CreateTemporary(c.store.temporaryDirectory, name)
	}
	return c.directory.Create(name)
}

// runBuilder writes one run in steps. It replaces either a memtable or adjacent runs.
type runBuilder struct {
	collection *collection
	memtable   *memtable
	mergedRuns []*run
	// expiryRule is nil if the builder drops no entry.
	expiryRule *expiryRule
	// base is the one that was installed when the builder started, or nil.
	base *wire.Snapshot
	// refreshedKey is the last key of the memtable that refreshCache has seen.
	refreshedKey []byte

	source table.Iterator
	// next is the first entry that is not written, or nil.
	next   *kv.Entry
	result *run
	// file and writer are nil between tables. syncedBytes of file are synced.
	file        files.File
	writer      *table.Writer
	syncedBytes int64
}

func (c *collection) newFlush(m *memtable) *runBuilder {
	b := c.newRunBuilder(&memtableIterator{memtable: m, keys: m.sortKeys()})
	b.memtable, b.result.LogEnd, b.result.MaxPosition = m, m.logEnd, m.maxPosition.Load()
	return b
}

// newMerge takes runs of one level, newest first.
func (c *collection) newMerge(runs []*run) *runBuilder {
	var sources []table.Iterator
	var maxPosition, expiryHorizon uint64
	var maxOmittedOffset int64
	for _, run := range runs {
		sources, maxPosition = append(sources, run.tables.NewIterator()), max(maxPosition, run.MaxPosition)
		expiryHorizon, maxOmittedOffset = max(expiryHorizon, run.ExpiryHorizon), max(maxOmittedOffset, run.MaxOmittedOffset)
	}
	b := c.newRunBuilder(table.NewMergingIterator(sources))
	b.mergedRuns, b.result.LogEnd, b.result.MaxPosition, b.result.Level = runs, runs[0].LogEnd, maxPosition, runs[0].Level+1
	b.result.ExpiryHorizon, b.result.MaxOmittedOffset = expiryHorizon, maxOmittedOffset
	return b
}

func (c *collection) newRunBuilder(source table.Iterator) *runBuilder {
	base := c.view.Load().getBase()
	return &runBuilder{
		collection: c, base: base, expiryRule: c.expiryRule.Load(),
		source: source, next: source.Seek(nil, kv.LatestVersion),
		result: &run{IndexRun: &wire.IndexRun{BaseHeight: base.GetHeight(), HidesReplacedVersions: true, AllExpiredSeconds: 1}},
	}
}

// writeEntries writes the entries of one step, and reports whether they were the last.
func (b *runBuilder) writeEntries() (isFinished bool, err error) {
	limits := b.collection.store.limits
	for count := limits.getStepEntryCount(); count > 0 && b.next != nil; count-- {
		if err := b.addEntry(b.next); err != nil {
			return false, err
		}
		b.next = b.source.Next()
	}
	switch {
	case b.source.GetError() != nil:
		return false, b.source.GetError()
	case b.writer == nil:
		return b.next == nil, nil
	case b.next == nil || b.writer.GetSize() >= limits.getTableBytes():
		return b.next == nil, b.finishTable()
	case b.file.GetSize()-b.syncedBytes >= limits.getWritebackBytes():
		// One large sync would delay the syncs of checkpoints.
		b.syncedBytes = b.file.GetSize()
		return false, b.file.Sync()
	}
	return false, nil
}

// addEntry writes entry unless the run omits it.
func (b *runBuilder) addEntry(entry *kv.Entry) error {
	if b.dropIfReplaced(entry) {
		return nil
	}
	if isDropped, err := b.dropIfExpired(entry); isDropped || err != nil {
		return err
	}
	if expirySeconds, found := findExpiry(entry); found {
		b.result.AllExpiredSeconds = max(b.result.AllExpiredSeconds, min(expirySeconds, math.MaxUint64-1)+1)
	}
	return b.writeEntry(entry)
}

func (b *runBuilder) writeEntry(entry *kv.Entry) (err error) {
	if c := b.collection; b.writer == nil {
		if b.file, err = c.createTableFile(c.indexSeries.formatName(c.nextTableNumber)); err != nil {
			return err
		}
		b.writer, b.syncedBytes = table.NewWriter(b.file, true), 0
		b.result.TableNumbers = append(b.result.TableNumbers, c.nextTableNumber)
		c.nextTableNumber++
	}
	if b.memtable != nil {
		b.refreshCache(entry)
	}
	return b.writer.AddEntry(entry)
}

// refreshCache keeps a record that is both read and written from costing a read of the new run after every flush.
func (b *runBuilder) refreshCache(entry *kv.Entry) {
	if Namespace(entry.Key[0]) != NamespaceUser || bytes.Equal(entry.Key, b.refreshedKey) {
		return
	}
	b.refreshedKey = entry.Key
	// After a state transfer, an older run can have a newer version.
	if c := b.collection; entry.Value[0] != tagPointer && entry.Version >= c.view.Load().maxRunPosition {
		c.store.versions.refreshVersion(c.id, entry.Key, cachedVersion{indexedVersion{entry.Version, entry.Value}, b.result.LogEnd})
	}
}

func (b *runBuilder) finishTable() error {
	if err := b.writer.Finish(); err != nil {
		return err
	}
	if err := b.file.Sync(); err != nil {
		return err
	}
	t, err := table.Open(b.file, b.collection.store.tableCache)
	b.result.tables, b.file, b.writer = append(b.result.tables, t), nil, nil
	return err
}

// installRun replaces the builder's inputs with its result: in the manifest, then for readers, and last on disk.
// A read-only Store replaces them only for readers.
func (b *runBuilder) installRun() error {
	c := b.collection
	runs, index := c.view.Load().runs, 0
	if b.memtable == nil {
		index = slices.Index(runs, b.mergedRuns[0])
	}
	runs = slices.Concat(runs[:index], []*run{b.result}, runs[index+len(b.mergedRuns):])
	if c.store.isReadOnly {
		b.publishRuns(runs)
		return nil
	}
	if b.memtable != nil {
		// The run points into the logs.
		if err := c.syncLogs(); err != nil {
			return err
		}
		c.indexedProgress = b.memtable.progress
	}
	manifest := &wire.IndexManifest{Progress: c.indexedProgress}
	for _, run := range runs {
		manifest.Runs = append(manifest.Runs, run.IndexRun)
	}
	if err := c.store.setMetadata(buildMetadataKey(metadataManifest, c.id), wire.Encode(manifest)); err != nil {
		return err
	}
	b.publishRuns(runs)
	for _, run := range b.mergedRuns {
		for _, t := range run.tables {
			if err := c.directory.Remove(t.GetFile().GetName()); err != nil {
				return err
			}
		}
	}
	return nil
}

// publishRuns shows runs to readers, and removes the builder's memtable from their view.
func (b *runBuilder) publishRuns(runs []*run) {
	c := b.collection
	deleted := c.view.Load().deletedRanges
	if b.memtable != nil {
		deleted = c.removeFromDeletedRanges(b.memtable)
	}
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	v := *c.view.Load()
	v.deletedRanges = deleted
	v.runs, v.memtables = runs, slices.DeleteFunc(slices.Clone(v.memtables), func(m *memtable) bool { return m == b.memtable })
	c.publishView(v)
}
