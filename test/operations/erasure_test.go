package operations

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/bench/workload"
	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/internal/monitor"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
	"pinegate.example/cordon/test/harness"
)

// findFiles returns the files of nodes that contain one of patterns.
func findFiles(t *testing.T, nodes []local.Node, patterns ...[]byte) (paths []string) {
	for _, node := range nodes {
		require.NoError(t, filepath.WalkDir(node.Directory, func(path string, entry fs.DirEntry, err error) error {
			var content []byte
			if err == nil && entry.Type().IsRegular() && !strings.HasSuffix(path, ".reserve") {
				content, err = os.ReadFile(path)
			}
			if slices.ContainsFunc(patterns, func(pattern []byte) bool { return bytes.Contains(content, pattern) }) {
				paths = append(paths, path)
			}
			if errors.Is(err, fs.ErrNotExist) {
				return nil // The node has deleted it.
			}
			return err
		}))
	}
	return paths
}

// sampleCiphertext returns 64 bytes of every 8 KiB of the nodes' batches and bundles.
func sampleCiphertext(nodes []local.Node) (samples [][]byte) {
	for _, node := range nodes {
		bundles := require.Value(filepath.Glob(filepath.Join(node.GetDataDirectory(), "bundles-*")))
		for _, path := range append(listSegments(node), bundles...) {
			for part := range slices.Chunk(require.Value(os.ReadFile(path)), 8<<10) {
				if sample := part[max(len(part)-64, 0):]; len(part) == 8<<10 && bytes.Count(sample, []byte{0}) < 8 {
					samples = append(samples, sample)
				}
			}
		}
	}
	slices.SortFunc(samples, bytes.Compare)
	return slices.CompactFunc(samples, bytes.Equal)
}

// produceBlocks reads from collection until the returned function is called.
func produceBlocks(t *testing.T, reader *client.Client, collection string) (stop func()) {
	var group sync.WaitGroup
	ctx, cancel := context.WithCancel(t.Context())
	for range 4 {
		group.Go(func() {
			for ctx.Err() == nil {
				if _, err := reader.GetPosition(ctx, collection); err != nil && ctx.Err() == nil {
					t.Error(err)
					return
				}
			}
		})
	}
	t.Cleanup(group.Wait)
	return cancel
}

// backUpCollection updates the directory "backup" from a node, and returns the collection's part of its report.
func (c *consortium) backUpCollection(nodeName, collection string) *wire.CollectionReport {
	c.runCommand("node backup --config %s --output %s", c.FindNode(nodeName).GetConfigPath(), c.getPath("backup"))
	parts := require.Value(config.LoadStoreReport(c.getPath("backup", "report.json"))).Collections
	return parts[slices.IndexFunc(parts, func(part *wire.CollectionReport) bool { return part.Name == collection })]
}

