package contracts

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/harness"
)

const queueSource = `load("lib/order.star", "convert")
PROTECTED_PREFIXES = ["line/"]
def push_keys(values): return [write("line/a"), write_under("line/")]
def push(ctx, values): [ctx.sorted_set("line/a").add(convert(value)) for value in values]
pop_keys = push_keys
def pop(ctx, count):
    line = ctx.sorted_set("line/a")
    return [line.remove(line.first()) and line.first() for _ in range(count)][-1]
`

// The members bundle the same files through different interfaces, and then upgrade only the library.
func (c consortium) testSortedSetAndLibrarySurviveEmptiedDisks(t *testing.T) {
	directory, b := t.TempDir(), c.openClient(t, "b", 0)
	runAsA := func(arguments ...string) string {
		return harness.RunCommand(t, append(append([]string{"contract"}, arguments...), "--dir", c.Directory, "--as", "a", "--timeout", harness.Timeout.String())...)
	}
	approveWithLibrary := func(expression string) {
		require.NoError(t, os.WriteFile(filepath.Join(directory, "lib", "order.star"), []byte("def convert(value): return "+expression), 0o600))
		runAsA("approve", shared, filepath.Join(directory, "line.star"))
		source := require.Value(client.ReadContractSource(os.DirFS(directory), "line.star"))
		requireEqual(t, len(approveContract(t, b, shared, "line", string(source)).WaitingFor), 0)
		requireEqual(t, runAsA("show", shared, "line", "--raw"), string(source))
	}
	require.NoError(t, os.Mkdir(filepath.Join(directory, "lib"), 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "line.star"), []byte(queueSource), 0o600))
	approveWithLibrary("value")
	values := make([]int, 500)
	for index := range values {
		values[index] = index * 7 % len(values)
	}
	pushed := submitOperations(t, b, shared, "", client.Call("line", "push", values))
	requireEqual(t, describeReceipt(submitOperations(t, b, shared, "pop", client.Call("line", "pop", 100))), "applied 100")
	requireEqual(t, submitOperations(t, b, shared, "", client.Delete("line/a")).Reason, client.ReasonKeyProtected)

	// Two executors of three must then sign from a copied state.
	for index := range 2 {
		executors := c.SelectNodes(func(node local.Node) bool {
			return node.Company == "a" && node.ID.Role() == ledger.RoleExecutor && node.ID.Index() == index
		})
		c.KillNodes(executors...)
		for _, executor := range executors {
			harness.EraseDisk(t, executor.GetDataDirectory())
		}
		c.StartNodes(executors...)
	}
	approveWithLibrary("-value")
	runAsA("call", shared, "line", "push", "[1, 2]")
	requireEqual(t, runAsA("call", shared, "line", "pop", "1"), "-1\n")
	requireEqual(t, runAsA("call", shared, "line", "pop", "100"), "199\n")
	requireEqual(t, describeReceipt(submitOperations(t, b, shared, "pop", client.Call("line", "pop", 100))), "applied 100")
	if output := runAsA("call", shared, "line", "pop", "300", "--dry-run", "--via", "a", "--at", fmt.Sprint(pushed.ID.Position)); !strings.HasSuffix(output, "300\n") {
		t.Errorf("the dry run printed %.300s, expected the member 300", output)
	}
}
