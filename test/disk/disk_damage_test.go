package disk

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/kv/pebblekv"
	"pinegate.example/cordon/test/harness"
)

// oldCopySuffix names the copy of a data directory from an earlier crash.
const oldCopySuffix = ".old"

// quarantine says whether a node is expected to discard its store as corrupt.
type quarantine int

const (
	quarantineForbidden quarantine = iota
	quarantineAllowed
	// quarantineRequiredIfSynced exempts followers, which never sync their logs.
	quarantineRequiredIfSynced
	quarantineRequired
)

var (
	// oneSeat has a cluster of voters and a cluster of followers.
	oneSeat = harness.Topology{Companies: []string{"maker"}, ShardCount: 2}
	// twoSeats has a collection in which each of two clusters is needed for a quorum.
	twoSeats = harness.Topology{Companies: []string{"maker", "supplier"}, ShardCount: 2, SharedCollections: [][]string{{"maker", "supplier"}}}
)

func TestMain(m *testing.M) { harness.Main(m) }

// TestNodesRejoinWithDamagedDisk damages the disks of one orderer and one
// executor of every cluster at once. The orderers include the leaders.
func TestNodesRejoinWithDamagedDisk(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name       string
		topology   harness.Topology
		damageDisk func(t *testing.T, dataDirectory string)
		quarantine quarantine
	}{
		{"old", twoSeats, restoreOldCopy, quarantineForbidden},
		{"empty", twoSeats, func(t *testing.T, dataDirectory string) { harness.EraseDisk(t, dataDirectory) }, quarantineForbidden},
		{"flipped_table", oneSeat, flipTableBytes, quarantineRequired},
		{"flipped_log", oneSeat, flipLogBytes, quarantineRequiredIfSynced},
		{"truncated_log", oneSeat, truncateLog, quarantineAllowed},
		{"torn_log_append", oneSeat, appendTornRecord, quarantineForbidden},
	} {
		t.Run(c.name, func(t *testing.T) {
			d := harness.Start(t, harness.NewWorkload(c.topology), harness.UseFrequentCheckpoints)
			load := d.StartLoad()
			load.WaitForReceipts()
			targets := d.FindClusterLeaders()
			for _, cluster := range d.ListClusters() {
				targets = append(targets, d.GetNode(cluster.Executor(0)))
			}
			detectors := slices.DeleteFunc(slices.Clone(targets), func(target local.Node) bool {
				return c.quarantine < quarantineRequiredIfSynced || c.quarantine == quarantineRequiredIfSynced && isFollower(d, target)
			})
			waitForLogRecords(t, targets)
			d.KillNodes(targets...)
			for _, target := range targets {
				require.NoError(t, os.CopyFS(target.GetDataDirectory()+oldCopySuffix, os.DirFS(target.GetDataDirectory())))
			}
			d.StartNodes(targets...)
			d.WaitForCheckpoints(targets[len(targets)-1], 3)

			waitForLogRecords(t, targets)
			d.KillNodes(targets...)
			for _, target := range targets {
				c.damageDisk(t, target.GetDataDirectory())
			}
			d.LaunchNodes(targets...)
			waitForQuarantine(t, detectors)
			d.WaitUntilReady(targets...)
			load.WaitForReceipts()

			d.KillNodes(listRedundantPeers(d, targets)...)
			load.WaitForReceipts()
			d.WaitForCheckpoints(targets[0], 1)
			if c.quarantine == quarantineForbidden {
				targets = nil
			}
			load.FinishAndCheck(targets...)
		})
	}
}

// listRedundantPeers returns the peers without which progress needs each of
// nodes: one executor or one orderer of its cluster.
func listRedundantPeers(d *harness.Deployment, nodes []local.Node) (peers []local.Node) {
	for _, node := range nodes {
		cluster, index := node.ID.Cluster(), node.ID.Index()
		if node.ID.Role() == ledger.RoleExecutor {
			peers = append(peers, d.GetNode(cluster.Executor((index+1)%3)))
			continue
		}
		peers = append(peers, d.GetNode(cluster.Orderer((index+1)%4)))
	}
	return peers
}

// isFollower reports whether node is an orderer that votes in no collection.
func isFollower(d *harness.Deployment, node local.Node) bool {
	for _, status := range d.GetCollectionStatuses(node) {
		if status.Leader != "" {
			return false
		}
	}
	return node.ID.Role() == ledger.RoleOrderer
}

