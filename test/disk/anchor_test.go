package disk

import (
	"strings"
	"testing"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/test/harness"
)

// The simulator runs no goroutine, socket or file, so only this test has them in an anchor's fetch and in a backfill.
func TestEmptiedOrderersStartAtAnchorsUnderLoad(t *testing.T) {
	d := harness.Start(t, harness.NewWorkload(harness.Topology{Companies: []string{"a"}, ShardCount: 2}))
	load := d.StartLoad()
	for _, cluster := range d.ListClusters() {
		emptied := d.GetNode(cluster.Orderer(1))
		for d.GetCollectionStatuses(emptied)["a"].Height < ledger.BatchLifetimeBlocks+200 {
			load.WaitForReceipts()
		}
		d.KillNodes(emptied)
		harness.EraseDisk(t, emptied.GetDataDirectory())
		d.StartNodes(emptied)
		if !strings.Contains(d.ReadLog(emptied), "starting at an anchor") {
			t.Fatalf("%s replayed the log, expected it to start at an anchor", emptied.Name)
		}
	}
	load.FinishAndCheck()
}
