package bench

import (
	"testing"

	"pinegate.example/cordon/internal/ledger"
)

func TestBlockCountSumsClustersAndOmitsUnsampledLogs(t *testing.T) {
	first, second := clusterLog{ledger.ClusterID{Shard: 0}, "all"}, clusterLog{ledger.ClusterID{Shard: 1}, "all"}
	start := &heightSample{heightByLog: map[clusterLog]uint64{first: 10, second: 9, {collection: "stopped"}: 7}}
	end := &heightSample{heightByLog: map[clusterLog]uint64{first: 15, second: 15, {collection: "started"}: 100}}
	if blockCount := end.countBlocksSince(start); blockCount != 11 {
		t.Fatalf("blockCount is %d, expected 11", blockCount)
	}
}
