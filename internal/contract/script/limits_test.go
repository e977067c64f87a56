package script

import (
	"encoding/json"
	"fmt"
	"runtime"
	"strings"
	"testing"

	"pinegate.example/cordon/internal/require"
)

const (
	stepLimit   = "limit of 2000000 steps"
	memoryLimit = "bytes of memory"
	eitherLimit = "exceeded the limit"
	valueDepth  = "nested more than 64 levels"
	// maxAllocatedBytes bounds all allocation of a call: its values, and the garbage of its steps.
	maxAllocatedBytes = MaxMemoryBytes + 32*MaxSteps
)

// sharedTuple builds a value of 40 objects with 2^40 paths.
const sharedTuple = "x = (0,)\nfor i in range(40): x = (x, x)\n"

// deepList builds a value that is 10,000 levels deep.
const deepList = "x = []\nfor i in range(10000): x = [x]\n"

// repeatForever returns a contract that runs setup, and then statement without end.
func repeatForever(setup, statement string) string {
	return wrapBody(setup + "\nwhile True: " + statement)
}

// joinNumbered joins count copies of format, each with its index.
func joinNumbered(format string, count int) string {
	var text strings.Builder
	for index := range count {
		fmt.Fprintf(&text, format, index)
	}
	return text.String()
}

type hostileCase struct{ name, source, arguments, expectedError string }

