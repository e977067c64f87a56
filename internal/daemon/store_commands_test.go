package daemon_test

import (
	"context"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"pinegate.example/cordon/internal/backup"
	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/daemon"
	"pinegate.example/cordon/internal/require"
)

// observingContext calls observe whenever a command checks for its cancellation.
type observingContext struct {
	context.Context //nolint:containedctx // It is a context.
	observe         func()
}

func (c observingContext) Done() <-chan struct{} {
	c.observe()
	return c.Context.Done()
}

func (c observingContext) Err() error {
	c.observe()
	return c.Context.Err()
}

// A kill would leave what the directory has at that moment.
func TestExportsHaveNoNamedCopyOfTheStore(t *testing.T) {
	n, directory := provisionNode(t, maker.Executor(0)), t.TempDir()
	backupPath, configPath := n.writeBackup(), n.getPath("config.json")
	name := require.Value(backup.LoadReport(backupPath)).Collections[0].Name
	var observationCount atomic.Int64
	ctx := observingContext{t.Context(), func() {
		observationCount.Add(1)
		if entries, err := os.ReadDir(directory); err != nil || len(entries) > 0 {
			t.Errorf("the output's directory has %v with the error %v, expected no entry", entries, err)
		}
	}}
	member := require.Value(config.LoadNodeConfig(configPath)).Directory.Companies[0].Name
	if _, _, err := daemon.ExportState(ctx, configPath, name, member, directory+"/export"); err == nil || !strings.Contains(err.Error(), "no block that adds") || observationCount.Swap(0) == 0 {
		t.Errorf("the export for a founder has the error %v, expected a refusal after the copy", err)
	}
	if _, err := daemon.ScanBackups(ctx, []string{backupPath}, true, name, directory, func(_, _ []byte) error { return nil }); err != nil || observationCount.Load() == 0 {
		t.Errorf("the scan has the error %v after %d observations", err, observationCount.Load())
	}
}

func TestStartDuringBackupOfStoppedNodeNamesTheCommand(t *testing.T) {
	n := provisionNode(t, maker.Executor(0))
	n.stopProcess(n.startProcess(noFault))
	requireNoError(t, daemon.UseStoppedStore(n.getPath("config.json"), func() { n.expectFailure(noFault, "is using the stopped node's store") }))
	n.stopProcess(n.startProcess(noFault))
}
