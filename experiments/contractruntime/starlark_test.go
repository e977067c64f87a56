package contractruntime

import (
	"strings"
	"testing"

	starlarkjson "go.starlark.net/lib/json"
	"go.starlark.net/starlark"
	"go.starlark.net/starlarkstruct"
	"go.starlark.net/syntax"

	"pinegate.example/cordon/internal/contract/script"
	"pinegate.example/cordon/internal/require"
)

const transferArguments = `{"from":"balance/{12345}","to":"balance/{67890}","amount":1}`

const transferSource = `
def run_keys(args):
    return [write(args["from"]), write(args["to"])]

def run(ctx, args):
    source, destination, amount = args["from"], args["to"], args["amount"]
    if amount <= 0:
        refuse("amount must be positive")
    remaining = (ctx.get_json(source) or 0) - amount
    if remaining < 0:
        refuse("insufficient balance")
    ctx.put_json(source, remaining)
    received = (ctx.get_json(destination) or 0) + amount
    ctx.put_json(destination, received)
    return [remaining, received]
`

const expectedResult = "[999,1001]"

// constantRecords gives every key the balance 1000.
type constantRecords struct{}

var constantBalance = []byte("1000")

func (constantRecords) BindKeys([]script.Key) error  { return nil }
func (constantRecords) GetRecord(int) ([]byte, bool) { return constantBalance, true }
func (constantRecords) PutRecord(int, []byte)        {}
func (constantRecords) DeleteRecord(int)             {}

// prepareMetered returns a function that calls run, and returns its result or its error.
func prepareMetered(b *testing.B, source string) func() string {
	program, failure := script.Compile("c.star", []byte(source), &script.Budget{Steps: script.MaxSteps})
	if failure != nil {
		b.Fatal(failure)
	}
	call := &script.Call{Function: "run", Arguments: []byte(transferArguments), Records: constantRecords{}}
	return func() string {
		value, _, failure := program.Run(call, &script.Budget{Steps: script.MaxSteps})
		if failure != nil {
			return failure.Message
		}
		return string(value)
	}
}

// preparePlain is prepareMetered with the interpreter's own step limit, functions and json module.
func preparePlain(source string, thread *starlark.Thread) func() string {
	callFunction := func(function starlark.Value, arguments ...starlark.Value) starlark.Value {
		return require.Value(starlark.Call(thread, function, arguments, nil))
	}
	define := func(run func(starlark.Tuple) starlark.Value) starlark.Value {
		return starlark.NewBuiltin("", func(_ *starlark.Thread, _ *starlark.Builtin, arguments starlark.Tuple, _ []starlark.Tuple) (starlark.Value, error) {
			return run(arguments), nil
		})
	}
	decode, encode := starlarkjson.Module.Members["decode"], starlarkjson.Module.Members["encode"]
	identity := define(func(arguments starlark.Tuple) starlark.Value { return arguments[0] })
	ctx := &starlarkstruct.Module{Members: starlark.StringDict{
		"get_json": define(func(starlark.Tuple) starlark.Value { return callFunction(decode, starlark.String("1000")) }),
		"put_json": define(func(arguments starlark.Tuple) starlark.Value { return callFunction(encode, arguments[1]) }),
	}}
	globals := require.Value(starlark.ExecFileOptions(&syntax.FileOptions{}, thread, "c.star", source, starlark.StringDict{"write": identity, "refuse": identity}))
	thread.SetMaxExecutionSteps(script.MaxSteps)
	return func() string {
		thread.Steps = 0
		arguments := callFunction(decode, starlark.String(transferArguments))
		callFunction(globals["run_keys"], arguments)
		return string(callFunction(encode, callFunction(globals["run"], ctx, arguments)).(starlark.String))
	}
}

func BenchmarkStarlark(b *testing.B) {
	b.Run("compile", func(b *testing.B) {
		for b.Loop() {
			prepareMetered(b, transferSource)
		}
		b.ReportMetric(float64(len(transferSource)), "code-bytes")
	})
	for name, transfer := range map[string]func() string{"plain": preparePlain(transferSource, &starlark.Thread{}), "metered": prepareMetered(b, transferSource)} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				if result := transfer(); result != expectedResult {
					b.Fatal(result)
				}
			}
		})
	}
}

// BenchmarkMeteringGaps runs contracts that stay within the interpreter's own step limit.
// Each is sized to end; a slightly larger constant would stall or exhaust an executor.
func BenchmarkMeteringGaps(b *testing.B) {
	const sharedTuple = "x = (0,)\nfor i in range(25): x = (x, x)\n"
	for _, gap := range []struct{ name, body string }{
		{"repetition", "[0] * 30000000"},
		{"squaring", "n = 3\nfor i in range(23): n *= n"},
		{"hash of a shared tuple", sharedTuple + "{x: 0}"},
		{"text of a shared tuple", sharedTuple + "str(x)"},
		{"colliding keys", "d = {}\nfor i in range(10000): d[i << 32] = 0"},
	} {
		source := "def run_keys(args): return []\ndef run(ctx, args):\n  " + strings.ReplaceAll(gap.body, "\n", "\n  ")
		thread := &starlark.Thread{}
		plain, metered := preparePlain(source, thread), prepareMetered(b, source)
		b.Run(gap.name+"/plain", func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				plain()
			}
			b.ReportMetric(float64(thread.Steps), "steps")
		})
		b.Run(gap.name+"/metered", func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				metered()
			}
		})
	}
}

func (constantRecords) SendMessage(int, script.Key, []byte) script.SentEvent {
	return script.SentEvent{}
}

func (constantRecords) BindDiscoveredKey(script.Key, int) (int, error) {
	return 0, script.ErrKeyNotListed
}
