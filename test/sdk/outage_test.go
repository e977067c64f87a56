package sdk

import (
	"fmt"
	"testing"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
)

// testOutageOfOtherShard stops the replies of one shard at a time. Each new client starts with a random shard.
func (c consortium) testOutageOfOtherShard(t *testing.T) {
	c.installContract(t, "writer", "def run_keys(args): return [write(args)]\ndef run(ctx, args): pass\n")
	for shard := range shardCount {
		key := "key"
		for ledger.ComputeShard([]byte(key), shardCount) == shard {
			key += "+"
		}
		var executors []local.Node
		for index := range 3 {
			executors = append(executors, c.FindNode(fmt.Sprintf("a-s%d-executor%d", shard, index)))
		}
		c.PauseNodes(executors...)
		for range 3 {
			requireApplied(t, c.openClient(t), client.Call("writer", "run", key))
			_, err := c.openClient(t).GetPosition(newContext(t), "a")
			require.NoError(t, err)
		}
		c.ResumeNodes(executors...)
	}
}
