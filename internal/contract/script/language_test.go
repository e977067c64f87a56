package script

import (
	"reflect"
	"strings"
	"sync"
	"testing"

	starlarkjson "go.starlark.net/lib/json"
	"go.starlark.net/starlark"
	"go.starlark.net/syntax"
)

// standardBodies use only what contracts share with standard Starlark.
var standardBodies = []string{
	"return [1 + 2, 7 - 9, 6 * 7, -7 // 2, -7 % 3, 7 / 2, 1 << 70, (1 << 70) >> 68, 6 & 3, 6 | 3, 6 ^ 3, ~5, +1, 2 * 1.5, 7.5 // 2]",
	"return [1 < 2, 2 <= 1, 1 == 1.0, 1.5 > 1, 1 >= 1.5, 1 << 80 > 1 << 79, 'a' < 'b', (1, 'b') > (1, 'a'), [1] < [1, 0], False < True]",
	"return [x == 0 for x in [0, 0.0, '', None, [], {}]] + [x != 'a' for x in ['a', 'b', 1]] + [-0.5 < 0, 1 << 70 > 0, 'b' >= 'a']",
	"return [None == None, [1, [2]] == [1, [2]], [1] == (1,), {'a': 1, 'b': 2} == {'b': 2, 'a': 1}, {'a': 1} != {'a': 2}, 1 == '1', len == len]",
	"return ['a' + 'b', 'ab' * 2, 2 * [1], (1,) * 0, [1] + [2], (1,) + (2,), 'x' * -1]",
	"return ['b' in 'abc', 2 in [1, 2], 3 not in (1, 2), 'a' in {'a': 1}, 1 in {'a': 1}, 1 in {1: 2}, 0 or 'x', 1 and [], not {}]",
	"x = [1, 2, 3, 4]\nreturn [x[1:], x[::-1], x[-1], 'hello'[1:4], 'hello'[::2], (1, 2)[:1], 'abc'[1]]",
	"x = [1]\ny = x\nx += (2,)\nx += x\nn = 7\nn -= 1\nn *= 2\nn //= 5\nn <<= 3\nn %= 7\nn |= 8\nn ^= 1\nn &= 15\nn >>= 1\nn /= 2\nreturn [y, n]",
	"calls = []\ndef key():\n  calls.append(1)\n  return 'a'\nd = {'a': 1}\nd[key()] += 2\n(d['a']) *= 2\nreturn [d, calls]",
	"d = {'a': 1}\ne = d\nd |= {'b': 2}\nreturn [e, d | {'a': 3}, d]",
	"a, b, x = 1, 2, [0, 0]\na, b = b, a\ni, x[i] = 1, a\nreturn [a, b, x]",
	"a, (b, [c]) = 1, (2, [3])\nreturn [a, b, c]",
	"return [[x * y for x in range(4) if x for y in range(x)], {str(x): x for x in [1, 2, 1]}, [k for k in {'a': 1, 'b': 2}]]",
	"total = 0\nfor i in range(10):\n  if i == 2:\n    continue\n  elif i > 5:\n    break\n  total += i\nwhile total < 20:\n  total += 1\nreturn total",
	"def f(a, b = [2], c = 3):\n  return lambda d = 0: [a, b, c, d]\nreturn [f(1, c = 4)(), f(a = 0)(5), (lambda: 0)()]",
	"def f(n):\n  return n * f(n - 1) if n else 1\nreturn f(30)",
	"return [list(range(2, 9, 3)), list(range(5, 0, -2)), list(range(3, 1)), list(range(1, 3, -1)), list(), tuple([1]), reversed([1, 2])]",
	"return [enumerate(['a']), zip([1, 2], 'a b c'.split(' ')), any([0, 1]), all([0, 1]), all([]), min(3, 1, 2), max([1, 3]), abs(-2), abs(-1.5)]",
	"x = [(i * 7 % 5, i) for i in range(23)]\nreturn [sorted(x), sorted(x, key = lambda p: p[0]), sorted(x, key = lambda p: p[0], reverse = True)]",
	"return [int('-12'), int('ff', 16), int(2.9), int(True), int('1' * 40), float('1.5'), float(2), bool(''), str(1), str(None), str(True), str(1.0), len('é')]",
	"return [type(x) for x in [None, True, 1, 1.0, '', [], (), {}, lambda: 0]]",
	"x = [1, 2]\nx.append(3)\nx.extend((4, 5))\nx.insert(0, 0)\nx.remove(2)\nreturn [x.pop(), x.pop(1), x.index(4), x]",
	"d = {str(i): i for i in range(12)}\nd.update([('x', 1)])\nreturn [d.pop('3'), d.pop('3', None), d.get('11'), d.get('y', 0), d.setdefault('z', 2), d.setdefault('z'), d.keys(), d.values(), d.items(), d['4']]",
	"d = {'a': 0}\nd[5] = 1\nd[1 << 40] = 2\nreturn [d.pop(5), d[1 << 40], d['a'], len(dict(d)), dict([('k', 1)]), dict()]",
	"s = ' a-B-c '\nreturn [s.find('-'), s.rfind('-'), s.find('z'), s.count('-'), s.strip(), s.lstrip(), s.rstrip(' c'), s.lower(), s.upper(), s.replace('-', '+'), 'ab'.replace('', '.')]",
	"s = 'a-b-c'\nreturn [s.split('-'), s.split('-', 1), s.partition('-'), s.rpartition('-'), s.partition('z'), s.rpartition('z'), '+'.join(['a', 'b']), list(s.elems())]",
	"s = 'ab1'\nreturn [s.startswith('a'), s.endswith(('x', '1')), s.removeprefix('a'), s.removesuffix('x'), s.isalnum(), s.isalpha(), '12'.isdigit(), ''.isdigit()]",
	"return ['%s=%d%% %r' % ('a', 1, 'b'), '%s' % 1, '{}{{}}{}'.format('a', 2)]",
	`return json.decode(' {"a" : [1, -2.5, 1e3, true, false, null, "x\\n\\u00e9\\"", {}, []], "b": 123456789012345678901234567890} ')`,
	`return json.decode(json.encode({"q\"\\\n\x01é": (1, 2.0, None)}))`,
}

