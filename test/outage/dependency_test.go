package outage

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/harness"
)

// TestStalledReadsDelayNoOtherTransactionOfTheirClient stops a shard of a, so that a's others cannot pass a cross
// section of a+b. One client then sends more reads of a+b than its window holds, and writes on the same route.
func TestStalledReadsDelayNoOtherTransactionOfTheirClient(t *testing.T) {
	const shardCount, readCount = 3, 20_000
	topology := harness.Topology{Companies: []string{"a", "b"}, ShardCount: shardCount, SharedCollections: [][]string{{"a", "b"}}}
	d := harness.Start(t, harness.NewWorkload(topology), func(spec *provision.Spec) { spec.ExecutorFaults, spec.FilterFaults = 0, 0 })
	stopped := ledger.ClusterID{Company: 1}
	for ; ; stopped.Shard++ {
		if statuses := d.GetCollectionStatuses(d.GetNode(stopped.Orderer(0))); statuses["a"].Leader+statuses["a+b"].Leader == "" {
			break
		}
	}
	running := ledger.ClusterID{Company: 1, Shard: (stopped.Shard + 1) % shardCount}
	findKey := func(shard int) (key string) {
		for key = "key"; ledger.ComputeShard([]byte(key), shardCount) != shard; {
			key += "+"
		}
		return key
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*harness.Timeout)
	defer cancel()
	reader, partner, key := harness.OpenClient(t, d.GetClientProfilePath("a", 0)), harness.OpenClient(t, d.GetClientProfilePath("b", 0)), findKey(running.Shard)
	stoppedNodes := d.SelectNodes(func(n local.Node) bool { return n.ID.Cluster() == stopped })
	d.KillNodes(stoppedNodes...)
	recall := []client.Operation{client.Put(key, []byte("recalled")), client.Add(findKey(stopped.Shard), 1)}
	require.Value(partner.Submit(ctx, client.Transaction{Collection: "a+b", Operations: recall}))
	harness.WaitUntil(t, func() error {
		for _, n := range d.SelectNodes(func(n local.Node) bool { return n.ID.Role() == ledger.RoleOrderer && n.ID.Cluster() != stopped }) {
			if d.GetCollectionStatuses(n)["a+b"].Position == 0 {
				return fmt.Errorf("%s lacks the recall", n.Name)
			}
		}
		return nil
	})

	results := make(chan client.Result, readCount)
	for range readCount {
		read := client.Transaction{Collection: "a", Operations: []client.Operation{client.GetFrom("a+b", key)}}
		reader.SubmitAsync(ctx, read, func(result client.Result) { results <- result })
	}
	for range 10 {
		require.Value(reader.Submit(ctx, client.Transaction{Collection: "a", Operations: []client.Operation{client.Add(key, 1)}}))
	}
	harness.WaitUntil(t, func() error {
		for index := range 4 {
			pendingWork := d.GetCollectionStatuses(d.GetNode(running.Orderer(index)))["a"].PendingWork
			if strings.Contains(pendingWork, fmt.Sprintf("a's shard %d to deliver the latest blocks of a+b", stopped.Shard)) {
				return nil
			}
		}
		return errors.New("no orderer names the stopped shard")
	})
	if len(results) > 0 {
		t.Fatalf("a read ended during the outage with %+v", <-results)
	}

	d.StartNodes(stoppedNodes...)
	for range readCount {
		if result := <-results; result.Err != nil || string(result.Receipt.Values[0].Data) != "recalled" {
			t.Fatalf("a read has the receipt %+v and the error %v", result.Receipt, result.Err)
		}
	}
}
