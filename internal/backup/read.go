package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"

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

// OpenFiles returns the verified content of each of the store's files, by name. A file that was read keeps one chunk in memory.
func (d *Directory) OpenFiles() map[string]*io.SectionReader {
	contents := map[string]*io.SectionReader{}
	for _, file := range d.manifest.Files {
		contents[file.Name] = io.NewSectionReader(&fileReader{directory: d, file: file}, 0, file.ByteCount)
	}
	return contents
}

type fileReader struct {
	directory *Directory
	file      *wire.BackupFile

	mutex sync.Mutex
	// content is that of the chunk at chunkIndex, or nil.
	content    []byte
	chunkIndex int64
}

// ReadAt implements io.ReaderAt for a range within the file.
func (r *fileReader) ReadAt(buffer []byte, offset int64) (byteCount int, _ error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for byteCount < len(buffer) {
		next := offset + int64(byteCount)
		if index := next / chunkBytes; r.content == nil || r.chunkIndex != index {
			c := getChunk(r.file, index)
			content := make([]byte, c.byteCount)
			if err := r.directory.readChunk(c, content); err != nil {
				return byteCount, err
			}
			r.content, r.chunkIndex = content, index
		}
		byteCount += copy(buffer[byteCount:], r.content[next%chunkBytes:])
	}
	return byteCount, nil
}

// VerifyChunks reads every chunk. It renames a damaged one if it may, so that the next update writes that chunk again.
func (d *Directory) VerifyChunks(ctx context.Context) error {
	var mutex sync.Mutex
	var damages []error
	err := d.visitChunks(ctx, func(c chunk, buffer []byte) error {
		damage := d.readChunk(c, buffer)
		if errors.Is(damage, errChecksum) || files.IsDiskDamage(damage) {
			_ = os.Rename(d.getChunkPath(c), d.getChunkPath(c)+".damaged") // A read-only copy gets no update.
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