// listHostileCases returns contracts and arguments that would stall or crash the plain interpreter, or pass a limit.
func listHostileCases() []hostileCase {
	const text, list = "s = 'a' * 100000", "x = range(20000)"
	return []hostileCase{
		{"empty loop", repeatForever("", "pass"), "", stepLimit},
		{"straight-line code", repeatForever("x = 0", strings.Repeat("x = x; ", 10000)), "", stepLimit},
		{"nested comprehension", wrapBody("x = range(9999)\n[0 for a in x for b in x for c in x if 0]"), "", eitherLimit},
		{"large frame", wrapBody("def f():\n  if 0: return [" + strings.Repeat("0,", 500) + "]\nwhile True: f()"), "", eitherLimit},
		{"many locals", wrapBody("def f():\n  if 0: " + joinNumbered("v%d=0;", 5000) + "\nwhile True: f()"), "", stepLimit},
		{"closure capture", repeatForever(joinNumbered("v%d=0;", 3000), "lambda: ["+joinNumbered("v%d,", 3000)+"]"), "", eitherLimit},
		{"keyword arguments", repeatForever("def f("+joinNumbered("p%d=0,", 32)+"): pass", "f("+joinNumbered("p%d=1,", 32)+")"), "", stepLimit},
		{"recursion", wrapBody("run(ctx, args)"), "", "calls are nested"},
		{"recursion through sorted", wrapBody("def f(x): sorted([x], f)\nf(0)"), "", "calls are nested"},
		{"exponential recursion", wrapBody("def f(n): return n and f(n - 1) + f(n - 1)\nf(60)"), "", stepLimit},

		{"string repetition", wrapBody("'a' * 1000000000"), "", memoryLimit},
		{"list repetition", wrapBody("100000000 * [0]"), "", memoryLimit},
		{"string doubling", repeatForever("s = 'a'", "s += s"), "", memoryLimit},
		{"list doubling", repeatForever("x = [0]", "x += x"), "", memoryLimit},
		{"tuple doubling", repeatForever("x = (0,)", "x = x + x"), "", memoryLimit},
		{"append", repeatForever("x = []", "x.append([])"), "", eitherLimit},
		{"range", wrapBody("range(2000000000)"), "", memoryLimit},
		{"range of big integers", repeatForever("n = 1 << 200", "range(n, n + 999); enumerate(range(999), n)"), "", eitherLimit},
		{"invalid JSON", repeatForever("s = '[' * 9000", "json.decode(s, 0); json.decode('?', 0)"), "", eitherLimit},
		{"list slice", repeatForever(list, "x[::-1]"), "", eitherLimit},
		{"string slice", repeatForever(text, "s[::-1]"), "", eitherLimit},
		{"list insertion", repeatForever(list, "x.insert(0, x.pop(0))"), "", stepLimit},
		{"list search", repeatForever(list, "-1 in x"), "", stepLimit},
		{"list copy", repeatForever(list, "enumerate(zip(x, reversed(x)))"), "", memoryLimit},
		{"sum and maximum", repeatForever(list, "sum(x) + max(x)"), "", stepLimit},
		{"sort", repeatForever("x = [i * 7919 % 10007 for i in range(10000)]", "sorted(x)"), "", stepLimit},
		{"sort of long strings", wrapBody("sorted(['a' * 1000000] * 10000)"), "", stepLimit},

		{"squaring", repeatForever("n = 3", "n *= n"), "", "more than 256 bits"},
		{"shift", wrapBody("1 << 2000000000"), "", "shift count too large"},
		{"long integer", wrapBody("int('9' * 1000000)"), "", "exceeds 100"},
		{"long integer literal", wrapBody(strings.Repeat("9", 100000)), "", "more than 256 bits"},
		{"large float to integer", wrapBody("int(1e300)"), "", "more than 256 bits"},
		{"infinite float", wrapBody("1e300 * 1e300"), "", "not finite"},
		{"float remainder", wrapBody("1e300 % 1e-300"), "", "expected int"},
		{"big division", repeatForever("a, b = (1 << 255) - 1, (1 << 130) + 7", "a // b; a % b; a < b; a & b"), "", eitherLimit},
		{"big formatting", repeatForever("a = (1 << 255) - 1", "int(str(a))"), "", stepLimit},
		{"big to float", repeatForever("a = (1 << 255) - 1", "a / a"), "", stepLimit},
		{"mixed comparison", repeatForever("a = (1 << 255) - 1", "a < 5e-324"), "", stepLimit},
		{"comparison with a literal", repeatForever("a = 5e-324", strings.Repeat("a < 0; ", 50)), "", stepLimit},
		{"slow float", repeatForever("", "float('2.4703282292062327208828439643411068618252990130716238221279284125033775363e-324')"), "", stepLimit},

		{"join", wrapBody("('a' * 100000).join([''] * 100000)"), "", memoryLimit},
		{"replace", wrapBody(text + "\ns.replace('', s)"), "", memoryLimit},
		{"interpolation", wrapBody(text + "\n('%s' * 10000) % ((s,) * 10000)"), "", memoryLimit},
		{"format", repeatForever(text, "s = '{}{}'.format(s, s)"), "", eitherLimit},
		{"format escapes", repeatForever("s = '{{' * 10000", "s.format()"), "", stepLimit},
		{"split", repeatForever(text, "s.split('a')"), "", memoryLimit},
		{"search", repeatForever(text+"\np = 'a' * 40 + 'b'", "p in s; s.rfind(p); s.count('aa')"), "", stepLimit},
		{"long search", wrapBody("('a' * 1000000).find('a' * 500000 + 'b')"), "", stepLimit},
		{"strip", repeatForever("s = 'é' * 1000", "s.strip('üüüé'); s.strip('ü' * 100 + 'é')"), "", stepLimit},
		{"character classes", repeatForever(text, "s.isalnum(); s.upper()"), "", stepLimit},
		{"prefixes", wrapBody(text + "\ns.startswith((s[1:] + 'b',) * 100000)"), "", stepLimit},
		{"hash function", repeatForever(text, "sha256(s)"), "", stepLimit},

		{"equality of shared", wrapBody(sharedTuple + "x == x"), "", stepLimit},
		{"order of shared", wrapBody(sharedTuple + "x < x"), "", stepLimit},
		{"text of shared", wrapBody(sharedTuple + "str(x)"), "", stepLimit},
		{"failure with shared", wrapBody(sharedTuple + "fail(x)"), "", stepLimit},
		{"result shared", wrapBody(sharedTuple + "return x"), "", stepLimit},
		{"hash of shared", wrapBody(sharedTuple + "{}[x]"), "", "a dict key must be"},
		{"equality of deep", wrapBody(deepList + "x == x"), "", valueDepth},
		{"encoding of cyclic", wrapBody("x = {}\nx['x'] = x\njson.encode(x)"), "", valueDepth},
		{"hash of long", wrapBody(text + "\n{s: 0}"), "", "a dict key must be"},
		{"lookup of long", repeatForever("d = {'a' * 1020 + str(i): 0 for i in range(8)}\nk = 'a' * 1020 + '7'", "d[k]; d[k]; d[k]"), "", stepLimit},
		{"colliding keys", repeatForever("d, i = {}, 0", "d[i] = 0; i += 1 << 32"), "", eitherLimit},
		{"dict removal", repeatForever("d = {i: 0 for i in range(5000)}", "k = d.keys()[0]; d[k] = d.pop(k)"), "", stepLimit},
		{"dict union", repeatForever("d = {i: 0 for i in range(5000)}", "d | d"), "", memoryLimit},

		{"deep arguments", wrapBody("pass"), strings.Repeat("[", 5000) + strings.Repeat("]", 5000), valueDepth},
		{"unclosed arguments", wrapBody("pass"), strings.Repeat("[", MaxArgumentBytes), "not valid JSON"},
		{"wide arguments", wrapBody("pass"), "[" + strings.Repeat("{},", 340000) + "{}]", eitherLimit},
		{"long arguments", wrapBody("pass"), strings.Repeat(" ", MaxArgumentBytes) + "0", "exceed 1048576"},
		{"escaped strings", repeatForever(`s = json.encode(['\n'] * 1000)`, "json.decode(s)"), "", stepLimit},
		{"reads and writes", repeatForever("ctx.put('w', 'a' * 200000)", "ctx.get('w')"), "", memoryLimit},
		{"timestamp", repeatForever("", "ctx.timestamp"), "", eitherLimit},
		{"large record", wrapBody("ctx.put('w', 'a' * 262145)"), "", "exceeds 262144"},
		{"events", repeatForever("", "ctx.emit('e')"), "", "more than 256 events"},
		{"long message", wrapBody("refuse('é' * 100000)"), "", "éé"},
		{"many keys", "def run_keys(args): return [read(str(i)) for i in range(2049)]\ndef run(ctx, args): pass", "", "more than 2048 distinct keys"},
		{"long key", wrapBody("read('a' * 1025)"), "", "outside 1..1024"},

		{"top-level loop", "def f():\n  while True: pass\nf()", "", stepLimit},
		{"top-level memory", "x = 'a' * 1048576", "", memoryLimit},
		{"global shared", "def f(x, n): return f((x, x), n - 1) if n else x\nx = f(0, 50)", "", stepLimit},
		{"global cyclic closure", "def f():\n  def g(): return g\n  return g\nx = f()", "", valueDepth},
		{"load", "load('other.star', 'x')", "", "lacks the library"},
		{"long source", strings.Repeat("#", MaxSourceBytes+1), "", "at most 131072 bytes"},
		{"deep parentheses", "x = " + strings.Repeat("(", 60000) + strings.Repeat(")", 60000), "", "nesting"},
		{"deep unary", "x = " + strings.Repeat("-", 120000) + "1", "", "nesting"},
		{"long sum", "x = 1" + strings.Repeat("+1", 60000), "", "nested more than 200"},
		{"long call chain", "x = len" + strings.Repeat("()", 60000), "", "nested more than 200"},
		{"long elif chain", wrapBody("if 0: pass" + strings.Repeat("\nelif 0: pass", 7000)), "", "nested more than 200"},
		{"nested lambdas", "x = " + strings.Repeat("lambda: ", 9) + "0", "", "nested more than 8"},
		{"many clauses", "x = [0 " + strings.Repeat("for a in [0] ", 9) + "]", "", "more than 8 clauses"},
		{"many parameters", "def f(" + joinNumbered("p%d,", 33) + "): pass", "", "more than 32 parameters"},
		{"many undefined names", joinNumbered("a%d=b%[1]d\n", 10000), "", "undefined: b0"},
		{"wide assignment", repeatForever("", strings.Repeat("a,", 30000)+"a = "+strings.Repeat("0,", 30000)+"0"), "", eitherLimit},
		{"many branches", wrapBody(strings.Repeat("if args: pass\n", 7000) + "fail('end')"), "", "end"},
		{"long name", strings.Repeat("a", 65) + " = 0", "", "longer than 64"},
		{"non-ASCII name", "é = 0", "", "not ASCII"},
		{"many prefixes", "PROTECTED_PREFIXES = ['a'] * 33", "", "at most 32"},
	}
}

