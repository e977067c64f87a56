package script

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
)

// expressionForms has E for each operand.
var expressionForms = []string{
	"(E + E)", "(E - E)", "(E * E)", "(E % E)", "(E // E)", "(E < E)", "(E == E)", "(E == 0)", "(E in E)", "(-E)", "(not E)", "(E and E)", "(E or E)",
	"(E if E else E)", "E[E]", "E[E:E]", "'abc'[1:'x']", "[E, E]", "(E, E)", "{'k': E}", "[E for a in E if E]", "{str(a): E for a, b in enumerate(E)}",
	"len(E)", "int(E)", "int(E, base = E)", "int()", "str(E)", "min(E, E, E)", "max(E)", "list(E)", "range(E)", "sorted(E, lambda a: E)", "(lambda b: E)(E)",
	"E.append(E)", "E.get(E)", "E.elems()", "ctx.get_json('r')", "ctx.put_json('w', E)", "ctx.position", "helper(E)", "recurse(E)", "abs(E)", "refuse(str(E))", "E(E)",
}

func generateExpression(random *rand.Rand, depth int) string {
	leaves := []string{"0", "1", "2", "3", "70", "2147483647", "1.5", "'12'", "'%d'", "None", "a", "a", "b", "b", "items", "items", "unset"}
	if depth == 0 || random.IntN(4) == 0 {
		return "(" + leaves[random.IntN(len(leaves))] + ")"
	}
	parts := strings.Split(expressionForms[random.IntN(len(expressionForms))], "E")
	for index := range len(parts) - 1 {
		parts[index] += generateExpression(random, depth-1)
	}
	return strings.Join(parts, "")
}

func generateSource(random *rand.Rand) string {
	statements := []string{
		"a = E", "a += E", "items[E] += E", "a, b = E, E", "a, b = E", "if E:\n    b = E", "for a in E:\n    b += E", "while E:\n    E\n    break",
		"def inner(b = E): return E\na = inner()", "abs = lambda a: E", "E",
	}
	body := "a, b, items = 1, 2, [3, 4]\n"
	for range 1 + random.IntN(3) {
		body += statements[random.IntN(len(statements))] + "\n"
	}
	parts := strings.Split(body+"return [a, b, items]\nunset = 0", "E")
	for index := range len(parts) - 1 {
		parts[index] += generateExpression(random, random.IntN(4))
	}
	return "def helper(a): return a + 1\ndef recurse(a): return a and 1 + recurse(a - 1)\n" + wrapBody(strings.Join(parts, ""))
}

func TestDirectCallsChangeNoResultChargeOrPosition(t *testing.T) {
	random, appliedCount, directCallCount := rand.New(rand.NewPCG(1, 2)), 0, 0
	for range 10_000 {
		source, maxSteps := generateSource(random), []int{20_000, 200 + random.IntN(400)}[random.IntN(2)]
		var outcomes [2]string
		for index := range outcomes {
			compileBudget, budget := Budget{Steps: MaxSteps, omitsDirectCalls: index == 0}, Budget{Steps: maxSteps}
			program, failure := Compile("c.star", []byte(source), &compileBudget)
			var value []byte
			if failure == nil {
				value, _, failure = program.Run(newCall("null"), &budget)
				directCallCount += len(program.directCalls)
			}
			if outcomes[index] = fmt.Sprintf("%s %#v %d %d", value, failure, compileBudget.Steps, budget.Steps); failure == nil {
				appliedCount += index
			}
		}
		if outcomes[0] != outcomes[1] {
			t.Fatalf("%s\ngives %s\nand with direct calls %s", source, outcomes[0], outcomes[1])
		}
	}
	if appliedCount < 1000 || directCallCount < 10_000 {
		t.Errorf("only %d calls applied, with %d direct calls", appliedCount, directCallCount)
	}
}