// waitForLogRecords waits until each node's write-ahead log has left the process's buffer.
func waitForLogRecords(t *testing.T, nodes []local.Node) {
	t.Helper()
	harness.WaitUntil(t, func() error {
		for _, node := range nodes {
			if len(listNonemptyFiles(node.GetDataDirectory(), "*.log")) == 0 {
				return fmt.Errorf("the write-ahead log of %s is empty", node.Name)
			}
		}
		return nil
	})
}

func waitForQuarantine(t *testing.T, nodes []local.Node) {
	t.Helper()
	harness.WaitUntil(t, func() error {
		for _, node := range nodes {
			if !hasQuarantinedStore(node) {
				return fmt.Errorf("%s has not detected the corruption", node.Name)
			}
		}
		return nil
	})
}

func hasQuarantinedStore(node local.Node) bool {
	paths, _ := filepath.Glob(node.GetDataDirectory() + ".corrupt-*") // Only a malformed pattern fails.
	return len(paths) > 0
}

func restoreOldCopy(t *testing.T, dataDirectory string) {
	require.NoError(t, os.RemoveAll(dataDirectory))
	require.NoError(t, os.Rename(dataDirectory+oldCopySuffix, dataDirectory))
	harness.HideCopy(t, dataDirectory)
}

func moveLogIntoTable(t *testing.T, dataDirectory string) {
	store, err := pebblekv.Open(dataDirectory, pebblekv.RecordOptions())
	require.NoError(t, err)
	require.NoError(t, store.Close())
}

// flipTableBytes damages every data block, since a node detects damage only in the blocks that it reads.
func flipTableBytes(t *testing.T, dataDirectory string) {
	moveLogIntoTable(t, dataDirectory)
	const strideBytes, metadataBytes = 256, 1024
	for _, path := range requireFiles(t, dataDirectory, "*.sst") {
		rewriteFile(t, path, func(content []byte) []byte {
			for offset := 0; offset < max(1, len(content)-metadataBytes); offset += strideBytes {
				flipByte(content, offset)
			}
			return content
		})
	}
}

// flipLogBytes damages records that were synced.
func flipLogBytes(t *testing.T, dataDirectory string) {
	for _, path := range requireFiles(t, dataDirectory, "*.log") {
		syncedLength := readSyncedLength(t, path)
		rewriteFile(t, path, func(content []byte) []byte { return flipByte(content, cmp.Or(syncedLength, len(content))/4) })
	}
}

// readSyncedLength returns the length that SYNCED-PREFIXES lists for the write-ahead log at path, or 0.
func readSyncedLength(t *testing.T, path string) int {
	var sector struct {
		Checksum uint32
		Prefixes [24]struct {
			IsManifest     bool
			Number, Length uint64
			Checksum       uint32
		}
	}
	_, err := binary.Decode(require.Value(os.ReadFile(filepath.Join(filepath.Dir(path), "SYNCED-PREFIXES"))), binary.LittleEndian, &sector)
	require.NoError(t, err)
	for _, prefix := range sector.Prefixes {
		if !prefix.IsManifest && fmt.Sprintf("%06d.log", prefix.Number) == filepath.Base(path) {
			return int(prefix.Length)
		}
	}
	return 0
}

// truncateLog cuts the newest log, possibly before its last sync.
func truncateLog(t *testing.T, dataDirectory string) {
	rewriteFile(t, slices.Max(requireFiles(t, dataDirectory, "*.log")), func(content []byte) []byte { return content[:len(content)*9/10] })
}

// appendTornRecord leaves the start of an unsynced record, as a power loss does.
func appendTornRecord(t *testing.T, dataDirectory string) {
	rewriteFile(t, slices.Max(requireFiles(t, dataDirectory, "*.log")), func(content []byte) []byte {
		const headerBytes = 19
		return append(content, content[:headerBytes+1]...)
	})
}

func flipByte(content []byte, offset int) []byte {
	content[offset] ^= 0xff
	return content
}

func listNonemptyFiles(directory, pattern string) []string {
	paths, _ := filepath.Glob(filepath.Join(directory, pattern)) // Only a malformed pattern fails.
	return slices.DeleteFunc(paths, func(path string) bool {
		info, err := os.Stat(path)
		return err != nil || info.Size() == 0
	})
}

func requireFiles(t *testing.T, directory, pattern string) []string {
	t.Helper()
	paths := listNonemptyFiles(directory, pattern)
	if len(paths) == 0 {
		t.Fatalf("%s has no nonempty file %s", directory, pattern)
	}
	return paths
}

func rewriteFile(t *testing.T, path string, edit func([]byte) []byte) {
	t.Helper()
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, edit(content), 0o600))
}
