package orderer

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/kv/memorykv"
)

func TestRestoredOrdererKeepsBlocksAndRecovers(t *testing.T) {
	c := startCluster(t)
	for range 2 {
		c.checkAdmission(firstClient, nil, reasonNone)
		c.RunFor(2 * time.Second)
	}
	id, height := c.subject.self, c.subject.history.committed.Height
	host := c.FindHost(id)
	host.Crash()
	require.NoError(t, DiscardVotes(c.stores[id.Index()]))
	host.Restart()
	log := c.orderers[id.Index()].findLog(privateName)
	if !log.voter.replica.IsRecovering() || height == 0 || log.history.committed.Height != height {
		t.Errorf("recovering is %t at height %d, expected true at height %d", log.voter.replica.IsRecovering(), log.history.committed.Height, height)
	}
}

func TestRestoreDiscardsEveryStableCheckpoint(t *testing.T) {
	store, keys := memorykv.New(), [][]byte{buildKey(keyCheckpoint, 1), buildKey(keyCheckpoint, 2)}
	var batch kv.Batch
	for _, key := range keys {
		batch.Set(key, 0, []byte{1})
	}
	require.NoError(t, store.Apply(&batch))
	require.NoError(t, DiscardVotes(store))
	for _, key := range keys {
		if _, found, err := store.Get(key, 0); found || err != nil {
			t.Errorf("found is %t for key %x, and the error is %v", found, key, err)
		}
	}
}
