package operations

import (
	"fmt"
	"testing"
	"testing/fstest"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/require"
)

var queueFiles = fstest.MapFS{
	"lib/members.star": {Data: []byte(`def build_member(index): return ("%d" % (100000 + index), index)`)},
	"queue.star": {Data: []byte(`load("lib/members.star", "build_member")
PROTECTED_PREFIXES = ["queue/"]
def rotate_keys(args): return [write("queue/"), write_under("queue/")]
def rotate(ctx, args):
    queue = ctx.sorted_set("queue/lots")
    [queue.add(build_member(index)) for index in range(args["end"], args["end"] + args["added"])]
    [queue.remove(queue.first()) for _ in range(args["removed"])]
    return [queue.first()[1], len(queue), sum([index for _, index in queue])]
`)},
}

// sortedQueue is the model of a contract with a library, whose sorted set holds the indexes from start up to end.
type sortedQueue struct {
	t          *testing.T
	collection string
	start, end int
}

func installSortedQueue(t *testing.T, collection string, approvers ...*client.Client) *sortedQueue {
	source := require.Value(client.ReadContractSource(queueFiles, "queue.star"))
	for _, approver := range approvers {
		require.Value(approver.ApproveContract(t.Context(), collection, client.Contract{Name: "queue", Source: source}))
	}
	queue := &sortedQueue{t: t, collection: collection}
	queue.rotateMembers(approvers[0])
	return queue
}

// rotateMembers allocates and deletes pages, and checks every member, in a dry run and in a call.
func (q *sortedQueue) rotateMembers(caller *client.Client) {
	q.t.Helper()
	const addedCount, removedCount = 250, 100
	call := client.Call("queue", "rotate", map[string]int{"end": q.end, "added": addedCount, "removed": removedCount})
	q.start, q.end = q.start+removedCount, q.end+addedCount
	expected := fmt.Sprintf("[%d,%d,%d]", q.start, q.end-q.start, (q.start+q.end-1)*(q.end-q.start)/2)
	evaluated := require.Value(caller.Evaluate(q.t.Context(), client.EvaluationQuery{Collection: q.collection}, call))
	if actual := applyTransaction(q.t, caller, q.collection, "", call).Values[0].Data; string(actual) != expected || string(evaluated.Value) != expected {
		q.t.Errorf("the call of %s returned %s, and its dry run %s%s; expected %s", caller.GetCompany(), actual, evaluated.Value, evaluated.Message, expected)
	}
}