func (c hostileCase) getArguments() string {
	if c.arguments == "" {
		return "null"
	}
	return c.arguments
}

func measureAllocation(work func()) (byteCount uint64) {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	work()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

func TestHostileContractsEndWithinLimits(t *testing.T) {
	require.SkipIfShort(t)
	for _, c := range listHostileCases() {
		var failure *Error
		byteCount := measureAllocation(func() { _, failure, _ = runSource(c.source, c.getArguments()) })
		if failure == nil || !strings.Contains(failure.Message, c.expectedError) || len(failure.Message) > MaxMessageBytes {
			t.Errorf("%s: got %v, expected an error with %q", c.name, failure, c.expectedError)
		}
		if byteCount > maxAllocatedBytes {
			t.Errorf("%s: allocated %d bytes, more than %d", c.name, byteCount, maxAllocatedBytes)
		}
	}
}

// BenchmarkHostileContracts shows the longest time that a call can take.
func BenchmarkHostileContracts(b *testing.B) {
	for _, c := range listHostileCases() {
		b.Run(c.name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				_, _, _ = runSource(c.source, c.getArguments())
			}
		})
	}
}

func TestBudgetIsExact(t *testing.T) {
	for _, body := range standardBodies {
		_, _, stepCount := runSource(wrapBody(body), "null")
		program := compileProgram(t, wrapBody(body))
		if _, _, failure := program.Run(newCall("null"), &Budget{Steps: stepCount}); failure != nil {
			t.Errorf("%s: failed with the %d steps that it used before: %v", body, stepCount, failure)
		}
		if _, _, failure := program.Run(newCall("null"), &Budget{Steps: stepCount - 1}); failure == nil || failure.Kind != KindStepLimit {
			t.Errorf("%s: got %v with one step too few", body, failure)
		}
	}
}

