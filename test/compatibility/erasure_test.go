package compatibility

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/damagetest"
	"pinegate.example/cordon/test/harness"
)

// releasedValue is what each release has written under the key draft of the collection all.
const releasedValue = "deleted later"

// purgedValue is what no file of a node may contain once it reports the erasure of position.
type purgedValue struct {
	name     string
	position uint64
	// patterns has the plaintext, and samples of ciphertext.
	patterns [][]byte
}

// erasureRun purges records of the collection all, and compares every report of an erasure with the node's files.
type erasureRun struct {
	fixture
	t *testing.T
	// clients is by company. The maker's may purge.
	clients map[string]*client.Client
	purged  []purgedValue
	// searchedPositions has, by node, the reported position at its last search since a fault.
	searchedPositions map[string]uint64
}

func TestNoNodeReportsAnErasureWhileItHasTheValue(t *testing.T) {
	for _, archivePath := range require.Value(filepath.Glob("testdata/*.zip")) {
		t.Run(filepath.Base(archivePath), func(t *testing.T) {
			r := &erasureRun{fixture: openFixture(t, archivePath), t: t, searchedPositions: map[string]uint64{}}
			r.purgeEarlierValues()
			r.purgeUnderFaults()
			r.purgeAroundClosure()
		})
	}
}

// purgeEarlierValues purges the release's value, and one that this program has stored before it allowed purges.
func (r *erasureRun) purgeEarlierValues() {
	const laterValue = "written before the retention"
	released := append(r.sampleCiphertext("all"), []byte(releasedValue))
	r.requireStored(ledger.RoleExecutor, []byte(releasedValue))
	r.requireStored(ledger.RoleOrderer, released...)
	r.StartNodes(r.Nodes...)
	r.upgradeFormat(r.t)
	r.runAs(r.t, "maker", "put", "all", "draft", laterValue)
	r.WaitForConvergence()
	later := append(r.sampleCiphertext("all"), []byte(laterValue))

	r.clients = map[string]*client.Client{}
	for _, company := range r.Spec.Companies {
		r.updateCompany(company, "collection retain --collection all --log 1s --versions 2s --purgers maker --purge-protected")
		profilePath := filepath.Join(r.t.TempDir(), "purger.json")
		harness.RunCommand(r.t, "client", "issue", "--dir", r.GetCompanyDirectory(company), "--name", "privacy", "--role", "purger", "--output", profilePath)
		r.clients[company] = harness.OpenClient(r.t, profilePath)
	}
	position := r.purgeKeys("draft")
	r.purged = append(r.purged, purgedValue{"the release's value", position, released}, purgedValue{laterValue, position, later})
}

// purgeUnderFaults harms one node of each tier and cluster at a time, between a value's write and its erasure.
func (r *erasureRun) purgeUnderFaults() {
	backupDirectory := r.t.TempDir()
	for index, fault := range []struct {
		name                   string
		beforePurge, whileDown func(local.Node)
	}{
		{name: "restart"},
		{name: "state transfer", whileDown: func(node local.Node) { harness.EraseDisk(r.t, node.GetDataDirectory()) }},
		{name: "repair", whileDown: r.damageStore},
		{name: "restore", beforePurge: func(node local.Node) {
			harness.RunCommand(r.t, "node", "backup", "--config", node.GetConfigPath(), "--output", filepath.Join(backupDirectory, node.Name))
		}, whileDown: func(node local.Node) {
			harness.EraseDisk(r.t, node.GetDataDirectory())
			harness.RunCommand(r.t, "node", "restore", "--config", node.GetConfigPath(), filepath.Join(backupDirectory, node.Name))
			// A second restore was killed before its last step.
			require.NoError(r.t, os.CopyFS(node.GetDataDirectory()+".partial", os.DirFS(node.GetDataDirectory())))
		}},
	} {
		harmed := r.SelectNodes(func(node local.Node) bool {
			return node.Company == "maker" && node.ID.Role() != ledger.RoleFilter && node.ID.Index() == index%3
		})
		write := r.writeValue(fault.name)
		for _, node := range harmed {
			if fault.beforePurge != nil {
				fault.beforePurge(node)
			}
		}
		r.KillNodes(harmed...)
		r.purgeAndRetry(fault.name, write)
		for _, node := range harmed {
			if delete(r.searchedPositions, node.Name); fault.whileDown != nil {
				fault.whileDown(node)
			}
		}
		r.LaunchNodes(harmed...)
		r.waitForErasure(ledger.RoleExecutor)
	}
}

