package script

import (
	"fmt"
	"slices"
	"strings"
)

// maxMisspellingDistance is the most edits by which a variable's name counts as a misspelled declaration.
const maxMisspellingDistance = 3

// CheckDeclarations returns an error if the program lacks a list of prefixes, and has a variable that seems meant as that list.
// Only clients call it, so its result is no rule of execution.
func (p *Program) CheckDeclarations() error {
	for _, expected := range []string{prefixesVariable, purgeableVariable} {
		if slices.Contains(p.variableNames, expected) {
			continue
		}
		for _, name := range p.variableNames {
			upperName := strings.ToUpper(name)
			// A name such as PROTECTED_KEYS is an ordinary constant if the source uses it.
			if computeEditDistance(upperName, expected) <= maxMisspellingDistance || strings.HasPrefix(upperName, expected[:5]) && strings.Count(p.source, name) == 1 {
				return fmt.Errorf("%s: the variable %s has no effect; rename it to %s, or add %s = []", p.fileName, name, expected, expected)
			}
		}
	}
	return nil
}

// computeEditDistance returns the Levenshtein distance between the bytes of a and b.
func computeEditDistance(a, b string) int {
	distances := make([]int, len(b)+1)
	for index := range distances {
		distances[index] = index
	}
	for row := range len(a) {
		diagonal := distances[0]
		distances[0] = row + 1
		for column := range len(b) {
			if a[row] != b[column] {
				diagonal++
			}
			diagonal, distances[column+1] = distances[column+1], min(diagonal, distances[column]+1, distances[column+1]+1)
		}
	}
	return distances[len(b)]
}
