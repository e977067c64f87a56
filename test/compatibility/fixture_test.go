package compatibility

import (
	"archive/zip"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/harness"
)

// Files in a fixture's root directory.
const (
	receiptName        = "receipt.json"
	receiptKeysName    = "receipt-keys.json"
	revokedProfileName = "revoked-client.json"
)

// lotCount is the number of records lot/N in the collection all.
const lotCount = 10

// addressPattern matches a loopback address and port that is a whole JSON string.
var addressPattern = regexp.MustCompile(`"127\.\d+\.\d+\.\d+:\d+"`)

func TestMain(m *testing.M) { harness.Main(m) }

type fixture struct{ *harness.Deployment }

// openFixture extracts the archive into a new directory, with new addresses and no node running.
// openFixture is extractFixture, but adds the configurations' checksums, so that nodes can start before the format change.
func openFixture(t *testing.T, archivePath string) fixture {
	f := extractFixture(t, archivePath)
	for _, node := range f.Nodes {
		nodeConfig, hasChecksum, err := config.ReadUnverifiedNodeConfig(node.GetConfigPath())
		if require.NoError(t, err); !hasChecksum {
			require.NoError(t, config.RewriteNodeConfig(node.GetConfigPath(), nodeConfig))
		}
	}
	return f
}

func extractFixture(t *testing.T, archivePath string) fixture {
	directory := filepath.Join(harness.ReserveMachine(t), "deployment")
	archive := require.Value(zip.OpenReader(archivePath))
	defer archive.Close()
	require.NoError(t, os.CopyFS(directory, archive))
	f := fixture{harness.Open(t, nil, directory)}
	f.replaceAddresses(t)
	return f
}

// replaceAddresses edits the JSON files as text, so that they keep the format of the version that wrote them.
func (f fixture) replaceAddresses(t *testing.T) {
	addresses, replacements := require.Value(local.AllocateAddresses(t.Context(), len(f.Nodes))), map[string]string{}
	require.NoError(t, filepath.WalkDir(f.Directory, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != ".json" {
			return err
		}
		content := addressPattern.ReplaceAllStringFunc(string(require.Value(os.ReadFile(path))), func(address string) string {
			if replacements[address] == "" {
				replacements[address] = `"` + addresses[len(replacements)] + `"`
			}
			return replacements[address]
		})
		return os.WriteFile(path, []byte(content), 0o600)
	}))
	if len(replacements) != len(f.Nodes) {
		t.Fatalf("replaced %d addresses, expected %d", len(replacements), len(f.Nodes))
	}
}

func (f fixture) getPath(name string) string { return filepath.Join(f.Directory, name) }

// runAs runs a command with the first client of company, requires exit code 0, and returns the standard output.
func (f fixture) runAs(t *testing.T, company string, arguments ...string) string {
	t.Helper()
	return harness.RunCommand(t, append(arguments, "--as", company, "--dir", f.Directory)...)
}

func (f fixture) listExecutors() []local.Node {
	return f.SelectNodes(func(node local.Node) bool { return node.ID.Role() == ledger.RoleExecutor })
}

// waitForCheckpoint waits until every executor knows a stable checkpoint of the collection all.
func (f fixture) waitForCheckpoint(t *testing.T) {
	harness.WaitUntil(t, func() error {
		for _, node := range f.listExecutors() {
			if status := f.GetCollectionStatuses(node)["all"]; status.CheckpointHeight == 0 {
				return fmt.Errorf("%s has no stable checkpoint: %+v", node.Name, status)
			}
		}
		return nil
	})
}
