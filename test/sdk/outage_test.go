package sdk

import (
	"context"
	"fmt"
	"testing"
	"time"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
)

// testOutageOfOtherShard stops the replies of one shard at a time. Each new client starts with a random shard.
func (c consortium) testOutageOfOtherShard(t *testing.T) {
	const source = "def run_keys(args): return [write(args)]\ndef run(ctx, args): pass\n"
	c.installContract(t, "writer", source)
	for shard := range shardCount {
		key := "key"
		for ledger.ComputeShard([]byte(key), shardCount) == shard {
			key += "+"
		}
		var executors []local.Node
		for index := range 3 {
			executors = append(executors, c.FindNode(fmt.Sprintf("a-s%d-executor%d", shard, index)))
		}
		c.installContract(t, "removed", source)
		outdated := c.openClient(t)
		requireApplied(t, outdated, client.Call("removed", "run", key))
		c.installContract(t, "removed", "# run is removed\n")
		c.PauseNodes(executors...)
		// This also makes the client ask the running shard first.
		_, err := outdated.GetPosition(newContext(t), "a")
		require.NoError(t, err)
		for range 3 {
			requireApplied(t, c.openClient(t), client.Call("writer", "run", key))
			_, err := c.openClient(t).GetPosition(newContext(t), "a")
			require.NoError(t, err)
		}
		// The refusal of this call needs every shard, and must not make the running one wait.
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		_, err = outdated.Submit(ctx, buildTransaction(client.Call("removed", "run", key)))
		cancel()
		require.ErrorIs(t, err, context.DeadlineExceeded)
		requireApplied(t, outdated, client.Put(key, nil))
		c.ResumeNodes(executors...)
	}
}
