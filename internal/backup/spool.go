package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"pinegate.example/cordon/internal/wire"
)

// Spool is a temporary copy of a store's files. They lie in one file without a name, so a killed process leaves no record on the disk.
type Spool struct {
	// Contents has each file by name, until Close.
	Contents map[string]*io.SectionReader
	file     *os.File
}

// newSpool creates a spool of files on the volume of directory. fill gets the offset of each file by name.
func newSpool(directory string, files []*wire.BackupFile, fill func(output *os.File, offsets map[string]int64, byteCount int64) error) (*Spool, error) {
	output, err := os.CreateTemp(directory, ".cordon-spool-")
	if err != nil {
		return nil, err
	}
	s, offsets, byteCount := &Spool{Contents: map[string]*io.SectionReader{}, file: output}, map[string]int64{}, int64(0)
	for _, file := range files {
		s.Contents[file.Name], offsets[file.Name] = io.NewSectionReader(output, byteCount, file.ByteCount), byteCount
		byteCount += file.ByteCount
	}
	if err = os.Remove(output.Name()); err == nil {
		err = fill(output, offsets, byteCount)
	}
	if err != nil {
		return nil, errors.Join(err, output.Close())
	}
	return s, nil
}

// Close frees the space.
func (s *Spool) Close() { _ = s.file.Close() }

// SpoolFiles copies the store's verified files to the volume of directory.
func (d *Directory) SpoolFiles(ctx context.Context, directory string) (*Spool, error) {
	return newSpool(directory, d.manifest.Files, func(output *os.File, offsets map[string]int64, _ int64) error {
		return d.visitChunks(ctx, func(c chunk, buffer []byte) error {
			err := d.readChunk(c, buffer)
			if err == nil {
				_, err = output.WriteAt(buffer, offsets[c.file.Name]+c.offset)
			}
			return err
		})
	})
}

// SpoolStream copies every file from the stream that openStream returns to the volume of directory.
func SpoolStream(ctx context.Context, openStream StreamOpener, directory string) (spool *Spool, _ error) {
	err := readStream(openStream, &wire.BackupManifest{FormatVersion: formatVersion}, func(manifest *wire.BackupManifest, input io.Reader) (err error) {
		spool, err = newSpool(directory, manifest.Files, func(output *os.File, _ map[string]int64, byteCount int64) error {
			for offset := int64(0); offset < byteCount; offset += chunkBytes {
				if _, err := io.CopyN(output, input, min(chunkBytes, byteCount-offset)); err != nil || ctx.Err() != nil {
					return cmp.Or(ctx.Err(), fmt.Errorf("copy the store after %d of %d bytes: %w", offset, byteCount, err))
				}
			}
			return nil
		})
		return err
	})
	return spool, err
}
