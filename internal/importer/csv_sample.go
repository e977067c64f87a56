package importer

import (
	"bytes"
	"regexp"
	"unicode"
)

var (
	numberPattern = regexp.MustCompile(`\d+`)
	yearPattern   = regexp.MustCompile(`^(19|20)\d\d$`)
)

// recordSample describes the last record that could be no title, total or footer. A row that resembles it is probably
// a record too. The zero value resembles no row.
type recordSample struct {
	key, firstCell []byte
	// cellCount is the number of nonempty cells.
	cellCount int
}

func (s *recordSample) setRecord(key, firstCell []byte, cellCount int) {
	s.key, s.firstCell, s.cellCount = append(s.key[:0], key...), append(s.firstCell[:0], firstCell...), cellCount
}

// isInSeries reports whether key differs from s.key only in its numbers. A year is excluded, since it may name a column.
func (s *recordSample) isInSeries(key []byte) bool {
	return numberPattern.Match(key) && !yearPattern.Match(key) && bytes.Equal(maskNumbers(key), maskNumbers(s.key))
}

// hasKeyFormat reports whether key and s.key have the same sequence of numbers, letter cases and other characters.
func (s *recordSample) hasKeyFormat(key []byte) bool {
	return len(s.key) > 0 && bytes.Equal(bytes.Map(maskLetter, maskNumbers(key)), bytes.Map(maskLetter, maskNumbers(s.key)))
}

// hasMoreWords reports whether firstCell has several words, and more than s.firstCell.
func (s *recordSample) hasMoreWords(firstCell []byte) bool {
	return len(bytes.Fields(firstCell)) > max(len(bytes.Fields(s.firstCell)), 1)
}

func maskNumbers(text []byte) []byte { return numberPattern.ReplaceAllLiteral(text, []byte("0")) }

func maskLetter(character rune) rune {
	switch {
	case unicode.IsUpper(character):
		return 'A'
	case unicode.IsLower(character):
		return 'a'
	}
	return character
}
