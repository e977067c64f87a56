package bulk

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/client/attachment"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/harness"
)

const chunkBytes = 256 << 10

func drawContent(byteCount int) []byte {
	content := make([]byte, byteCount)
	_, _ = rand.Read(content)
	return content
}

func (d *deployment) putFile(t *testing.T, key, idempotencyKey string, content io.Reader) (*attachment.Info, error) {
	return attachment.Put(newContext(t), d.client, attachment.Options{Collection: collection, Key: key, IdempotencyKey: idempotencyKey}, content)
}

func (d *deployment) getFile(t *testing.T, key string, at *uint64) ([]byte, error) {
	file, err := attachment.Open(newContext(t), d.client, client.Query{Collection: collection, At: at}, key)
	if err != nil {
		return nil, err
	}
	var content bytes.Buffer
	err = file.WriteContent(newContext(t), &content)
	return content.Bytes(), err
}

func (d *deployment) requireFile(t *testing.T, key string, at *uint64, expected []byte) {
	t.Helper()
	if content, err := d.getFile(t, key, at); err != nil || !bytes.Equal(content, expected) {
		t.Fatalf("file %s has %d bytes and the error %v, expected other content of %d bytes", key, len(content), err, len(expected))
	}
}

func (d *deployment) requireChunkCount(t *testing.T, key string, at *uint64, expectedCount int) {
	t.Helper()
	if count := len(d.scanRecords(t, key+"/.file/chunk/", at)); count != expectedCount {
		t.Fatalf("file %s has %d chunks, expected %d", key, count, expectedCount)
	}
}

// startUpload returns once two chunks of a Put of key have applied. finishUpload ends its content, and returns its error.
func (d *deployment) startUpload(t *testing.T, key string) (finishUpload func() error) {
	initialCount, result := len(d.scanRecords(t, key+"/.file/chunk/", nil)), make(chan error, 1)
	reader, writer := io.Pipe()
	t.Cleanup(func() { _ = writer.Close() })
	go func() {
		_, err := d.putFile(t, key, "", reader)
		result <- err
	}()
	require.Value(writer.Write(drawContent(2*chunkBytes + 1)))
	harness.WaitUntil(t, func() error {
		if count := len(d.scanRecords(t, key+"/.file/chunk/", nil)); count != initialCount+2 {
			return fmt.Errorf("%d chunks, expected %d", count, initialCount+2)
		}
		return nil
	})
	return func() error {
		_ = writer.Close()
		return <-result
	}
}

func (d *deployment) testFileSizes(t *testing.T) {
	contents := map[uint64][]byte{}
	for _, size := range []int{0, 1, chunkBytes - 1, 35*chunkBytes + 1, chunkBytes, 2 * chunkBytes} {
		content := drawContent(size)
		info := require.Value(d.putFile(t, "sizes", "", bytes.NewReader(content)))
		if contents[info.Position] = content; info.Size != int64(size) || info.Digest != fmt.Sprintf("%x", sha256.Sum256(content)) {
			t.Errorf("a file of %d bytes has the description %+v", size, info)
		}
		d.requireChunkCount(t, "sizes", nil, (size+chunkBytes-1)/chunkBytes)
	}
	for position, content := range contents {
		d.requireFile(t, "sizes", &position, content)
	}
	for _, key := range []string{"{tag}", "{}", "open{", strings.Repeat("k", attachment.MaxKeyBytes)} {
		content := drawContent(chunkBytes + 1)
		require.Value(d.putFile(t, key, "", bytes.NewReader(content)))
		d.requireFile(t, key, nil, content)
	}
	for _, key := range []string{"", "sizes/.file", "sizes/.file/chunk/1", strings.Repeat("k", attachment.MaxKeyBytes+1)} {
		if _, err := d.putFile(t, key, "", strings.NewReader("content")); !errors.Is(err, client.ErrInvalid) {
			t.Errorf("key %.20q: error %v, expected ErrInvalid", key, err)
		}
	}
}