func TestDialectAgreesWithStandardStarlark(t *testing.T) {
	for _, body := range standardBodies {
		output, failure, _ := runSource(wrapBody(body), "null")
		if failure != nil {
			t.Errorf("%s: %v", body, failure)
			continue
		}
		source := wrapBody(body) + "expected, actual = json.decode(json.encode(run(None, None))), json.decode(output)"
		globals, err := starlark.ExecFileOptions(&syntax.FileOptions{While: true, Recursion: true}, &starlark.Thread{}, "standard.star", source,
			starlark.StringDict{"json": starlarkjson.Module, "output": starlark.String(output), "read": starlark.None, "write": starlark.None})
		if err != nil {
			t.Fatalf("%s: %v", body, err)
		}
		if areEqual, _ := starlark.Equal(globals["actual"], globals["expected"]); !areEqual {
			t.Errorf("%s:\n     got %s\nexpected %s", body, globals["actual"], globals["expected"])
		}
	}
}

// Replies hold these texts, so a change, in the interpreter too, changes the results of transactions.
func TestOutputsAndErrors(t *testing.T) {
	for body, expected := range map[string]string{
		"return [ctx.company, ctx.client, ctx.role, ctx.collection, ctx.position]": `["maker","app","clerk","maker",9]`,
		"return [ctx.time, ctx.time_ns, ctx.timestamp]":                            `[1893456000,1893456000000000007,"2030-01-01T00:00:00Z"]`,
		"return [ctx.get('w'), ctx.get_json('r', 'maker'), ctx.get('d', 'all')]":   `[null,{"a":[1,2]},"dependency"]`,
		"ctx.put_json('w', {'b': 1, 'a': 2})\nreturn ctx.get('w')":                 `"{\"b\":1,\"a\":2}"`,
		"ctx.put('w', 'x')\nctx.delete('w')\nreturn ctx.get_json('w')":             "null",
		"return [sum([1, 2.5]), str([None, 'é']), sha256('')[:8], 'É'.lower()]":    `[3.5,"[null,\"é\"]","e3b0c442","É"]`,

		"refuse('no ' + args)":             "no argument",
		"fail('bad', [1])":                 "c.star:3:9: in run: fail: bad [1]",
		"return {'a': 1}['é']":             `c.star:3:20: in run: key "\u00e9" not in dict`,
		"return [1][1]":                    "c.star:3:15: in run: list index 1 out of range [-1:0]",
		"return 1 + 'a'":                   "c.star:3:14: in run: unknown binary op: int + string",
		"return 1 // 0":                    "c.star:3:14: in run: floored division by zero",
		"return sorted([1], key = run)":    "c.star:2:1: in run: function run missing 1 argument (args)",
		"sorted([0], lambda x: 1 < None)":  "c.star:3:29: in lambda: cannot order int and NoneType",
		"return args.append(1)":            "c.star:3:23: in run: string has no method append",
		"return args.title()":              "c.star:3:17: no type has a method title",
		"return args.join":                 `c.star:3:17: .join is not a field of ctx; call a method, or index a dict with ["join"]`,
		"return getattr(args, 'join')":     "c.star:3:12: undefined: getattr",
		"return len(*[args])":              "c.star:3:16: *args and **kwargs are not supported",
		"return len()":                     "c.star:3:15: in run: len: missing argument value",
		"return (":                         "c.star:4:1: got outdent, want primary expression",
		"return ctx":                       "c.star:2:1: result of run: a ctx has no JSON encoding",
		"return 'é'[0]":                    "c.star:2:1: result of run: string is not valid UTF-8",
		"ctx.get('other')":                 `c.star:3:12: in run: ctx.get: run_keys does not declare the key "other" in that collection`,
		"ctx.get('d')":                     `c.star:3:12: in run: ctx.get: run_keys does not declare the key "d" in that collection`,
		"ctx.put('r', '')":                 `c.star:3:12: in run: ctx.put: run_keys does not declare write("r")`,
		"ctx.delete('d')":                  `c.star:3:15: in run: ctx.delete: run_keys does not declare write("d")`,
		"json.decode('{\"a\":1,\"a\":2}')": `c.star:3:16: in run: json.decode: duplicate key "a"`,
		"json.decode('{')":                 "c.star:3:16: in run: json.decode: text of 1 bytes is not valid JSON in UTF-8",
		"d = {1: 1}\nfor k in d: d.pop(k)": "c.star:4:22: in run: dict.pop: cannot modify a dict during iteration",
	} {
		if output, _, _ := runSource(wrapBody(body), `"argument"`); output != expected {
			t.Errorf("%s:\n     got %s\nexpected %s", body, output, expected)
		}
	}
}

