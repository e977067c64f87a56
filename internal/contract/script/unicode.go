package script

import (
	"strings"
	"unicode"

	"go.starlark.net/syntax"
	"golang.org/x/text/unicode/rangetable"
)

// fixedCharacters holds the characters of the Unicode version with which every released format was executed.
var fixedCharacters = rangetable.Assigned("15.0.0")

// parseWithFixedLetters parses source as if no letter had been added to Unicode after fixedCharacters.
// The scanner takes its letters from Go's tables, and the position and kind of a syntax error are part of a signed result.
func parseWithFixedLetters(fileName, source string) (*syntax.File, error) {
	masked := strings.Map(func(character rune) rune {
		if character > unicode.MaxLatin1 && unicode.IsLetter(character) && !unicode.Is(fixedCharacters, character) {
			return unicode.ReplacementChar
		}
		return character
	}, source)
	file, err := dialect.Parse(fileName, masked, 0)
	if err != nil || masked == source {
		return file, err
	}
	// The later letters are only in strings and comments.
	return dialect.Parse(fileName, source, 0)
}