func (d *deployment) testFileCommands(t *testing.T) {
	content, outputPath := drawContent(3*chunkBytes), writeFile(t, "copy", []byte("earlier"))
	d.requireCommand(t, 6, "no file has the key", "file", "get", collection, "report", outputPath)
	d.requireCommand(t, 6, "ordinary record", "file", "get", collection, "balance/{1}", outputPath)
	d.requireCommand(t, 0, fmt.Sprintf("%x", sha256.Sum256(content)), "file", "put", collection, "report", writeFile(t, "report", content))
	d.requireCommand(t, 0, "Verified 786432 bytes", "file", "get", collection, "report", outputPath)
	if streamed := d.requireCommand(t, 0, "", "file", "get", collection, "report", "-"); streamed != string(content) || !bytes.Equal(require.Value(os.ReadFile(outputPath)), content) {
		t.Error("the fetched content differs")
	}
	oversizePath := filepath.Join(t.TempDir(), "oversize")
	require.NoError(t, errors.Join(os.WriteFile(oversizePath, nil, 0o600), os.Truncate(oversizePath, attachment.MaxBytes+1)))
	d.requireCommand(t, 1, "exceeds 1073741824 bytes", "file", "put", collection, "report", oversizePath)
	d.requireCommand(t, 0, "Deleted", "file", "delete", collection, "report")
	d.requireCommand(t, 6, "no file has the key", "file", "get", collection, "report", outputPath)
	d.requireChunkCount(t, "report", nil, 0)
}

func (d *deployment) testFailedUploadKeepsFile(t *testing.T) {
	content := drawContent(100)
	require.Value(d.putFile(t, "failed", "", bytes.NewReader(content)))
	for _, size := range []int{10, 3 * chunkBytes} {
		truncated := io.MultiReader(bytes.NewReader(drawContent(size)), iotest.ErrReader(io.ErrUnexpectedEOF))
		if _, err := d.putFile(t, "failed", "", truncated); !errors.Is(err, io.ErrUnexpectedEOF) {
			t.Errorf("a truncated upload returned %v", err)
		}
		d.requireFile(t, "failed", nil, content)
	}
	content = drawContent(200)
	require.Value(d.putFile(t, "failed", "", bytes.NewReader(content)))
	finishUpload := d.startUpload(t, "failed")
	d.requireFile(t, "failed", nil, content)
	content = drawContent(300)
	require.Value(d.putFile(t, "failed", "", bytes.NewReader(content)))
	if err := finishUpload(); !errors.Is(err, attachment.ErrSuperseded) {
		t.Errorf("the slower upload returned %v, expected ErrSuperseded", err)
	}
	d.requireFile(t, "failed", nil, content)
	d.requireChunkCount(t, "failed", nil, 1)
}

func (d *deployment) testRepeatedPutKeepsLaterFile(t *testing.T) {
	for _, size := range []int{10, chunkBytes + 10} {
		key, first, later := fmt.Sprint("repeated", size), drawContent(size), drawContent(20)
		info := require.Value(d.putFile(t, key, "first", bytes.NewReader(first)))
		require.Value(d.putFile(t, key, "later", bytes.NewReader(later)))
		if repeated := require.Value(d.putFile(t, key, "first", bytes.NewReader(first))); *repeated != *info {
			t.Errorf("the repetition returned %+v, expected %+v", repeated, info)
		}
		if _, err := d.putFile(t, key, "first", bytes.NewReader(drawContent(size))); !strings.Contains(fmt.Sprint(err), "idempotency_key_reused") {
			t.Errorf("other content under the same idempotency key returned %v", err)
		}
		d.requireFile(t, key, nil, later)
	}
}

func (d *deployment) testDamagedFileIsDetected(t *testing.T) {
	require.Value(d.putFile(t, "damaged", "", bytes.NewReader(drawContent(2*chunkBytes))))
	for key := range d.scanRecords(t, "damaged/.file/chunk/", nil) {
		d.putRecord(t, key, drawContent(chunkBytes))
	}
	if content, err := d.getFile(t, "damaged", nil); !errors.Is(err, attachment.ErrDamaged) || len(content) == 2*chunkBytes {
		t.Errorf("%d bytes and the error %v, expected incomplete content and ErrDamaged", len(content), err)
	}
	outputPath := writeFile(t, "copy", []byte("earlier"))
	d.requireCommand(t, 1, "another SHA-256", "file", "get", collection, "damaged", outputPath)
	if content := require.Value(os.ReadFile(outputPath)); string(content) != "earlier" {
		t.Errorf("the failed command left %d bytes", len(content))
	}
	for key := range d.scanRecords(t, "damaged/.file/chunk/", nil) {
		d.putRecord(t, key, nil)
	}
	if content, err := d.getFile(t, "damaged", nil); !errors.Is(err, attachment.ErrDamaged) || len(content) > 0 {
		t.Errorf("with empty chunks: %d bytes and the error %v, expected none and ErrDamaged", len(content), err)
	}
}

func newPurge(key string) client.Transaction {
	return client.Transaction{Collection: collection, Operations: []client.Operation{client.Purge(key)}}
}

