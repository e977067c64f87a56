package company

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"pinegate.example/cordon/internal/daemon"
	"pinegate.example/cordon/internal/deploy/envelope"
	"pinegate.example/cordon/internal/deploy/fleet"
	"pinegate.example/cordon/internal/deploy/updater"
	"pinegate.example/cordon/internal/monitor"
	"pinegate.example/cordon/internal/node/host"
	"pinegate.example/cordon/internal/require"
)

// startUpdater returns a client of the updater of node, which is stopped.
func (c ceremony) startUpdater(node string) updater.Client {
	ctx, cancel := context.WithCancel(c.Context())
	ended := make(chan error)
	go func() { ended <- updater.Run(ctx, c.getConfigPath(node), slog.New(slog.DiscardHandler)) }()
	c.Cleanup(func() {
		cancel()
		c.requireNoError(<-ended)
	})
	client := updater.Client{HTTPClient: host.NewAdminClient(daemon.GetUpdaterSocketPath(c.getConfigPath(node))), BaseURL: "http://node"}
	c.waitUntil(func() bool {
		_, err := client.FetchState(ctx)
		return err == nil
	})
	return client
}

func (c ceremony) waitUntil(isMet func() bool) {
	c.Helper()
	for deadline := time.Now().Add(time.Minute); !isMet(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.Fatal("the condition is not met after a minute")
		}
	}
}

func (c ceremony) applyUploaded(client updater.Client, sealed *envelope.Envelope) (progress updater.Progress) {
	c.requireNoError(client.StartApplying(c.Context(), sealed, time.Minute))
	c.waitUntil(func() bool {
		progress = require.Value(client.FetchProgress(c.Context(), sealed))
		return progress.Phase != updater.PhaseApplying
	})
	return progress
}

func TestUpdaterStoresOnlySignedSizeAndDeletesRefusedUpdate(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	c.acceptImportedPair()
	c.requireNoError(c.writeUpdates("updates"))
	client, directory := c.startUpdater(firstExecutor), filepath.Join(c.root, "updates", firstExecutor)
	sealed, tablePath := require.Value(envelope.Load(directory)), c.findTable("updates/"+firstExecutor+"/genesis-*")
	table := require.Value(os.ReadFile(tablePath))
	c.requireError(client.StartApplying(t.Context(), sealed, time.Minute), "has not received")

	c.requireNoError(os.WriteFile(tablePath, append(table[:len(table):len(table)], 0), 0o600))
	c.requireError(client.UploadUpdate(t.Context(), sealed, directory), "exceed their signed size")
	c.requireNoError(errors.Join(os.WriteFile(tablePath, table[1:], 0o600), client.UploadUpdate(t.Context(), sealed, directory)))
	if progress := c.applyUploaded(client, sealed); progress.Phase != updater.PhaseNotApplied || progress.Error == "" {
		t.Fatalf("an update with damaged records has the progress %+v", progress)
	}
	if paths := c.listPaths("bundles/a/" + firstExecutor + "/config.json.updates/*"); len(paths) > 0 {
		t.Errorf("the updater keeps %q", paths)
	}

	c.requireNoError(errors.Join(os.WriteFile(tablePath, table, 0o600), client.UploadUpdate(t.Context(), sealed, directory)))
	if progress := c.applyUploaded(client, sealed); progress.Phase != updater.PhaseApplied || c.countIncoming(firstExecutor, "*.cordon") != 1 {
		t.Fatalf("a valid update has the progress %+v, or its records are missing", progress)
	}
	c.requireError(client.UploadUpdate(t.Context(), sealed, directory), "already has this update")
}

func TestUpdaterRefusesSpoolThatItsNodeControls(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	c.requireNoError(os.Symlink(t.TempDir(), c.getConfigPath(firstFilter)+".updates"))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	c.requireError(updater.Run(ctx, c.getConfigPath(firstFilter), slog.New(slog.DiscardHandler)), "with mode 0700")
}

func TestPushRefusesUnencryptedUpdate(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	c.requireNoError(c.writeUpdates("updates"))
	path := filepath.Join(c.root, "updates", firstFilter)
	c.saveUnencrypted(path, c.readUpdate(path))
	source := monitor.NewSocketSource(require.Value(envelope.Load(path)).Node, "a", filepath.Join(c.root, "absent.sock"))
	_, err := fleet.Push(t.Context(), fleet.Options{Sources: []monitor.Source{source}, Timeout: time.Second, Output: io.Discard}, filepath.Dir(path))
	c.requireError(err, "is not encrypted")
}

func TestPushRefusesCertificateThatItsHostWouldReject(t *testing.T) {
	t.Parallel()
	for _, clockErrorDays := range []int{2, -30 * 365} {
		c := startBundledCeremony(t)
		c.runSteps("a", func(d *Directory) error {
			d.env.Now = d.env.Now.AddDate(0, 0, clockErrorDays)
			_, err := d.WriteUpdates(UpdateOptions{OutputDirectory: filepath.Join(c.root, "updates")})
			return err
		})
		path := filepath.Join(c.root, "updates", firstExecutor)
		source := monitor.NewSocketSource(require.Value(envelope.Load(path)).Node, "a", filepath.Join(c.root, "absent.sock"))
		_, err := fleet.Push(t.Context(), fleet.Options{Sources: []monitor.Source{source}, Timeout: time.Second, Output: io.Discard}, filepath.Dir(path))
		c.requireError(err, "but this host's clock shows")
	}
}
