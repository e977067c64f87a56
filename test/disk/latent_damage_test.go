package disk

import (
	"bytes"
	"context"
	"strconv"
	"strings"
	"testing"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/harness"
)

// TestOneDamagedBlockIsDetectedWhenRead flips one byte of a record that executor 0
// does not read while it starts and serves other transactions.
func TestOneDamagedBlockIsDetectedWhenRead(t *testing.T) {
	t.Parallel()
	cluster := ledger.ClusterID{Company: 1}
	for _, reader := range []string{"transaction", "state_transfer"} {
		t.Run(reader, func(t *testing.T) {
			d := harness.Start(t, harness.NewWorkload(harness.Topology{Companies: []string{"maker"}, ShardCount: 1}), harness.UseFrequentCheckpoints)
			target, intact, other := d.GetNode(cluster.Executor(0)), d.GetNode(cluster.Executor(1)), d.GetNode(cluster.Executor(2))
			c := harness.OpenClient(t, d.GetClientProfilePath("maker", 0))
			submit := func(operation client.Operation) *client.Receipt {
				ctx, cancel := context.WithTimeout(t.Context(), harness.Timeout)
				defer cancel()
				receipt, err := c.Submit(ctx, client.Transaction{Collection: "maker", Operations: []client.Operation{operation}})
				require.NoError(t, err)
				return receipt
			}
			// Each of these values fills a data block, and 24 of them pass a checkpoint.
			keyCount := 0
			writeOtherRecords := func() {
				for range 24 {
					keyCount++
					submit(client.Put("other/"+strconv.Itoa(keyCount), bytes.Repeat([]byte{'x'}, 5000)))
				}
				d.WaitForConvergence()
			}
			value := bytes.Repeat([]byte("cold-value"), 500)
			submit(client.Put("cold", value))
			// A start reads the end of the value log, so the value must be before that. A snapshot reads every
			// value, but each one needs four times the keys of the last: about 24, 100 and then 400.
			for range 8 {
				writeOtherRecords()
			}

			require.NoError(t, local.StopNodes(target))
			flipByteOfEachCopy(t, target.GetDataDirectory(), value)
			d.StartNodes(target)
			writeOtherRecords()
			if hasQuarantinedStore(target) {
				t.Fatal("the damaged block was read before the test's read")
			}

			if reader == "state_transfer" {
				// Executor 2 can at first copy only from executor 0, and must then turn to executor 1.
				d.PauseNodes(intact)
				d.KillNodes(other)
				harness.EraseDisk(t, other.GetDataDirectory())
				d.LaunchNodes(other)
				waitForQuarantine(t, []local.Node{target})
				d.ResumeNodes(intact)
			} else {
				submit(client.Get("cold"))
				waitForQuarantine(t, []local.Node{target})
			}
			d.WaitUntilReady(target, other)

			// A receipt now needs equal replies from the target and executor 2.
			d.KillNodes(intact)
			if actual := submit(client.Get("cold")).Values[0].Data; !bytes.Equal(actual, value) {
				t.Fatalf("the record has %d bytes that differ from the written ones", len(actual))
			}
			if d.CheckLogs(target); strings.Contains(d.ReadLog(target), "continuing from an empty one") {
				t.Error("one damaged value cost the whole store")
			}
			if log := d.ReadLog(other); strings.Contains(log, "misbehav") {
				t.Fatalf("executor 2 received invalid data:\n%s", log)
			}
		})
	}
}

func flipByteOfEachCopy(t *testing.T, dataDirectory string, value []byte) {
	moveLogIntoTable(t, dataDirectory)
	copyCount := 0
	for _, path := range listNonemptyFiles(dataDirectory, "*.*") {
		rewriteFile(t, path, func(content []byte) []byte {
			for offset := bytes.Index(content, value); offset >= 0; offset = bytes.Index(content, value) {
				flipByte(content, offset+len(value)/2)
				copyCount++
			}
			return content
		})
	}
	if copyCount == 0 {
		t.Fatalf("%s holds no copy of the value", dataDirectory)
	}
}
