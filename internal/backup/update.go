package backup

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"pinegate.example/cordon/internal/wire"
)

// Update replaces the backup with the stream that openStream returns for request, unless checkReport
// refuses that stream's report. It returns the size of the chunks that it has written.
func (d *Directory) Update(ctx context.Context, openStream StreamOpener, checkReport func(*wire.StoreReport) error) (writtenBytes int64, _ error) {
	err := readStream(openStream, d.listCompleteFiles(), func(manifest *wire.BackupManifest, input io.Reader) (err error) {
		if err := checkReport(manifest.Report); err != nil {
			return err
		}
		if writtenBytes, err = d.storeContents(ctx, input, manifest.Files); err != nil {
			return err
		}
		if err := d.syncChunkNames(); err != nil {
			return err
		}
		if err := d.commitManifest(manifest); err != nil {
			return err
		}
		return d.removeUnusedChunks()
	})
	return writtenBytes, err
}

// listCompleteFiles returns the manifest without the files that lack a chunk.
func (d *Directory) listCompleteFiles() *wire.BackupManifest {
	complete := &wire.BackupManifest{FormatVersion: formatVersion, Report: &wire.StoreReport{Node: d.GetReport().GetNode()}}
	for _, file := range d.manifest.GetFiles() {
		isComplete := true
		for c := range iterateChunks(file) {
			isComplete = isComplete && d.hasChunk(c)
		}
		if isComplete {
			complete.Files = append(complete.Files, file)
		}
	}
	return complete
}

// storeContents reads each of files that has no chunk hashes from input, and sets those.
func (d *Directory) storeContents(ctx context.Context, input io.Reader, files []*wire.BackupFile) (int64, error) {
	var sentFiles []*wire.BackupFile
	for _, file := range files {
		if len(file.ChunkHashes) == 0 {
			file.ChunkHashes, sentFiles = make([]byte, countChunks(file.ByteCount)*sha256.Size), append(sentFiles, file)
		}
	}
	var writtenBytes atomic.Int64
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(workerCount)
	for c := range iterateChunks(sentFiles...) {
		buffer := chunkBuffers.Get().(*[chunkBytes]byte)
		if _, err := io.ReadFull(input, buffer[:c.byteCount]); err != nil || groupContext.Err() != nil {
			return 0, cmp.Or(group.Wait(), ctx.Err(), fmt.Errorf("the store's copy ended at offset %d of %s: %w", c.offset, c.file.Name, err))
		}
		group.Go(func() error {
			defer chunkBuffers.Put(buffer)
			isWritten, err := d.storeChunk(c, buffer[:c.byteCount])
			if isWritten {
				writtenBytes.Add(c.byteCount)
			}
			return err
		})
	}
	err := group.Wait()
	return writtenBytes.Load(), err
}