func (d *deployment) testPurgeErasesEveryUpload(t *testing.T) {
	const key = "patient/17"
	purger := harness.OpenClient(t, d.purgerPath)
	for _, purge := range []func(){
		func() { harness.RunCommand(t, "purge", collection, key, "--profile", d.purgerPath) },
		func() {
			require.Value(purger.Submit(newContext(t), newPurge(key)))
		},
		func() {
			results := make(chan client.Result, 1)
			purger.SubmitAsync(newContext(t), newPurge(key), func(result client.Result) { results <- result })
			require.NoError(t, (<-results).Err)
		},
	} {
		replaced := require.Value(d.putFile(t, key, "", bytes.NewReader(drawContent(chunkBytes+1))))
		require.Value(d.putFile(t, key, "", strings.NewReader("current")))
		finishUpload := d.startUpload(t, key)
		position := require.Value(d.client.GetPosition(newContext(t), collection))
		d.requireChunkCount(t, key, &replaced.Position, 2)
		d.requireChunkCount(t, key, &position, 3)
		purge()
		if err := finishUpload(); !errors.Is(err, attachment.ErrSuperseded) {
			t.Errorf("the concurrent upload returned %v, expected ErrSuperseded", err)
		}
		for _, at := range []*uint64{&replaced.Position, &position, nil} {
			if records := d.scanRecords(t, key, at); len(records) > 0 {
				t.Fatalf("%d records remain readable", len(records))
			}
		}
	}
}

// An export is in the order of keys, so its load writes each manifest before the chunks.
func (d *deployment) testLoadedExportHasItsFiles(t *testing.T) {
	content, exportPath := drawContent(4*chunkBytes+1), filepath.Join(t.TempDir(), "export.jsonl")
	require.Value(d.putFile(t, "exported", "", bytes.NewReader(content)))
	d.requireCommand(t, 0, "", "export", collection, exportPath)
	d.requireCommand(t, 0, "Deleted", "file", "delete", collection, "exported")
	d.requireCommand(t, 0, "Loaded", "load", collection, exportPath)
	d.requireFile(t, "exported", nil, content)
}

func (d *deployment) testRepeatedPutStoresNoPurgedContent(t *testing.T) {
	purger := harness.OpenClient(t, d.purgerPath)
	for _, size := range []int{10, chunkBytes + 10} {
		key, content := fmt.Sprint("erased", size), drawContent(size)
		require.Value(d.putFile(t, key, "upload", bytes.NewReader(content)))
		purgePosition := require.Value(purger.Submit(newContext(t), newPurge(key))).FilesPurgedAt
		if _, err := d.putFile(t, key, "upload", bytes.NewReader(content)); !strings.Contains(fmt.Sprint(err), "idempotency_key_reused") {
			t.Errorf("the repetition of %d bytes returned %v, expected a refusal", size, err)
		}
		for position := require.Value(d.client.GetPosition(newContext(t), collection)); position >= purgePosition; position-- {
			if records := d.scanRecords(t, key, &position); len(records) > 0 {
				t.Fatalf("the repetition of %d bytes has stored %d records at position %d, after the purge at %d", size, len(records), position, purgePosition)
			}
		}
	}
}

// stepContext calls beforeStep with the number of each request, from 1, for which attachment derives its timeout.
type stepContext struct {
	context.Context
	stepCount  atomic.Int32
	beforeStep func(step int32)
}

func (c *stepContext) Deadline() (time.Time, bool) {
	c.beforeStep(c.stepCount.Add(1))
	return c.Context.Deadline()
}

// The first attempt commits and is purged between two of the repetition's first requests.
func (d *deployment) testConcurrentRepetitionStoresNoPurgedContent(t *testing.T) {
	purger := harness.OpenClient(t, d.purgerPath)
	for _, purgeStep := range []int32{2, 3} {
		key, content, purgePosition := fmt.Sprint("overtaken", purgeStep), drawContent(chunkBytes+10), uint64(0)
		ctx := &stepContext{Context: newContext(t), beforeStep: func(step int32) {
			if step == purgeStep {
				require.Value(d.putFile(t, key, "upload", bytes.NewReader(content)))
				purgePosition = require.Value(purger.Submit(newContext(t), newPurge(key))).FilesPurgedAt
			}
		}}
		options := attachment.Options{Collection: collection, Key: key, IdempotencyKey: "upload", Timeout: time.Minute}
		if _, err := attachment.Put(ctx, d.client, options, bytes.NewReader(content)); err == nil || purgePosition == 0 {
			t.Fatalf("with a purge at position %d before step %d, the repetition returned %v, expected an error", purgePosition, purgeStep, err)
		}
		for position := require.Value(d.client.GetPosition(newContext(t), collection)); position >= purgePosition; position-- {
			d.requireChunkCount(t, key, &position, 0)
		}
	}
}
