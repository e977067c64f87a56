package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/storage/durable"
	"pinegate.example/cordon/internal/storage/files"
	"pinegate.example/cordon/internal/wire"
)

// ExtractFiles writes the store's verified files into the empty directory destination, and does not sync them.
func (d *Directory) ExtractFiles(ctx context.Context, destination string) error {
	for _, file := range d.manifest.Files {
		if err := os.WriteFile(filepath.Join(destination, file.Name), nil, 0o600); err != nil {
			return err
		}
	}
	return d.visitChunks(ctx, func(c chunk, buffer []byte) error {
		if err := d.readChunk(c, buffer); err != nil {
			return err
		}
		output, err := os.OpenFile(filepath.Join(destination, c.file.Name), os.O_WRONLY, 0)
		if err != nil {
			return err
		}
		_, err = output.WriteAt(buffer, c.offset)
		return errors.Join(err, output.Close())
	})
}

// maxCachedChunkCount bounds the memory of all results of one OpenFiles.
const maxCachedChunkCount = 8

// OpenFiles returns the verified content of each of the store's files, by name.
func (d *Directory) OpenFiles() map[string]*io.SectionReader {
	contents, cache := map[string]*io.SectionReader{}, &chunkCache{directory: d}
	for _, file := range d.manifest.Files {
		contents[file.Name] = io.NewSectionReader(fileReader{cache, file}, 0, file.ByteCount)
	}
	return contents
}

// chunkCache holds the chunks that were loaded last, oldest first.
type chunkCache struct {
	directory *Directory
	mutex     sync.Mutex
	chunks    []cachedChunk
}

type cachedChunk struct{ hash, content []byte }

func (cache *chunkCache) loadChunk(c chunk) ([]byte, error) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if index := slices.IndexFunc(cache.chunks, func(cached cachedChunk) bool { return bytes.Equal(cached.hash, c.hash) }); index >= 0 {
		return cache.chunks[index].content, nil
	}
	content := make([]byte, c.byteCount)
	if err := cache.directory.readChunk(c, content); err != nil {
		return nil, err
	}
	if len(cache.chunks) == maxCachedChunkCount {
		cache.chunks = slices.Delete(cache.chunks, 0, 1)
	}
	cache.chunks = append(cache.chunks, cachedChunk{c.hash, content})
	return content, nil
}

type fileReader struct {
	cache *chunkCache
	file  *wire.BackupFile
}

// ReadAt implements io.ReaderAt for a range within the file.
func (r fileReader) ReadAt(buffer []byte, offset int64) (byteCount int, _ error) {
	for byteCount < len(buffer) {
		next := offset + int64(byteCount)
		content, err := r.cache.loadChunk(getChunk(r.file, next/chunkBytes))
		if err != nil {
			return byteCount, err
		}
		byteCount += copy(buffer[byteCount:], content[next%chunkBytes:])
	}
	return byteCount, nil
}

// VerifyReport returns an error unless the file ReportName has the manifest's report. It writes the file if an update was killed before that.
func (d *Directory) VerifyReport() error {
	if durable.IsAbsent(filepath.Join(d.path, ReportName)) {
		_ = d.saveReport() // On a read-only volume, the error below names the remedy.
	}
	report, err := config.LoadStoreReport(filepath.Join(d.path, ReportName))
	expected := proto.CloneOf(d.GetReport())
	// Only the file has a format version.
	if expected.FormatVersion = report.GetFormatVersion(); err == nil && !proto.Equal(report, expected) {
		err = errors.New("it differs from the manifest's report")
	}
	if err != nil {
		return fmt.Errorf("%s of backup %s is damaged or outdated, so repeat \"cordon node backup\", or pass the directory itself to \"cordon company restore\": %w",
			ReportName, d.path, err)
	}
	return nil
}

// VerifyChunks reads every chunk. It marks one that fails, so that the next update writes it again. The chunk
// stays readable, since the failure may be transient.
func (d *Directory) VerifyChunks(ctx context.Context) error {
	var mutex sync.Mutex
	var damages []error
	err := d.visitChunks(ctx, func(c chunk, buffer []byte) error {
		damage := d.readChunk(c, buffer)
		if errors.Is(damage, errChecksum) || files.IsDiskDamage(damage) {
			if marker, err := os.OpenFile(d.getChunkPath(c)+damageMarkerSuffix, os.O_CREATE, 0o600); err == nil {
				_ = marker.Close() // A read-only copy gets no update, and so needs no marker.
			}
		}
		if damage != nil {
			mutex.Lock()
			defer mutex.Unlock()
			damages = append(damages, damage)
		}
		return nil
	})
	if err == nil && len(damages) > 0 {
		return fmt.Errorf("backup %s has %d unusable chunks, so repeat \"cordon node backup\": %w", d.path, len(damages), damages[0])
	}
	return err
}
