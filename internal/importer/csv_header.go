package importer

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"unicode/utf8"
)

// maxHeaderLine bounds the titles and notes above a header that Options.HeaderLine does not select.
const maxHeaderLine = 100

// table is the header of a CSV file.
type table struct {
	Options
	parser rowParser
	// The header occupies the lines from headerLine to before firstRowLine, and the bytes from startOffset to endOffset.
	headerLine, firstRowLine, startOffset, endOffset int
	// titles holds the nonempty lines above the header.
	titles map[string]bool
	// titleCells holds the cells of those that are valid CSV.
	titleCells [][][]byte
	// columns has an empty element for a column without a name.
	columns    [][]byte
	keyIndexes []int
	// otherColumns holds the names of the columns outside keyIndexes.
	otherColumns [][]byte
	// valueIndex is -1 if the value is the whole row.
	valueIndex int
}

func matchesName(cell, name []byte) bool { return bytes.EqualFold(bytes.TrimSpace(cell), name) }

func findColumn(cells [][]byte, name []byte) int {
	return slices.IndexFunc(cells, func(cell []byte) bool { return matchesName(cell, name) })
}

// readHeader consumes the text through the header.
func (o Options) readHeader(text *textReader) (*table, error) {
	head, err := text.Peek(maxRowBytes)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	t, err := o.findHeader(head)
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(text.checkDecoding(head[t.startOffset:t.endOffset]), t.checkColumns()); err != nil {
		return nil, fmt.Errorf("line %d: %w", t.headerLine, err)
	}
	if line := t.findRecordAbove(head); line > 0 {
		return nil, fmt.Errorf("line %d: it could be a record, but is above the header; move the header up or, "+
			"to skip the lines above it, pass --header-line %d", line, t.headerLine)
	}
	t.titles = map[string]bool{}
	for _, line := range listNonemptyLines(head[:t.startOffset]) {
		t.titles[string(trimLine(line))] = true
		if _, _, err := t.parser.splitRow(bytes.Clone(line), true); err == nil {
			t.titleCells = append(t.titleCells, slices.Clone(t.parser.cells))
		}
	}
	_, err = text.Discard(t.endOffset)
	return t, err
}

// findRecordAbove returns the line of a row above the header that fills every column or resembles a record, with no empty row
// between the two, or else 0. Sorting a file with its header leaves such rows, which must not be skipped as titles.
func (t *table) findRecordAbove(head []byte) (recordLine int) {
	// A title fills the only column of a table too.
	minCellCount, text := max(2, countNonemptyCells(t.columns)), head[:t.startOffset]
	for line := 1; len(text) > 0 && t.HeaderLine == 0; {
		length, row, err := t.parser.splitRow(text, true)
		cells := t.parser.cells
		switch cellCount := countNonemptyCells(cells); {
		case err != nil:
			length, row, _ = splitLine(text, true) // A title need not be valid CSV.
		case cellCount == 0:
			recordLine = 0
		case recordLine == 0 && t.checkCells(cells) == nil && t.parseHeader(text, line, 0) == nil &&
			(cellCount >= minCellCount || t.resemblesRecordIn(cells, head[t.endOffset:])):
			recordLine = line
		}
		line, text = line+countLineEndings(row), text[length:]
	}
	return recordLine
}

// findHeader returns the first row of head that names every key column, unless a later row shows that it is a title.
func (o Options) findHeader(head []byte) (header *table, err error) {
	for line, offset := 1, 0; line <= cmp.Or(o.HeaderLine, maxHeaderLine) && offset < len(head); line++ {
		if o.HeaderLine == 0 || o.HeaderLine == line {
			if header = o.parseHeader(head, line, offset); header != nil {
				return header.skipTitles(head)
			}
		}
		length, _, _ := splitLine(head[offset:], true)
		offset += length
	}
	subject := fmt.Sprintf("none of its first %d lines is", maxHeaderLine)
	if o.HeaderLine != 0 {
		subject = fmt.Sprintf("--header-line %d is not", o.HeaderLine)
	}
	return nil, fmt.Errorf("%s a header with the columns %q; name the key column with --key, "+
		"or the text encoding with --encoding", subject, o.listKeyColumns())
}

// skipTitles returns t, or a wider header that follows t before any row that could be a record of t.
func (t *table) skipTitles(head []byte) (*table, error) {
	if t.HeaderLine != 0 || t.valueIndex >= 0 {
		return t, nil
	}
	line, hasRecord := t.firstRowLine, false
	for offset := t.endOffset; line <= maxHeaderLine && offset < len(head); {
		switch next := t.parseHeader(head, line, offset); {
		case next == nil:
		case t.ValueColumn == "" &&
			(countNonemptyCells(next.columns) <= countNonemptyCells(t.columns) || !t.resemblesHeader(next.columns, line, t.checkCells(next.columns) != nil)):
		case hasRecord:
			return nil, fmt.Errorf("line %d: %w", line, t.newAmbiguousHeaderError(line))
		default:
			return next.skipTitles(head)
		}
		length, row, err := t.parser.splitRow(head[offset:], true)
		if err != nil {
			length, row, _ = splitLine(head[offset:], true)
		} else if _, _, err := t.convertRow(t.parser.cells, nil, nil); err == nil {
			hasRecord = true
		}
		line, offset = line+countLineEndings(row), offset+length
	}
	return t, nil
}

