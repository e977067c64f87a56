package main

import (
	"reflect"
	"slices"
	"testing"
)

func TestPanicsAreDistinguishedFromAssertions(t *testing.T) {
	const started, failed = "=== RUN   TestA\n--- PASS: TestA (0.00s)\n=== RUN   TestB\n", "--- FAIL: TestB (0.00s)\n"
	const requireFrame = "pinegate.example/cordon/internal/require.Value[...](...)\n"
	assertion, panicked := testResult{[]string{"TestB"}, false}, testResult{[]string{"TestB"}, true}
	for _, test := range []struct {
		output   string
		expected testResult
	}{
		{started + failed, assertion},
		{started + failed + "panic: invalid signature\n" + requireFrame, assertion},
		{started + failed + "panic: runtime error: index out of range\n", panicked},
		{started + "panic: broken invariant\n", panicked},
		{started + "fatal error: stack overflow\n", panicked},
		{started + "panic: test timed out after 10m0s\n", testResult{}},
		{"FAIL\tpinegate.example/cordon/client [build failed]\n", testResult{}},
	} {
		if actual := parseFailures(test.output); !reflect.DeepEqual(actual, test.expected) {
			t.Errorf("parseFailures(%q) = %+v, expected %+v", test.output, actual, test.expected)
		}
	}
}

func TestEveryPanicGuardHasMutation(t *testing.T) {
	for _, check := range panicGuards {
		if !slices.ContainsFunc(mutations, func(m mutation) bool { return m.check == check }) {
			t.Errorf("no mutation has the check %q", check)
		}
	}
}
