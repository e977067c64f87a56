package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"sync"

	"golang.org/x/sync/errgroup"

	"pinegate.example/cordon/internal/storage/durable"
	"pinegate.example/cordon/internal/wire"
)

const (
	chunkBytes = 4 << 20
	// damageMarkerSuffix ends the name of the file that makes the next update write a chunk again. Version 0.3.0 renamed the chunk to it.
	damageMarkerSuffix = ".damaged"
	// workerCount chunks are hashed, read or synced at once.
	workerCount = 8
)

var chunkBuffers = sync.Pool{New: func() any { return new([chunkBytes]byte) }}

// chunk is a part of a file. hash aliases the file's ChunkHashes.
type chunk struct {
	file              *wire.BackupFile
	offset, byteCount int64
	hash              []byte
}

func countChunks(byteCount int64) int64 { return (byteCount + chunkBytes - 1) / chunkBytes }

func getChunk(file *wire.BackupFile, index int64) chunk {
	offset := index * chunkBytes
	return chunk{file, offset, min(chunkBytes, file.ByteCount-offset), file.ChunkHashes[index*sha256.Size:][:sha256.Size]}
}

func iterateChunks(files ...*wire.BackupFile) iter.Seq[chunk] {
	return func(yield func(chunk) bool) {
		for _, file := range files {
			for index := range countChunks(file.ByteCount) {
				if !yield(getChunk(file, index)) {
					return
				}
			}
		}
	}
}

func (d *Directory) getChunkPath(c chunk) string {
	name := hex.EncodeToString(c.hash)
	return filepath.Join(d.path, chunksName, name[:2], name)
}

func (d *Directory) hasChunk(c chunk) bool {
	info, err := os.Stat(d.getChunkPath(c))
	return err == nil && info.Size() == c.byteCount && durable.IsAbsent(d.getChunkPath(c)+damageMarkerSuffix)
}

// storeChunk sets c.hash, and writes content unless the directory has it. syncChunkNames makes it durable.
func (d *Directory) storeChunk(c chunk, content []byte) (isWritten bool, err error) {
	hash := sha256.Sum256(content)
	if copy(c.hash, hash[:]); d.hasChunk(c) {
		return false, nil
	}
	if err := os.MkdirAll(filepath.Dir(d.getChunkPath(c)), 0o700); err != nil {
		return false, err
	}
	return true, durable.ReplaceFile(d.getChunkPath(c), content, 0o600)
}

// syncChunkNames also covers the chunks that a killed update has left.
func (d *Directory) syncChunkNames() error {
	return errors.Join(d.walkChunks(func(path string, isDirectory bool) error {
		if isDirectory {
			return durable.SyncPath(path)
		}
		return nil
	}), durable.SyncPath(d.path))
}

func (d *Directory) removeUnusedChunks() error {
	isUsed := map[string]bool{}
	for c := range iterateChunks(d.manifest.Files...) {
		isUsed[hex.EncodeToString(c.hash)] = true
	}
	return d.walkChunks(func(path string, isDirectory bool) error {
		if isDirectory || isUsed[filepath.Base(path)] {
			return nil
		}
		return os.Remove(path)
	})
}

func (d *Directory) walkChunks(visit func(path string, isDirectory bool) error) error {
	// The trailing separator follows a symbolic link.
	return filepath.WalkDir(filepath.Join(d.path, chunksName)+"/", func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		return visit(path, entry.IsDir())
	})
}

var errChecksum = errors.New("it fails its checksum")

func (d *Directory) readChunk(c chunk, content []byte) error {
	path := d.getChunkPath(c)
	if durable.IsAbsent(path) && !durable.IsAbsent(path+damageMarkerSuffix) {
		path += damageMarkerSuffix
	}
	file, err := os.Open(path)
	if err == nil {
		_, err = io.ReadFull(file, content)
		_ = file.Close()
	}
	if hash := sha256.Sum256(content); err == nil && !bytes.Equal(hash[:], c.hash) {
		err = errChecksum
	}
	if err != nil {
		return fmt.Errorf("chunk %x, at offset %d of %s, is damaged: %w", c.hash, c.offset, c.file.Name, err)
	}
	return nil
}

// visitChunks calls visit concurrently for each chunk of the manifest, with a buffer of the chunk's size.
func (d *Directory) visitChunks(ctx context.Context, visit func(c chunk, buffer []byte) error) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(workerCount)
	for c := range iterateChunks(d.manifest.Files...) {
		if groupContext.Err() != nil {
			break
		}
		group.Go(func() error {
			buffer := chunkBuffers.Get().(*[chunkBytes]byte)
			defer chunkBuffers.Put(buffer)
			return visit(c, buffer[:c.byteCount])
		})
	}
	return errors.Join(group.Wait(), ctx.Err())
}
