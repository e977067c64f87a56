package script

import (
	"testing"
	"unicode"

	"golang.org/x/text/unicode/rangetable"
)

// The test replaces a global table, so it must not run in parallel with others.
func TestCompileErrorsDoNotDependOnUnicodeVersion(t *testing.T) {
	const letterOfUnicode16 = '\u1c89'
	letter, originalTable := string(letterOfUnicode16), unicode.Letter
	t.Cleanup(func() { unicode.Letter = originalTable })
	for _, table := range []*unicode.RangeTable{originalTable, rangetable.Merge(originalTable, rangetable.New(letterOfUnicode16))} {
		unicode.Letter = table
		for source, expected := range map[string]string{
			"é = 1":                          "c:1:1: name is longer than 64 bytes or not ASCII",
			letter + " = 1":                  "c:1:1: invalid syntax",
			"a" + letter + " = 1":            "c:1:2: invalid syntax",
			"a = '" + letter + "'." + letter: "c:1:9: invalid syntax",
			letter + " = 1\n)":               "c:1:1: invalid syntax",
		} {
			if _, failure := Compile("c", []byte(source), &Budget{Steps: 1e6}); failure == nil || failure.StableMessage != expected {
				t.Errorf("source %q: failure = %#v, expected %q", source, failure, expected)
			}
		}
		output, failure, _ := runSource("# "+letter+"\n"+wrapBody("return '"+letter+"' == '\\u1c89'"), "{}")
		if failure != nil || output != "true" {
			t.Errorf("output = %q and failure = %v for the letter in a string and a comment, expected true", output, failure)
		}
	}
}