func TestNoStateSurvivesACall(t *testing.T) {
	for _, c := range []struct{ global, mutation string }{
		{"state = []", "state.append(1)"},
		{"state = {'a': ([],)}", "state['a'][0].extend([1])"},
		{"state = [[]]", "x = state[0]\nx += [1]"},
		{"state = {}", "state['a'] = 1"},
		{"state = {'a': 1}", "state.pop('a')"},
		{"state = [1]", "state.pop()"},
		{"def state(x = {}): return x", "state().setdefault('a')"},
		{"state = (lambda x: lambda: x)([0])", "state()[0] = 1"},
		{"state = [lambda: x for x in [{}]]", "state[0]().update({'a': 1})"},
	} {
		if output, _, _ := runSource(wrapBody(c.mutation)+c.global, "null"); !strings.Contains(output, "frozen") {
			t.Errorf("%s; %s: got %s, expected an error about a frozen value", c.global, c.mutation, output)
		}
	}
}

func TestConcurrentCallsShareAProgram(t *testing.T) {
	program := compileProgram(t, wrapBody("return [k for k in table for _ in table[k]]")+"table = {'a': [1, 2], 'b': [3]}")
	var group sync.WaitGroup
	for range 4 {
		group.Go(func() {
			for range 200 {
				if value, _, failure := program.Run(newCall("null"), &Budget{Steps: MaxSteps}); string(value) != `["a","a","b"]` {
					t.Errorf("got %s and %v", value, failure)
				}
			}
		})
	}
	group.Wait()
}

func TestKeysEventsAndPrefixes(t *testing.T) {
	program := compileProgram(t, byteOrderMark+`PROTECTED_PREFIXES = ["b/x", "b/", "a"]
def run_keys(args): return [read("k"), read("k", "all"), read("j", "maker")] + [write(key) for key in args]
def run(ctx, args): ctx.emit("first", args); ctx.emit("second")
def helper_keys(args): pass
`)
	if !reflect.DeepEqual([][]string{program.Functions, program.ProtectedPrefixes}, [][]string{{"run"}, {"a", "b/"}}) {
		t.Errorf("got functions %v and prefixes %v", program.Functions, program.ProtectedPrefixes)
	}
	keys, failure := program.DeclareKeys(newCall(`["k"]`), &Budget{Steps: MaxSteps})
	if !reflect.DeepEqual(keys, []Key{{"", "", "k", true}, {"all", "", "k", false}, {"", "", "j", false}}) {
		t.Errorf("got keys %v and %v", keys, failure)
	}
	_, events, failure := program.Run(newCall(`[ "k" ]`), &Budget{Steps: MaxSteps})
	if !reflect.DeepEqual(events, []Event{{"first", []byte(`["k"]`)}, {"second", []byte("null")}}) {
		t.Errorf("got events %q and %v", events, failure)
	}
	if _, _, failure = program.Run(newCall("[]"), &Budget{Steps: MaxSteps}); failure == nil || !strings.Contains(failure.Message, "declares no write") {
		t.Errorf("an event without a write: got %v", failure)
	}
}
