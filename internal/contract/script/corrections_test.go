package script

import (
	"strings"
	"testing"

	starlarkjson "go.starlark.net/lib/json"
	"go.starlark.net/starlark"
)

func TestEdgeCasesAgreeWithStandardStarlark(t *testing.T) {
	const expressions = `range(7, None); range(1, 7, None); list(None); dict(None); tuple(None); [1].pop(None)
		"a b".split(" ", None); " a ".strip(None); "a/b".partition(""); "a/b".rpartition("")
		" a ".strip(""); " a ".lstrip(""); " a ".rstrip(""); abs(-0.0); abs(True); bool(); bool(None); tuple()
		float(); float(True); float(False); float(None)
		list(range(100000000001, 100000000003)); list(range(2147483649, 2147483640, -3)); range(1 << 40, 1 << 40, 0)
		enumerate(["a"], 1); enumerate(["a", "b"], 1 << 40); enumerate([], None)
		"banana".replace("a", "o", 1); "banana".replace("a", "o", 0); "banana".replace("a", "o", -1); "ab".replace("", ".", 9)
		int(11, 2); int("11", None); int("0x12", 16); int("-0X12", 0); int("0b1", 16); int("0o17", 8); int("0x12", 10)
		int("12", 0); int("012", 0); int("00", 0); int("0x", 16); int("0x-1", 16); int("--0x1", 0); int("", 0); int("1_0", 0)
		json.decode("{", None); json.decode("", 1); json.decode("[1]", default = 2)`
	for expression := range strings.FieldsFuncSeq(expressions, func(c rune) bool { return c == ';' || c == '\n' }) {
		actual, failure, _ := runSource(wrapBody("return "+expression), "null")
		expected, err := starlark.EvalOptions(dialect, &starlark.Thread{}, "standard.star", "json.encode("+expression+")",
			starlark.StringDict{"json": starlarkjson.Module})
		if (failure != nil) != (err != nil) || err == nil && starlark.String(actual) != expected || actual == internalErrorMessage {
			t.Errorf("%s: got %s, expected %v with the error %v", expression, actual, expected, err)
		}
	}
}

// v0.1.0 charged for the occurrences before it checked the replacement, and its step debts contain that charge.
func TestFailedReplaceHasTheStepsOfFormat1(t *testing.T) {
	source := []byte(wrapBody("args.replace('a', None)"))
	program, failure := Compile("c.star", source, &Budget{Steps: MaxSteps, UsesFormat1Dialect: true})
	if failure != nil {
		t.Fatal(failure)
	}
	countSteps := func(arguments string) int {
		budget := Budget{Steps: MaxSteps}
		if _, _, failure := program.Run(newCall(arguments), &budget); failure == nil {
			t.Fatalf("the call with %s applied", arguments)
		}
		return MaxSteps - budget.Steps
	}
	if stepCount := countSteps(`"aaa"`) - countSteps(`"bbb"`); stepCount != 6 {
		t.Errorf("3 occurrences cost %d steps, expected 6", stepCount)
	}
}
