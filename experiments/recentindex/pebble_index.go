package recentindex

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/maphash"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"

	"pinegate.example/cordon/internal/storage/files"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"
)

const (
	collection     = 1
	maxInlineBytes = 24
	positionBytes  = 8
	// filterWordCount gives 10 million keys 26 bits each.
	filterWordCount = 1 << 22
	// generationKeyCount is half of the cache of newest versions.
	generationKeyCount = 300_000
)

// pebbleIndex is the best case for Pebble. It has no write-ahead log, recovery, deletion or locking,
// and its filter is never rebuilt or resized.
type pebbleIndex struct {
	genesis  *records.Store
	log      files.File
	database *pebble.DB
	seed     maphash.Seed
	// filter has four bits in one word for each key that was ever written.
	filter            []uint64
	current, previous map[string]records.Value
}

func openPebbleIndex(directory string, genesis *records.Store) (*pebbleIndex, error) {
	comparer := *pebble.DefaultComparer
	comparer.Name = "recentindex"
	comparer.Split = func(key []byte) int { return max(len(key)-positionBytes, 0) }
	comparer.Separator = func(buffer, a, _ []byte) []byte { return append(buffer, a...) }
	comparer.Successor = func(buffer, a []byte) []byte { return append(buffer, a...) }
	options := &pebble.Options{
		Comparer: &comparer, DisableWAL: true, FormatMajorVersion: pebble.FormatNewest, CacheSize: 256 << 20,
		MemTableSize: 32 << 20, MemTableStopWritesThreshold: 4, L0CompactionThreshold: 16, L0StopWritesThreshold: 48,
		Logger: silentLogger{pebble.DefaultLogger},
	}
	for level := range options.Levels {
		options.Levels[level].FilterPolicy = bloom.FilterPolicy(10)
		options.Levels[level].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	}
	database, err := pebble.Open(filepath.Join(directory, "index"), options)
	if err != nil {
		return nil, err
	}
	log, err := files.NewDiskDirectory(directory).Create("values")
	return &pebbleIndex{
		genesis: genesis, log: log, database: database, seed: maphash.MakeSeed(),
		filter: make([]uint64, filterWordCount), current: map[string]records.Value{},
	}, err
}

type silentLogger struct{ pebble.Logger }

func (silentLogger) Infof(string, ...any) {}

func (p *pebbleIndex) locateFilterBits(key []byte) (word *uint64, bits uint64) {
	hash := maphash.Bytes(p.seed, key)
	return &p.filter[hash>>32%filterWordCount], 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63) | 1<<(hash>>18&63)
}

func (p *pebbleIndex) cacheValue(key []byte, value records.Value) {
	if len(p.current) == generationKeyCount {
		p.current, p.previous = map[string]records.Value{}, p.current
	}
	p.current[string(key)] = value
}

func (p *pebbleIndex) findCachedValue(key []byte) (value records.Value, found bool) {
	if value, found = p.current[string(key)]; !found {
		value, found = p.previous[string(key)]
	}
	return value, found
}

func (p *pebbleIndex) writeBlock(_ uint64, writes []*wire.RecordWrite) error {
	frame, batch := make([]byte, files.FrameHeaderBytes, 64<<10), p.database.NewBatch()
	var key, reference []byte
	for _, write := range writes {
		key = append(append(key[:0], byte(write.Namespace)), write.Key...)
		word, bits := p.locateFilterBits(key)
		*word |= bits
		if write.Namespace == uint32(records.NamespaceUser) {
			if _, isCached := p.findCachedValue(key); isCached {
				p.cacheValue(key, records.Value{Data: write.Data, Exists: true, Position: write.Position})
			}
		}
		key = binary.BigEndian.AppendUint64(key, ^write.Position)
		frame, reference = append(frame, key...), append(reference[:0], 0)
		if len(write.Data) <= maxInlineBytes {
			reference = append(reference, write.Data...)
		} else {
			reference[0] = 1
			reference = binary.AppendUvarint(reference, uint64(p.log.GetSize())+uint64(len(frame)))
			reference = binary.AppendUvarint(reference, uint64(len(write.Data)))
		}
		frame = append(frame, write.Data...)
		if err := batch.Set(key, reference, nil); err != nil {
			return err
		}
	}
	files.SealFrame(frame)
	return errors.Join(p.log.Append(frame), batch.Commit(pebble.NoSync), batch.Close())
}

func (p *pebbleIndex) readKeys(namespace records.Namespace, keys [][]byte, position uint64) (values []records.Value, err error) {
	iterator, err := p.database.NewIter(nil)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	values = make([]records.Value, len(keys))
	var key []byte
	for index := range keys {
		key = append(append(key[:0], byte(namespace)), keys[index]...)
		usesCache, found := namespace == records.NamespaceUser && position == latestPosition, false
		if usesCache {
			values[index], found = p.findCachedValue(key)
		}
		if found {
			continue
		}
		if values[index], err = p.loadValue(iterator, key, position); err != nil {
			return nil, err
		}
		if usesCache {
			p.cacheValue(key, values[index])
		}
	}
	return values, nil
}

const latestPosition = ^uint64(0)

func (p *pebbleIndex) loadValue(iterator *pebble.Iterator, key []byte, position uint64) (records.Value, error) {
	word, bits := p.locateFilterBits(key)
	if *word&bits != bits || !iterator.SeekPrefixGE(binary.BigEndian.AppendUint64(key, ^position)) {
		return p.genesis.GetRecord(collection, records.Namespace(key[0]), key[1:], 0)
	}
	value, reference := records.Value{Exists: true, Position: ^binary.BigEndian.Uint64(iterator.Key()[len(key):])}, iterator.Value()
	if reference[0] == 0 {
		value.Data = bytes.Clone(reference[1:])
		return value, nil
	}
	offset, offsetBytes := binary.Uvarint(reference[1:])
	length, _ := binary.Uvarint(reference[1+offsetBytes:])
	value.Data = make([]byte, length)
	return value, p.log.ReadAt(value.Data, int64(offset))
}

func (p *pebbleIndex) syncLog() error { return p.log.Sync() }