// parseHeader splits the row at offset with the separator that gives the most columns, among them every key column.
// It returns nil if there is no such separator.
func (o Options) parseHeader(head []byte, line, offset int) (best *table) {
	for _, separator := range []byte(",;\t|") {
		parser := rowParser{separator: separator}
		length, row, err := parser.splitRow(head[offset:], true)
		if err != nil || best != nil && len(parser.cells) <= len(best.columns) {
			continue // A title need not be valid CSV.
		}
		t := &table{Options: o, headerLine: line, startOffset: offset, endOffset: offset + length}
		for _, name := range o.listKeyColumns() {
			t.keyIndexes = append(t.keyIndexes, findColumn(parser.cells, []byte(name)))
		}
		if slices.Contains(t.keyIndexes, -1) {
			continue
		}
		t.firstRowLine = line + countLineEndings(row)
		t.parser = rowParser{separator: separator, isPadded: parser.hasPadding}
		for index, cell := range parser.cells {
			name := bytes.Clone(bytes.TrimSpace(cell))
			if t.columns = append(t.columns, name); len(name) > 0 && !slices.Contains(t.keyIndexes, index) {
				t.otherColumns = append(t.otherColumns, name)
			}
		}
		t.valueIndex = findColumn(t.columns, []byte(cmp.Or(o.ValueColumn, valueColumn)))
		if o.ValueColumn == "" && t.hasOtherColumn() {
			t.valueIndex = -1
		}
		best = t
	}
	return best
}

// hasOtherColumn reports whether a named column is neither a key column nor the value column.
func (t *table) hasOtherColumn() bool {
	for index, column := range t.columns {
		if len(column) > 0 && index != t.valueIndex && !slices.Contains(t.keyIndexes, index) {
			return true
		}
	}
	return false
}

func (t *table) checkColumns() error {
	for index, column := range t.columns {
		if len(column) > 0 && (findColumn(t.columns, column) != index || !utf8.Valid(column)) {
			return fmt.Errorf("the name of column %d is repeated, or is not UTF-8 and needs --encoding", index+1)
		}
	}
	if t.ValueColumn != "" && t.valueIndex < 0 {
		return fmt.Errorf("the header has no column %q", t.ValueColumn)
	}
	return nil
}

// resemblesHeader reports whether cells, a row below the header, could be a header too. A record may mention a key
// column's name in another column, so there the name counts only with a further one, if isHeaderLikely, or near the
// start of the file in a row without digits.
func (t *table) resemblesHeader(cells [][]byte, line int, isHeaderLikely bool) bool {
	isAligned := true
	for _, keyIndex := range t.keyIndexes {
		index := findColumn(cells, t.columns[keyIndex])
		if index < 0 {
			// A later export may have renamed the key column.
			return t.HeaderLine == 0 && len(t.otherColumns) > 1 && hasAllNames(cells, t.otherColumns)
		}
		isAligned = isAligned && index == keyIndex
	}
	hasDigit := func(cell []byte) bool { return bytes.ContainsAny(cell, "0123456789") }
	switch {
	case hasAllNames(cells, t.otherColumns):
		return true
	case hasAnyName(cells, t.otherColumns):
		return isAligned || t.HeaderLine == 0
	case t.HeaderLine != 0 || t.valueIndex >= 0 && findColumn(cells, t.columns[t.valueIndex]) < 0:
		return false
	}
	return isAligned || isHeaderLikely ||
		line <= maxHeaderLine && (!slices.ContainsFunc(cells, hasDigit) || slices.ContainsFunc(t.columns, isLabel))
}

func hasAllNames(cells, names [][]byte) bool {
	return !slices.ContainsFunc(names, func(name []byte) bool { return findColumn(cells, name) < 0 })
}

func hasAnyName(cells, names [][]byte) bool {
	return slices.ContainsFunc(names, func(name []byte) bool { return len(name) > 0 && findColumn(cells, name) >= 0 })
}

// isLabel reports whether cell is like the "Date:" of a title.
func isLabel(cell []byte) bool { return bytes.HasSuffix(bytes.TrimSpace(cell), []byte(":")) }

func (t *table) newAmbiguousHeaderError(line int) error {
	if t.HeaderLine != 0 {
		return errors.New("it repeats the header with other columns or in another order; " +
			"put each table in its own file or, " + recordRemedy)
	}
	return fmt.Errorf("both this line and line %d could be the header; select one with --header-line %[1]d or "+
		"--header-line %d, or put each table in its own file", t.headerLine, line)
}
