package genesis

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"runtime"
	"strconv"
	"sync"

	"golang.org/x/sync/errgroup"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/records"
)

// A part buffers this much per shard, so that it rarely takes the shard's lock.
const (
	bufferBytes       = 128 << 10
	bufferRecordCount = 4096
)

// readersPerShard bounds the parts that are read concurrently, each of which holds several MiB of buffers.
const readersPerShard = 2

// Source supplies the records with which a collection starts, in any order and without duplicate keys.
type Source struct {
	// RecordCount may be an estimate. It drives the progress display, and large sources start first.
	RecordCount int64
	// PartCount is the number of parts, which are read concurrently. Zero means one.
	PartCount int
	// ReadPart passes each record of one part to add, which copies the key and
	// the value. It returns at the first error of add.
	ReadPart func(part int, add func(key, value []byte) error) error
}

// Progress observes one Build. AddRead may be called concurrently.
type Progress interface {
	AddRead(recordCount int64)
	// FinishReading precedes the sorting.
	FinishReading()
}

// collectionLoad distributes one collection's records over a builder per shard.
type collectionLoad struct {
	builders []*lockedBuilder
	progress Progress
}

type lockedBuilder struct {
	sync.Mutex
	*records.GenesisBuilder
}

// GetShardDirectory returns where Build writes the artifact of shard.
func GetShardDirectory(directory string, shard int) string {
	return filepath.Join(directory, strconv.Itoa(shard))
}

// Build writes the records of source under directory, and returns one artifact per shard.
func Build(ctx context.Context, directory string, id ledger.CollectionID, shardCount int, source Source, progress Progress) ([]*records.GenesisArtifact, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	l := &collectionLoad{progress: progress}
	for shard := range shardCount {
		builder, err := records.NewGenesisBuilder(GetShardDirectory(directory, shard), uint64(id))
		if err != nil {
			return nil, err
		}
		defer builder.Close()
		l.builders = append(l.builders, &lockedBuilder{GenesisBuilder: builder})
	}
	readers, readerContext := errgroup.WithContext(ctx)
	readers.SetLimit(min(runtime.GOMAXPROCS(0), readersPerShard*shardCount))
	for part := 0; source.ReadPart != nil && part < max(1, source.PartCount); part++ {
		readers.Go(func() error { return l.readPart(readerContext, source, part) })
	}
	if err := readers.Wait(); err != nil {
		return nil, err
	}
	progress.FinishReading()
	artifacts := make([]*records.GenesisArtifact, shardCount)
	var writers errgroup.Group
	for shard, builder := range l.builders {
		writers.Go(func() (err error) {
			artifacts[shard], err = builder.Finish()
			return err
		})
	}
	return artifacts, writers.Wait()
}

// readPart fills one buffer while a goroutine distributes the previous one, since a file is parsed by one core.
func (l *collectionLoad) readPart(ctx context.Context, source Source, part int) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	var distributor errgroup.Group
	filling, distributing, shardCount := new(recordBuffer), new(recordBuffer), len(l.builders)
	err := source.ReadPart(part, func(key, value []byte) error {
		if len(key) == 0 || len(key) > ledger.MaxKeyBytes || len(value) > ledger.MaxValueBytes {
			return fmt.Errorf("record has a key of %d bytes (expected 1 to %d) and a value of %d bytes (expected at most %d)",
				len(key), ledger.MaxKeyBytes, len(value), ledger.MaxValueBytes)
		}
		filling.data = append(append(filling.data, key...), value...)
		filling.sizes = append(filling.sizes, recordSize{len(key), len(value)})
		if len(filling.data) < bufferBytes*shardCount && len(filling.sizes) < bufferRecordCount*shardCount {
			return nil
		}
		if err := distributor.Wait(); err != nil {
			return err
		}
		filling, distributing = distributing, filling
		distributor.Go(func() error { return l.distributeRecords(distributing) })
		return ctx.Err()
	})
	if err := cmp.Or(distributor.Wait(), err); err != nil {
		return err
	}
	return l.distributeRecords(filling)
}

// recordBuffer holds consecutive keys and values.
type recordBuffer struct {
	data  []byte
	sizes []recordSize
	// byShard is scratch space of distributeRecords.
	byShard [][]bufferedRecord
}

type recordSize struct{ keyBytes, valueBytes int }

type bufferedRecord struct{ key, value []byte }

// distributeRecords moves the records of buffer to the builders of their shards.
func (l *collectionLoad) distributeRecords(buffer *recordBuffer) error {
	if buffer.byShard == nil {
		buffer.byShard = make([][]bufferedRecord, len(l.builders))
	}
	data := buffer.data
	for _, size := range buffer.sizes {
		key, end := data[:size.keyBytes], size.keyBytes+size.valueBytes
		shard := ledger.ComputeShard(key, len(l.builders))
		buffer.byShard[shard] = append(buffer.byShard[shard], bufferedRecord{key, data[size.keyBytes:end]})
		data = data[end:]
	}
	for shard, builder := range l.builders {
		if err := builder.addRecords(buffer.byShard[shard]); err != nil {
			return err
		}
		buffer.byShard[shard] = buffer.byShard[shard][:0]
	}
	l.progress.AddRead(int64(len(buffer.sizes)))
	buffer.data, buffer.sizes = buffer.data[:0], buffer.sizes[:0]
	return nil
}

func (b *lockedBuilder) addRecords(added []bufferedRecord) error {
	b.Lock()
	defer b.Unlock()
	for _, record := range added {
		if err := b.AddRecord(records.NamespaceUser, record.key, record.value); err != nil {
			return err
		}
	}
	return nil
}
