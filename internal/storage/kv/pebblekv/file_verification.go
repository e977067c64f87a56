package pebblekv

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// verifyBlocks checks every block of the file with name, if that is a table or a blob file.
func verifyBlocks(fileSystem vfs.FS, name string) error {
	verify := map[string]func(objstorage.Readable) error{".sst": verifyTableBlocks, ".blob": verifyBlobBlocks}[filepath.Ext(name)]
	if verify == nil {
		return nil
	}
	file, err := fileSystem.Open(name)
	if err != nil {
		return err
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
	return errors.Join(reader.ValidateBlockChecksums(), reader.Close())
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