// purgeAroundClosure also waits for the orderers, which keep at least 1,300 blocks.
func (r *erasureRun) purgeAroundClosure() {
	r.purgeAndRetry("before the closure", r.writeValue("before the closure"))
	r.updateCompany("maker", "collection close --collection all --without supplier")
	r.KillNodes(r.ListCompanyNodes("supplier")...)
	delete(r.clients, "supplier")
	r.waitForErasure(ledger.RoleExecutor)
	r.waitForErasure(ledger.RoleOrderer)
}

func (r *erasureRun) updateCompany(company, command string) {
	directory, updates := r.GetCompanyDirectory(company), filepath.Join(r.t.TempDir(), "updates")
	harness.RunCommand(r.t, append(strings.Fields(command), "--dir", directory)...)
	harness.RunCommand(r.t, "company", "update", "--dir", directory, "--output", updates)
	harness.RunCommand(r.t, "dev", "apply", "--dir", r.Directory, updates)
}

func formatValue(name string) []byte { return fmt.Appendf(nil, "<diagnosis of %s>", name) }

// writeValue stores large values on both shards, which the client stages, and returns one of them in the outcome.
func (r *erasureRun) writeValue(name string) client.Transaction {
	value := bytes.Repeat(formatValue(name), 400)
	write := newTransaction("all", client.Put("k1", value), client.Put("k4", value), client.Get("k1"))
	write.IdempotencyKey = name
	// The receipt of a slow transaction may precede the earliest position.
	if _, err := r.clients["maker"].Submit(r.t.Context(), write); !isPruned(err) {
		require.NoError(r.t, err)
	}
	r.WaitForConvergence()
	r.requireStored(ledger.RoleExecutor, formatValue(name))
	return write
}

func isPruned(err error) bool {
	unknown, isUnknown := errors.AsType[*client.UnknownError](err)
	return isUnknown && unknown.Reason == client.ReasonHistoryPruned
}

// purgeAndRetry then repeats write, and reuses its idempotency key for another transaction.
func (r *erasureRun) purgeAndRetry(name string, write client.Transaction) {
	r.purged = append(r.purged, purgedValue{name, r.purgeKeys("k1", "k4"), [][]byte{formatValue(name)}})
	reuse := newTransaction("all", client.Put("k1", nil), client.Put("k4", nil))
	reuse.IdempotencyKey = write.IdempotencyKey
	for _, retry := range []client.Transaction{write, reuse} {
		if _, err := r.clients["maker"].Submit(r.t.Context(), retry); !isPruned(err) {
			require.NoError(r.t, err)
		}
	}
}

func (r *erasureRun) purgeKeys(keys ...string) (position uint64) {
	purge := newTransaction("all")
	for _, key := range keys {
		purge.Operations = append(purge.Operations, client.Purge(key))
	}
	harness.WaitUntil(r.t, func() error {
		receipt, err := r.clients["maker"].Submit(r.t.Context(), purge)
		if err != nil || receipt.Status != client.StatusApplied {
			return fmt.Errorf("the purge has the receipt %+v and the error %w", receipt, err)
		}
		position = receipt.ID.Position
		return nil
	})
	return position
}

