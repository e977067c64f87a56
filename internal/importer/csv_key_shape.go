package importer

import (
	"bytes"
	"slices"
	"unicode"
)

// minShapedRowCount is how many keys of one shape make a last key without it ambiguous.
const minShapedRowCount = 2

// keyShapeDetector finds the last rows of one table whose keys lack a shape that the keys of all rows above them have.
type keyShapeDetector struct {
	// shapedRowCount counts the first rows. It is -1 once a key without the shape is known to be a record's.
	shapedRowCount int
	// lines has the rowCount rows after those.
	lines    lineRange
	rowCount int
}

// keyShapeDetectors has one for keys with a digit, and one for keys without a space. A row with more cells than a caption has that shape too.
type keyShapeDetectors [2]keyShapeDetector

func (d *keyShapeDetectors) observeRow(line int, cells [][]byte, keyIndexes []int) {
	hasCharacter := func(isMatch func(rune) bool) bool {
		return slices.ContainsFunc(keyIndexes, func(index int) bool { return bytes.ContainsFunc(bytes.TrimSpace(cells[index]), isMatch) })
	}
	d[0].observeKey(line, hasCharacter(unicode.IsDigit))
	d[1].observeKey(line, !hasCharacter(unicode.IsSpace) || countNonemptyCells(cells) > maxCaptionCellCount)
}

// acceptRows counts all rows so far as records.
func (d *keyShapeDetectors) acceptRows() {
	for index := range d {
		d[index].acceptRows()
	}
}

func (d *keyShapeDetectors) findFooter() (_ lineRange, found bool) {
	for _, each := range d {
		if each.shapedRowCount >= minShapedRowCount && each.rowCount > 0 && each.rowCount <= maxFooterRowCount {
			return each.lines, true
		}
	}
	return lineRange{}, false
}

func (d *keyShapeDetector) observeKey(line int, hasShape bool) {
	switch {
	case !hasShape:
		if d.rowCount++; d.rowCount == 1 {
			d.lines.first = line
		}
		d.lines.last = line
	case d.rowCount > 0:
		d.acceptRows()
	case d.shapedRowCount >= 0:
		d.shapedRowCount++
	}
}

func (d *keyShapeDetector) acceptRows() {
	if d.rowCount > 0 {
		d.shapedRowCount = -1
	}
}

// hasPlaceholderKey reports whether the key has only dashes and brackets, as in a row of units such as "-,kg,EUR".
func hasPlaceholderKey(cells [][]byte, keyIndexes []int) bool {
	isOther := func(character rune) bool {
		return !unicode.In(character, unicode.Dash, unicode.Ps, unicode.Pe, unicode.Space)
	}
	return !slices.ContainsFunc(keyIndexes, func(index int) bool { return bytes.ContainsFunc(cells[index], isOther) })
}