func TestOperationsPurge(t *testing.T) {
	const shared, secret, otherValue = "maker+supplier", "diagnosis-of-the-patient", "a-record-that-stays"
	// The load only reads the shared collection, since a retry after its short retention would get no receipt.
	w := harness.NewWorkload(twoCompanies)
	w.Phases[0].Rate = 40
	w.Phases[0].Mix = slices.DeleteFunc(w.Phases[0].Mix, func(entry workload.MixEntry) bool { return entry.Collections[0] != "maker" })
	c := &consortium{Deployment: harness.Start(t, w), t: t}
	load := c.StartLoad()
	expectFailure(t, "finite retention of the log", "collection", "retain", "--dir", c.GetCompanyDirectory("maker"), "--collection", shared, "--versions", "4s", "--purgers", "maker")
	for _, company := range twoCompanies.Companies {
		c.runAfterKills(company, "collection retain --collection "+shared+" --log 1s --versions 4s --purgers maker")
	}
	c.updateNodes(twoCompanies.Companies...)
	maker, supplier := c.openClient("maker", "privacy", "--role purger"), c.openClient("supplier", "orders", "")

	// The secret is in a large version, an inline one, and the outcome of another key's transaction.
	applyTransaction(t, maker, shared, "", client.Put("patient", bytes.Repeat([]byte(secret), 2000)))
	applyTransaction(t, supplier, shared, "", client.Get("patient"), client.Put("other", []byte(otherValue)))
	written := applyTransaction(t, maker, shared, "write", client.Put("patient", []byte(secret)))
	harness.WaitUntil(t, func() error {
		if paths := findFiles(t, c.Nodes, []byte(otherValue)); len(paths) < 6 {
			return fmt.Errorf("only %q have the value", paths)
		}
		return nil
	})
	// The supplier has no other traffic.
	patterns := append(sampleCiphertext(c.ListCompanyNodes("supplier")), []byte(secret))
	if paths := findFiles(t, c.Nodes, patterns...); !slices.ContainsFunc(paths, func(path string) bool { return strings.Contains(path, "maker-s0-orderer") }) {
		t.Fatalf("the search finds only %q before the purge", paths)
	}
	var purged *client.Receipt
	harness.WaitUntil(t, func() (err error) {
		purged, err = maker.Submit(t.Context(), client.Transaction{Collection: shared, Operations: []client.Operation{client.Purge("patient")}})
		if err == nil && purged.Status != client.StatusApplied {
			err = fmt.Errorf("the purge is refused with %s", purged.Reason)
		}
		return err
	})

	harness.WaitUntil(t, func() error {
		if report := c.backUpCollection("maker-s0-executor0", shared); len(report.Purges) != 1 || report.Purges[0].Position != purged.ID.Position {
			return fmt.Errorf("the backup of a running executor has the purges %v, expected that of position %d", report.Purges, purged.ID.Position)
		}
		return nil
	})

	stopBlocks := produceBlocks(t, maker, shared)
	waitForReport(t, c.Deployment, "the idle dependent", func(report monitor.Report) bool {
		return strings.Contains(fmt.Sprint(report.Problems), "a checkpoint of supplier")
	})
	killed := c.FindNode("maker-s0-executor1")
	c.KillNodes(killed)
	c.StartNodes(killed)
	profile := c.issueClient("supplier", "operator")
	// Each call has its own timeout, since orderers erase only after 1,300 more blocks.
	for isErased, height := false, uint64(0); !isErased; {
		if height > 20_000 {
			t.Fatal("the purge is incomplete after 20,000 blocks")
		}
		harness.RunCommand(t, "retention", "advance", profile, "--timeout", harness.Timeout.String())
		waitForReport(t, c.Deployment, "erasure or further blocks", func(report monitor.Report) bool {
			statuses := slices.DeleteFunc(report.Collections, func(status monitor.Collection) bool { return status.Name != shared })
			isErased = min(statuses[0].ErasedPosition, statuses[1].ErasedPosition) >= purged.ID.Position
			return isErased || statuses[0].Height > height+300
		})
		height += 300
	}
	stopBlocks()
	if paths := findFiles(t, c.Nodes, patterns...); len(paths) > 0 {
		t.Errorf("%q still hold the value or its ciphertext", paths)
	}
	if tables := require.Value(filepath.Glob(filepath.Join(killed.GetDataDirectory(), "genesis-*"))); len(tables) != 1 {
		t.Errorf("the imported records are in %q, expected only the private collection's table", tables)
	}

	// Only an emptied executor and a restored one answer.
	emptied, source := c.FindNode("maker-s0-executor2"), c.FindNode("maker-s0-executor0")
	if c.backUpCollection(source.Name, "maker").MinResumeHeight == 0 {
		t.Error("the backup of a running executor lets the dependent resume from before its dependency's base")
	}
	for _, node := range []local.Node{killed, emptied} {
		c.KillNodes(node)
		if harness.EraseDisk(t, node.GetDataDirectory()); node == killed {
			c.runCommand("node restore --config %s %s", node.GetConfigPath(), c.getPath("backup"))
		}
		c.StartNodes(node)
	}
	c.KillNodes(source)
	values := require.Value(maker.GetAt(t.Context(), client.Query{Collection: shared}, "patient", "other")).Values
	_, err := maker.GetAt(t.Context(), client.Query{Collection: shared, At: &written.ID.Position}, "patient")
	pruned, isPruned := errors.AsType[*client.PrunedError](err)
	if values[0].Exists || string(values[1].Data) != otherValue || !isPruned || pruned.EarliestPosition < purged.ID.Position {
		t.Errorf("the records are %+v, and an earlier read has the error %v", values, err)
	}
	retry := client.Transaction{Collection: shared, IdempotencyKey: "write", Operations: []client.Operation{client.Put("patient", []byte(secret))}}
	if receipt, err := maker.Submit(t.Context(), retry); err != nil || receipt.ID.String() != written.ID.String() {
		t.Errorf("a retry of the purged write has the receipt %+v and the error %v, expected the ID %v", receipt, err, written.ID)
	}
	c.StartNodes(source)
	load.WaitForReceiptsOf(func(flow harness.Flow) bool { return flow.Collection == "maker" })
	load.FinishAndCheck(killed, emptied, source)
}
