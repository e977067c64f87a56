package records

import (
	"context"
	"errors"
	"fmt"
	"os"

	"golang.org/x/sync/errgroup"

	"pinegate.example/cordon/internal/storage/files"
)

const (
	defaultRunBytes   = 48 << 20
	spillWorkerCount  = 2
	tableWriterCount  = 3
	genesisPermission = 0o700
)

var errBuilderClosed = errors.New("genesis builder is finished or closed")

// GenesisBuilder turns the unsorted records of one shard of one collection into
// a GenesisArtifact by an external merge sort. It fills one run of 48 MiB while
// it spills two others, and needs free disk space of twice the records' size. It is
// not safe for concurrent use.
type GenesisBuilder struct {
	directory    string
	collection   uint64
	runBytes     int
	filling      *sortRun
	idleRuns     chan *sortRun
	spillGroup   *errgroup.Group
	spillContext context.Context // canceled by the first spill error
	spillFiles   []*os.File      // unlinked, so that they vanish with the process
	closed       bool
}

// NewGenesisBuilder returns a builder that writes to directory, which must be
// absent or empty. The caller must call Finish or Close.
func NewGenesisBuilder(directory string, collection uint64) (*GenesisBuilder, error) {
	if err := createEmptyDirectory(directory); err != nil {
		return nil, err
	}
	builder := &GenesisBuilder{
		directory: directory, collection: collection, runBytes: defaultRunBytes,
		filling: &sortRun{}, idleRuns: make(chan *sortRun, spillWorkerCount+1),
	}
	builder.spillGroup, builder.spillContext = errgroup.WithContext(context.Background())
	for range spillWorkerCount {
		builder.idleRuns <- &sortRun{}
	}
	return builder, nil
}

// AddRecord copies one record into the genesis. Finish detects duplicate keys.
func (b *GenesisBuilder) AddRecord(namespace Namespace, key, value []byte) error {
	return b.AddVersion(GenesisRecord{Namespace: namespace, Key: key, Value: value})
}

// AddVersion is AddRecord for a record that may have a position.
func (b *GenesisBuilder) AddVersion(record GenesisRecord) error {
	if b.closed {
		return errBuilderClosed
	}
	if err := b.filling.addRecord(record); err != nil || b.filling.getSizeBytes() < b.runBytes {
		return err
	}
	return b.startSpill()
}

// startSpill spills the current run in the background and waits for an idle one.
func (b *GenesisBuilder) startSpill() error {
	if err := context.Cause(b.spillContext); err != nil {
		return fmt.Errorf("write spill file: %w", err)
	}
	file, err := os.CreateTemp(b.directory, "spill-")
	if err != nil {
		return fmt.Errorf("create spill file: %w", err)
	}
	b.spillFiles = append(b.spillFiles, file)
	run := b.filling
	b.spillGroup.Go(func() error {
		defer func() { b.idleRuns <- run }()
		return run.spillTo(file)
	})
	b.filling = <-b.idleRuns
	return os.Remove(file.Name())
}

// Finish writes and syncs the artifact, and closes the builder. After an error,
// such as ErrDuplicateKey, the directory has no manifest and should be deleted.
func (b *GenesisBuilder) Finish() (*GenesisArtifact, error) {
	if b.closed {
		return nil, errBuilderClosed
	}
	defer b.Close()
	return writeArtifact(b.directory, b.collection, b.visitSorted)
}

// BuildSortedGenesis builds the artifact that a GenesisBuilder would, from records that
// ascend by namespace and then by key. It needs no disk space beyond the artifact.
func BuildSortedGenesis(directory string, collection uint64, visitRecords func(add func(namespace Namespace, key, value []byte) error) error) (*GenesisArtifact, error) {
	if err := createEmptyDirectory(directory); err != nil {
		return nil, err
	}
	return writeArtifact(directory, collection, func(visit recordVisitor) error {
		var encoder recordEncoder
		return visitRecords(func(namespace Namespace, key, value []byte) error {
			return visit(encoder.encodeRecord(GenesisRecord{Namespace: namespace, Key: key, Value: value}))
		})
	})
}

func createEmptyDirectory(directory string) error {
	if err := os.MkdirAll(directory, genesisPermission); err != nil {
		return fmt.Errorf("create genesis directory: %w", err)
	}
	if entries, err := os.ReadDir(directory); err != nil {
		return fmt.Errorf("read genesis directory: %w", err)
	} else if len(entries) > 0 {
		return fmt.Errorf("genesis directory %s is not empty", directory)
	}
	return nil
}

func writeArtifact(directory string, collection uint64, visitSorted func(recordVisitor) error) (*GenesisArtifact, error) {
	manifest, err := writeTables(directory, collection, visitSorted)
	if err == nil {
		err = writeManifest(directory, manifest)
	}
	if err != nil {
		return nil, fmt.Errorf("build genesis in %s: %w", directory, err)
	}
	return readManifest(directory)
}

// Close releases the builder's memory and spill files. It may be called repeatedly.
func (b *GenesisBuilder) Close() {
	// The spilled data is being discarded, so its errors no longer matter.
	_ = b.spillGroup.Wait()
	for _, file := range b.spillFiles {
		_ = file.Close()
	}
	b.closed, b.filling, b.idleRuns, b.spillFiles = true, nil, nil, nil
}

func (b *GenesisBuilder) visitSorted(visit recordVisitor) error {
	if len(b.spillFiles) == 0 {
		return b.filling.visitSorted(visit)
	}
	if err := b.startSpill(); err != nil {
		return err
	}
	if err := b.spillGroup.Wait(); err != nil {
		return fmt.Errorf("write spill file: %w", err)
	}
	b.filling, b.idleRuns = nil, nil
	return mergeSpillFiles(b.spillFiles, visit)
}

// writeTables merges and chunks on this goroutine, and writes tables on others.
func writeTables(directory string, collection uint64, visitSorted func(recordVisitor) error) (genesisManifest, error) {
	manifest := genesisManifest{Format: manifestFormat, Collection: collection}
	writers, writerContext := errgroup.WithContext(context.Background())
	writers.SetLimit(tableWriterCount)
	var pendingChunks [][]byte
	startTable := func() {
		chunks, name := pendingChunks, formatGenesisTableName(collection, len(manifest.Bounds)-1)
		pendingChunks = nil
		writers.Go(func() error { return writeGenesisTable(files.NewDiskDirectory(directory), name, chunks) })
	}
	chunker := chunker{emitChunk: func(chunk []byte) error {
		bounds, err := validateChunk(chunk)
		if err != nil {
			return err
		}
		manifest.Bounds, pendingChunks = append(manifest.Bounds, bounds), append(pendingChunks, chunk)
		if len(pendingChunks) == chunksPerTable {
			startTable()
		}
		return writerContext.Err()
	}}
	err := visitSorted(chunker.addRecord)
	if err == nil {
		err = chunker.flushChunk()
	}
	if err == nil && len(pendingChunks) > 0 {
		startTable()
	}
	if writeError := writers.Wait(); writeError != nil {
		err = writeError
	}
	manifest.ChunkList, manifest.RecordCount = chunker.list, chunker.recordCount
	return manifest, err
}
