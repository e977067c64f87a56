package attachment

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/filelayout"
)

// maxPendingQueries suits a shard's budget of eight chunks in a block. Further queries are mostly repeated. See journal/bulk-data.md.
const maxPendingQueries = 8

// File is one version of a file. A later Put or Delete does not affect it.
type File struct {
	Info
	client    *client.Client
	selection client.Query
	upload    filelayout.Upload
}

// Open reads the manifest under key. It uses the Collection, Via, At and PageTimeout of selection.
func Open(ctx context.Context, c *client.Client, selection client.Query, key string) (*File, error) {
	if err := checkKey(key); err != nil {
		return nil, err
	}
	snapshot, err := c.GetAt(ctx, selection, key)
	if err != nil {
		return nil, err
	}
	record := snapshot.Values[0]
	if !record.Exists {
		return nil, fmt.Errorf("%w at %s:%d", ErrNotFound, selection.Collection, snapshot.Position)
	}
	var decoded manifest
	if json.Unmarshal(record.Data, &decoded) != nil || decoded.Format != manifestFormat {
		return nil, fmt.Errorf("%w at %s:%d: it is that of an ordinary record", ErrNotFound, selection.Collection, snapshot.Position)
	}
	u := filelayout.Upload{FileKey: key, ID: decoded.UploadID}
	if digest, err := hex.DecodeString(decoded.Digest); err != nil || len(digest) != sha256.Size || decoded.Size < 0 || decoded.Size > MaxBytes || len(u.ID) > filelayout.MaxUploadIDBytes {
		return nil, fmt.Errorf("%w: the manifest is malformed", ErrDamaged)
	}
	decoded.Position, selection.At = record.Position, &snapshot.Position
	return &File{decoded.Info, c, selection, u}, nil
}

// chunkResult is the answer to one query.
type chunkResult struct {
	chunk client.Value
	err   error
}

// WriteContent writes the file to output. It verifies the digest before it writes the last chunk, so output has Size bytes only if they are right.
func (f *File) WriteContent(ctx context.Context, output io.Writer) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var pending []chan chunkResult
	digest, chunkCount, requestedCount := sha256.New(), countChunks(f.Size), 0
	verifyDigest := func() error {
		if hex.EncodeToString(digest.Sum(nil)) != f.Digest {
			return fmt.Errorf("%w: the content has another SHA-256", ErrDamaged)
		}
		return nil
	}
	if chunkCount == 0 {
		return verifyDigest()
	}
	for index := range chunkCount {
		for ; requestedCount < min(index+maxPendingQueries, chunkCount); requestedCount++ {
			pending = append(pending, f.startQuery(ctx, requestedCount))
		}
		result := <-pending[0]
		if pending = pending[1:]; result.err != nil {
			return result.err
		}
		chunk := result.chunk
		if int64(len(chunk.Data)) != min(chunkBytes, f.Size-int64(index)*chunkBytes) {
			return fmt.Errorf("%w: chunk %d was changed, deleted or purged at position %d", ErrDamaged, index, chunk.Position)
		}
		if digest.Write(chunk.Data); index == chunkCount-1 {
			if err := verifyDigest(); err != nil {
				return err
			}
		}
		if _, err := output.Write(chunk.Data); err != nil {
			return err
		}
	}
	return nil
}

// startQuery reads the chunk at index, which fills a page.
func (f *File) startQuery(ctx context.Context, index int) chan chunkResult {
	result := make(chan chunkResult, 1)
	go func() {
		if snapshot, err := f.client.GetAt(ctx, f.selection, f.upload.FormatChunkKey(index)); err != nil {
			result <- chunkResult{err: err}
		} else {
			result <- chunkResult{chunk: snapshot.Values[0]}
		}
	}()
	return result
}
