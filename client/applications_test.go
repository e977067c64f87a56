package client_test

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/client/attachment"
	"pinegate.example/cordon/client/bulk"
	"pinegate.example/cordon/internal/require"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "the first seed of TestApplicationsUnderRandomFaults")
	seedCount = flag.Uint64("seeds", 2, "the number of its seeds")
)

const counterSource = `
def append_keys(value): return [write("count"), write_under("item/")]
def append(ctx, value):
    count = ctx.get_json("count") or 0
    ctx.put_json("item/%d" % (count + 1), value)
    ctx.put_json("count", count + 1)
    return [count, ctx.get_json("item/%d" % count)]
`

func TestApplicationsUnderRandomFaults(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			client.RunUnderRandomFaults(t, seed, client.Contract{Name: "counter", Source: []byte(counterSource)}, replaceFile, loadRows, evaluateCall, writePallet)
		})
	}
}

// repeatUntilComplete calls attempt with timeouts that first interrupt it. It reports whether one succeeded.
func repeatUntilComplete(t *testing.T, attempt func(context.Context) error) bool {
	var err error
	for timeout := 10*time.Millisecond + rand.N(time.Second); timeout < 5*time.Minute; timeout *= 3 {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		err = attempt(ctx)
		cancel()
		if _, isRefused := errors.AsType[*client.RefusedError](err); err == nil || isRefused || errors.Is(err, attachment.ErrDamaged) {
			break
		}
		time.Sleep(timeout / 10)
	}
	if err != nil {
		t.Error(err)
	}
	return err == nil
}

func buildFileContent(version int) []byte {
	return bytes.Repeat(fmt.Append(nil, version%10), 1+version%3*(140<<10))
}

// replaceFile then repeats the previous put, which must not change the file.
func replaceFile(t *testing.T, c *client.Client, collection string, stepIndex int) {
	var positions []uint64
	for _, version := range []int{stepIndex, max(stepIndex-1, 0)} {
		repeatUntilComplete(t, func(ctx context.Context) error {
			options := attachment.Options{Collection: collection, Key: "file", IdempotencyKey: fmt.Sprint("put ", version)}
			info, err := attachment.Put(ctx, c, options, bytes.NewReader(buildFileContent(version)))
			if err == nil {
				positions = append(positions, info.Position)
			}
			return err
		})
	}
	if len(positions) < 2 {
		return
	}
	for at, version := range map[*uint64]int{nil: stepIndex, &positions[1]: max(stepIndex-1, 0)} {
		repeatUntilComplete(t, func(ctx context.Context) error {
			file, err := attachment.Open(ctx, c, client.Query{Collection: collection, At: at}, "file")
			if err != nil {
				return err
			}
			var content bytes.Buffer
			if err = file.WriteContent(ctx, &content); err == nil && !bytes.Equal(content.Bytes(), buildFileContent(version)) {
				t.Errorf("the file of position %d has %d bytes, and is not version %d", file.Position, content.Len(), version)
			}
			return err
		})
	}
}

// loadRows then repeats the previous load, which must not change a row.
func loadRows(t *testing.T, c *client.Client, collection string, stepIndex int) {
	const rowCount = 40
	for _, version := range []int{stepIndex, max(stepIndex-1, 0)} {
		spool := require.Value(bulk.NewSpool())
		for index := range rowCount {
			require.NoError(t, spool.AddRecord(fmt.Append(nil, "row/", index), fmt.Append(nil, version)))
		}
		repeatUntilComplete(t, func(ctx context.Context) error {
			_, err := spool.Load(ctx, c, bulk.Options{Collection: collection, IdempotencyKey: fmt.Sprint("load ", version)})
			return err
		})
		require.NoError(t, spool.Close())
	}
	repeatUntilComplete(t, func(ctx context.Context) error {
		currentCount := 0
		for record, err := range c.Scan(ctx, client.Query{Collection: collection}, "row/") {
			if err != nil {
				return err
			} else if string(record.Data) == fmt.Sprint(stepIndex) {
				currentCount++
			}
		}
		if currentCount != rowCount {
			t.Errorf("%d of %d rows are those of load %d", currentCount, rowCount, stepIndex)
		}
		return nil
	})
}

// evaluateCall requires one result from a call, from its evaluation before it, and from that at the preceding position afterwards.
func evaluateCall(t *testing.T, c *client.Client, collection string, stepIndex int) {
	call, expected := client.Call("counter", "append", stepIndex+1), fmt.Sprintf("[%d,%[1]d]", stepIndex)
	if stepIndex == 0 {
		expected = "[0,null]"
	}
	checkEvaluation := func(at *uint64) {
		repeatUntilComplete(t, func(ctx context.Context) error {
			evaluation, err := c.Evaluate(ctx, client.EvaluationQuery{Collection: collection, At: at}, call)
			if err == nil && string(evaluation.Value) != expected {
				t.Errorf("the evaluation is %+v with the value %s, expected %s", evaluation, evaluation.Value, expected)
			}
			return err
		})
	}
	checkEvaluation(nil)
	var receipt *client.Receipt
	if !repeatUntilComplete(t, func(ctx context.Context) (err error) {
		receipt, err = c.Submit(ctx, client.Transaction{Collection: collection, IdempotencyKey: fmt.Sprint("call ", stepIndex), Operations: []client.Operation{call}})
		return err
	}) {
		return
	}
	if len(receipt.Values) != 1 || string(receipt.Values[0].Data) != expected {
		t.Errorf("the receipt is %+v, expected the value %s", receipt, expected)
	}
	checkEvaluation(new(receipt.ID.Position - 1))
}

// writePallet has enough values to be staged in a topology with several shards. Its counter shows a second execution.
func writePallet(t *testing.T, c *client.Client, collection string, stepIndex int) {
	const unitCount = 40
	value, keys := bytes.Repeat(fmt.Append(nil, stepIndex%10), 1<<10), []string{"pallets"}
	transaction := client.Transaction{Collection: collection, IdempotencyKey: fmt.Sprint("pallet ", stepIndex), Operations: []client.Operation{client.Add(keys[0], 1)}}
	for index := range unitCount {
		keys = append(keys, fmt.Sprint("unit/", index))
		transaction.Operations = append(transaction.Operations, client.Put(keys[index+1], value))
	}
	for range 2 {
		repeatUntilComplete(t, func(ctx context.Context) error {
			_, err := c.Submit(ctx, transaction)
			return err
		})
	}
	repeatUntilComplete(t, func(ctx context.Context) error {
		snapshot, err := c.GetAt(ctx, client.Query{Collection: collection}, keys...)
		if err == nil && (string(snapshot.Values[0].Data) != fmt.Sprint(stepIndex+1) ||
			slices.ContainsFunc(snapshot.Values[1:], func(unit client.Value) bool { return !bytes.Equal(unit.Data, value) })) {
			t.Errorf("after pallet %d, the counter is %s, or a unit has another value", stepIndex, snapshot.Values[0].Data)
		}
		return err
	})
}