// damageStore changes a byte of an executor's first segment, and makes an orderer's database unusable.
func (r *erasureRun) damageStore(node local.Node) {
	if node.ID.Role() == ledger.RoleOrderer {
		require.NoError(r.t, os.Remove(require.Value(filepath.Glob(filepath.Join(node.GetDataDirectory(), "marker.manifest.*")))[0]))
		return
	}
	paths := require.Value(filepath.Glob(filepath.Join(node.GetDataDirectory(), fmt.Sprintf("values-%016x-*", uint64(r.getCollectionID("all"))))))
	require.NoError(r.t, damagetest.NewTruncation(50).Apply(slices.MaxFunc(paths, func(a, b string) int {
		return int(require.Value(os.Stat(a)).Size() - require.Value(os.Stat(b)).Size())
	})))
}

// waitForErasure causes blocks until every running node is ready, and those of role report the erasure of the last purge.
// The timeout applies to each 300 blocks.
func (r *erasureRun) waitForErasure(role ledger.Role) {
	lastPosition := r.purged[len(r.purged)-1].position
	for isErased, maxHeight := false, uint64(0); !isErased; {
		if maxHeight > 20_000 {
			r.t.Fatalf("the %ss have not erased position %d after 20,000 blocks", role, lastPosition)
		}
		harness.WaitUntil(r.t, func() error {
			r.produceBlocks(role)
			height, err := r.checkReports(role, lastPosition)
			if isErased = err == nil; height > maxHeight+300 {
				maxHeight, err = height, nil
			}
			return err
		})
	}
}

func (r *erasureRun) produceBlocks(role ledger.Role) {
	for _, company := range r.Spec.Companies {
		if reader := r.clients[company]; reader != nil && role == ledger.RoleExecutor {
			for _, collection := range []string{"all", company} {
				if err := reader.AdvanceRetention(r.t.Context(), collection); !isPruned(err) {
					require.NoError(r.t, err)
				}
			}
		}
	}
	// Concurrent reads fill the pipeline of blocks.
	var readers errgroup.Group
	for reader := 0; role == ledger.RoleOrderer && reader < 4; reader++ {
		readers.Go(func() (err error) {
			for count := 0; err == nil && count < 50; count++ {
				_, err = r.clients["maker"].GetPosition(r.t.Context(), "all")
			}
			return err
		})
	}
	require.NoError(r.t, readers.Wait())
}

// checkReports searches each node whose report has changed, and deletes the damaged stores that a node names.
func (r *erasureRun) checkReports(role ledger.Role, lastPosition uint64) (height uint64, pending error) {
	for _, node := range r.ListActiveNodes() {
		if node.ID.Role() == ledger.RoleFilter {
			continue
		}
		status, err := r.FetchStatus(node)
		if err != nil || len(status.Collections) == 0 {
			pending = fmt.Errorf("%s has no status: %w", node.Name, err)
			continue
		}
		all := r.GetCollectionStatuses(node)["all"]
		if all.ErasedPosition != r.searchedPositions[node.Name] {
			r.searchedPositions[node.Name] = all.ErasedPosition
			r.visitFiles(node, func(path string, content []byte) {
				for _, value := range r.purged {
					if value.position <= all.ErasedPosition && containsAny(content, value.patterns) {
						r.t.Fatalf("%s reports the erasure through position %d, but %s has %q, which was purged at %d", node.Name, all.ErasedPosition, path, value.name, value.position)
					}
				}
			})
		}
		// The operator deletes a damaged store only after the repair, and the node would otherwise report the erasure by then.
		if len(all.KeptStores) > 0 && status.Ready && all.Position > lastPosition+300 {
			require.NoError(r.t, os.RemoveAll(all.KeptStores[0]))
		}
		if height = max(height, all.Height); !status.Ready || node.ID.Role() == role && all.ErasedPosition < lastPosition {
			pending = fmt.Errorf("%s is not ready, or has not erased position %d: %+v", node.Name, lastPosition, all)
		}
	}
	return height, pending
}
