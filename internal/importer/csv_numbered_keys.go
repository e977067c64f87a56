package importer

import (
	"bytes"
	"slices"
	"unicode"
)

// minNumberedRowCount is how many keys with a digit make a last key without one ambiguous.
const minNumberedRowCount = 2

// numberingDetector finds the last rows of one table whose keys have no digit, if the keys of all rows above them have one.
type numberingDetector struct {
	// numberedRowCount counts the first rows. It is -1 once a key without a digit is known to be a record's.
	numberedRowCount int
	// lines has the rowCount rows after those.
	lines    lineRange
	rowCount int
}

func (d *numberingDetector) observeRow(line int, cells [][]byte, keyIndexes []int) {
	switch isNumbered := slices.ContainsFunc(keyIndexes, func(index int) bool { return bytes.ContainsFunc(cells[index], unicode.IsDigit) }); {
	case !isNumbered:
		if d.rowCount++; d.rowCount == 1 {
			d.lines.first = line
		}
		d.lines.last = line
	case d.rowCount > 0:
		d.acceptRows()
	case d.numberedRowCount >= 0:
		d.numberedRowCount++
	}
}

// acceptRows counts all rows so far as records.
func (d *numberingDetector) acceptRows() {
	if d.rowCount > 0 {
		d.numberedRowCount = -1
	}
}

func (d *numberingDetector) hasFooter() bool {
	return d.numberedRowCount >= minNumberedRowCount && d.rowCount > 0 && d.rowCount <= maxFooterRowCount
}
