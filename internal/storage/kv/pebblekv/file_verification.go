package pebblekv

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// VerifyFiles returns kv.ErrCorrupt if a blob file in use is missing or shortened, which Open detects only for tables,
// or if a block is damaged in the newest tables and blob files, of about maxBytes together. Compactions read those first.
func (s *Store) VerifyFiles(maxBytes int64) error {
	names, err := s.listUsedFiles()
	if err != nil {
		return err
	}
	for _, number := range slices.Backward(slices.Sorted(maps.Keys(names))) {
		path := s.fileSystem.PathJoin(s.directory, names[number])
		info, err := s.fileSystem.Stat(path)
		switch {
		case err != nil:
			err = convertError(err)
		case maxBytes > 0:
			maxBytes -= info.Size()
			err = verifyBlocks(s.fileSystem, path)
		case filepath.Ext(path) == ".blob":
			err = convertError(checkBlobFooter(s.fileSystem, path))
		}
		if err == nil {
			continue
		}
		// A compaction may have deleted the file since it was listed.
		if remainingNames, listError := s.listUsedFiles(); listError != nil || remainingNames[number] != "" {
			return cmp.Or(listError, fmt.Errorf("verify %s: %w", names[number], err))
		}
	}
	return nil
}

// listUsedFiles returns the names of the current tables and blob files by file number. It omits the
// files of excised tables, which may keep damaged blocks that the conversion of format 1 has replaced.
func (s *Store) listUsedFiles() (map[uint64]string, error) {
	levels, err := s.database.SSTables()
	names := map[uint64]string{}
	for _, table := range slices.Concat(levels...) {
		if !table.Virtual {
			names[uint64(table.BackingSSTNum)] = fmt.Sprintf("%06d.sst", uint64(table.BackingSSTNum))
		}
		addBlobFileNames(names, table.TableInfo)
	}
	return names, convertError(err)
}

// verifyBlocks checks every block of the file with name, if that is a table or a blob file.
func verifyBlocks(fileSystem vfs.FS, name string) error {
	verify := map[string]func(objstorage.Readable) error{".sst": verifyTableBlocks, ".blob": verifyBlobBlocks}[filepath.Ext(name)]
	if verify == nil {
		return nil
	}
	file, err := fileSystem.Open(name)
	if err != nil {
		return convertError(err)
	}
	readable, err := sstable.NewSimpleReadable(blockFile{file, name})
	if err == nil {
		err = verify(readable)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", name, convertError(err))
	}
	return nil
}

func verifyTableBlocks(readable objstorage.Readable) error {
	reader, err := sstable.NewReader(context.Background(), readable, LogOptions().buildPebbleOptions().MakeReaderOptions())
	if err != nil {
		return errors.Join(err, readable.Close())
	}
	return errors.Join(reader.ValidateBlockChecksums(), verifyValueBlocks(reader), reader.Close())
}

// verifyValueBlocks reads the blocks with the values of each key's older versions, which ValidateBlockChecksums omits.
func verifyValueBlocks(reader *sstable.Reader) error {
	layout, err := reader.Layout()
	if err != nil {
		return err
	}
	for _, handle := range layout.ValueBlock {
		values, err := reader.ReadValueBlockExternal(context.Background(), handle)
		if err != nil {
			return err
		}
		values.Release()
	}
	return nil
}

// A blob file's index block is columnar, after a header of its own. One column has the offset of each block, and the last one's end.
const blobIndexHeaderBytes, blobOffsetsColumn = 4, 1

func verifyBlobBlocks(readable objstorage.Readable) error {
	defer func() { _ = readable.Close() }() // Nothing was written.
	ctx := context.Background()
	reader, err := blob.NewFileReader(ctx, readable, blob.FileReaderOptions{})
	if err != nil {
		return err
	}
	index, err := reader.ReadIndexBlock(ctx, block.NoReadEnv, nil)
	if err != nil {
		return err
	}
	defer index.Release()
	var decoder colblk.BlockDecoder
	decoder.Init(index.BlockData(), blobIndexHeaderBytes)
	offsets := colblk.DecodeColumn(&decoder, blobOffsetsColumn, decoder.Rows()+1, colblk.DataTypeUint, colblk.DecodeUnsafeUints)
	for row := range decoder.Rows() {
		handle := block.Handle{Offset: offsets.At(row), Length: offsets.At(row+1) - offsets.At(row) - block.TrailerLen}
		values, err := reader.ReadValueBlock(ctx, block.NoReadEnv, nil, handle)
		if err != nil {
			return err
		}
		values.Release()
	}
	return nil
}
