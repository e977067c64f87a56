package bulk

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/harness"
)

// collection is that of the only company.
const collection = "a"

func TestMain(m *testing.M) { harness.Main(m) }

type deployment struct {
	*harness.Deployment
	client     *client.Client
	purgerPath string
}

func TestLoadsAndFiles(t *testing.T) {
	d := &deployment{Deployment: harness.Prepare(t, harness.NewWorkload(harness.Topology{Companies: []string{collection}, ShardCount: 2}))}
	directory, updates := d.GetCompanyDirectory(collection), filepath.Join(t.TempDir(), "updates")
	d.purgerPath = filepath.Join(t.TempDir(), "purger.json")
	harness.RunCommand(t, "collection", "retain", "--collection", collection, "--log=30d", "--versions=30d", "--purgers", collection, "--dir", directory)
	harness.RunCommand(t, "company", "update", "--dir", directory, "--output", updates)
	harness.RunCommand(t, "dev", "apply", "--dir", d.Directory, updates)
	harness.RunCommand(t, "client", "issue", "--dir", directory, "--name", "privacy", "--role", "purger", "--output", d.purgerPath)
	d.StartNodes(d.Nodes...)
	d.client = harness.OpenClient(t, d.GetClientProfilePath(collection, 0))
	t.Run("loaded export", d.testLoadedExportHasItsFiles)
	t.Run("load command", d.testLoadCommand)
	t.Run("resumed load", d.testResumedLoadKeepsLaterWrites)
	t.Run("file sizes", d.testFileSizes)
	t.Run("file commands", d.testFileCommands)
	t.Run("failed uploads", d.testFailedUploadKeepsFile)
	t.Run("repeated put", d.testRepeatedPutKeepsLaterFile)
	t.Run("damaged file", d.testDamagedFileIsDetected)
	t.Run("purge", d.testPurgeErasesEveryUpload)
	t.Run("repeated put after a purge", d.testRepeatedPutStoresNoPurgedContent)
	t.Run("purge during a repeated put", d.testConcurrentRepetitionStoresNoPurgedContent)
	t.Run("repetitions after the retention", d.testRepetitionsAfterRetention)
}

func newContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), harness.Timeout)
	t.Cleanup(cancel)
	return ctx
}

func writeFile(t *testing.T, name string, content []byte) string {
	path := filepath.Join(t.TempDir(), name)
	require.NoError(t, os.WriteFile(path, content, 0o600))
	return path
}

// requireCommand requires exitCode, and expected in the standard output or, after a failure, in the standard error.
func (d *deployment) requireCommand(t *testing.T, exitCode int, expected string, arguments ...string) (output string) {
	t.Helper()
	command := harness.StartCommand(t, nil, append(arguments, "--dir", d.Directory, "--as", collection)...)
	if exitCode == 0 {
		output = command.WaitForSuccess()
	} else if err := command.WaitForExit(); !strings.Contains(fmt.Sprint(err), fmt.Sprint("exit status ", exitCode)) {
		t.Fatalf("%v: error %v, expected exit code %d", arguments, err, exitCode)
	} else {
		output = command.GetStandardError()
	}
	if !strings.Contains(output, expected) {
		t.Fatalf("%v printed %.500q, expected %q", arguments, output, expected)
	}
	return output
}

// scanRecords returns the values under prefix as of at, which may be nil.
func (d *deployment) scanRecords(t *testing.T, prefix string, at *uint64) map[string]string {
	t.Helper()
	values := map[string]string{}
	for record, err := range d.client.Scan(newContext(t), client.Query{Collection: collection, At: at}, prefix) {
		require.NoError(t, err)
		values[record.Key] = string(record.Data)
	}
	return values
}

func (d *deployment) putRecord(t *testing.T, key string, value []byte) {
	t.Helper()
	receipt := require.Value(d.client.Submit(newContext(t), client.Transaction{Collection: collection, Operations: []client.Operation{client.Put(key, value)}}))
	if receipt.Status != client.StatusApplied {
		t.Fatalf("put of %s: %s", key, receipt.Reason)
	}
}
