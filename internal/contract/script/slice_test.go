package script

import (
	"fmt"
	"strings"
	"testing"
)

func TestSliceIsChargedBeforeItIsBuilt(t *testing.T) {
	for _, global := range []string{"'a' * 1000000", "range(30000)"} {
		program := compileProgram(t, wrapBody("LARGE[::-1]")+"LARGE = "+global)
		var failure *Error
		byteCount := measureAllocation(func() { _, _, failure = program.Run(newCall("null"), &Budget{Steps: 4000}) })
		if failure == nil || failure.Kind != KindStepLimit || byteCount > 100_000 {
			t.Errorf("a slice of %s with 4,000 steps allocates %d bytes, and ends with %v", global, byteCount, failure)
		}
	}
}

// The expected messages and step counts are those of v0.1.0, whose outcome records and step debts contain them.
func TestFailedSlicesHaveTheResultsOfFormat1(t *testing.T) {
	for body, expected := range map[string]string{
		"record = ctx.get('w')\nreturn record[:4]": "1415 4:12: invalid slice operand NoneType",
		"return ctx.get('w')[:4]":                  "1243 3:19: invalid slice operand NoneType",
		"return None[1:]":                          "1159 3:16: invalid slice operand NoneType",
		"return args[::0]":                         "1167 3:12: zero is not a valid slice step",
		"return args['a':]":                        "1175 3:12: invalid start index: got string, want int",
		"return args[:args]":                       "1185 3:18: invalid end index: got list, want int",
		"return (args and args)[:1.5]":             "1271 3:13: invalid end index: got float, want int",
		"return args[1:][::0]":                     "1222 3:16: zero is not a valid slice step",
		"args[::0][0], x = 1, 2":                   "1282 3:5: zero is not a valid slice step",
		"args[0] += None[:]":                       "1257 3:20: invalid slice operand NoneType",
	} {
		budget := Budget{Steps: MaxSteps, UsesFormat1Dialect: true}
		program, failure := Compile("c.star", []byte(wrapBody(body)), &budget)
		if failure != nil {
			t.Fatal(failure)
		}
		_, _, failure = program.Run(newCall("[1,2]"), &budget)
		message := strings.NewReplacer("c.star:", "", ": in run", "").Replace(fmt.Sprint(failure))
		if actual := fmt.Sprint(MaxSteps-budget.Steps, " ", message); actual != expected {
			t.Errorf("%q: got %q, expected %q", body, actual, expected)
		}
	}
}