func FuzzContract(f *testing.F) {
	for _, body := range standardBodies {
		f.Add(wrapBody(body), `{"a":[1,2.5,"x"]}`)
	}
	f.Add(wrapBody("ctx.put_json('w', args)\nctx.emit('e', ctx.get_json('w'))\nreturn sorted(args)"), `["b","a"]`)
	f.Fuzz(func(t *testing.T, source, arguments string) {
		output, failure, stepCount := runSource(source, arguments)
		if strings.Contains(output, internalErrorMessage) && failure != nil || failure == nil && !json.Valid([]byte(output)) {
			t.Fatalf("got %s", output)
		}
		if secondOutput, _, secondCount := runSource(source, arguments); secondOutput != output || secondCount != stepCount {
			t.Fatalf("got %q in %d steps, then %q in %d", output, stepCount, secondOutput, secondCount)
		}
	})
}

// TestFunctionsAcceptAnyOperands gives every function, method and operator each combination of awkward values.
func TestFunctionsAcceptAnyOperands(t *testing.T) {
	require.SkipIfShort(t)
	const values = "[None, True, 0, -1, 2147483647, 1 << 200, -0.5, '', 'a%s{}', 'é'[0], [], [[1, 2]], ('a', 'b'), {}, {'a': 0}, len, ctx, json, write('w')]"
	const valueCount = 19
	expressions := []string{"a[b]", "a[b:c]", "a[::b]", "-a", "~a", "{a: b}", "a(b)", "a.time", "a < 0", "a == 'a'"}
	for _, operator := range strings.Fields("+ - * / // % & | ^ << >> == < in") {
		expressions = append(expressions, "a "+operator+" b")
	}
	for name, value := range predeclared {
		switch value.(type) {
		case *method:
			expressions = append(expressions, "a"+name+"()", "a"+name+"(b)", "a"+name+"(b, c)")
		case *function:
			if !strings.HasPrefix(name, operatorPrefix) {
				expressions = append(expressions, name+"(a)", name+"(a, b)", name+"(c, b, a)")
			}
		}
	}
	for _, expression := range expressions {
		program := compileProgram(t, wrapBody("a, b, c = ["+values+"[i] for i in args]\nreturn "+expression))
		for combination := range valueCount * valueCount {
			a, b := combination%valueCount, combination/valueCount
			arguments := fmt.Sprintf("[%d,%d,%d]", a, b, (a+3*b)%valueCount)
			if _, _, failure := program.Run(newCall(arguments), &Budget{Steps: MaxSteps}); failure != nil && failure.Message == internalErrorMessage {
				t.Fatalf("%s with the values at %s: %v", expression, arguments, failure)
			}
		}
	}
}
