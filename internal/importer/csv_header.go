package importer

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"unicode"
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
	// columns has an empty element for a column without a name.
	columns    [][]byte
	keyIndexes []int
	// lowerCaseNames holds the nonempty elements of columns.
	lowerCaseNames map[string]bool
	maxNameBytes   int
	// valueIndex is -1 if the value is the whole row.
	valueIndex int
}

func matchesName(cell, name []byte) bool { return bytes.EqualFold(bytes.TrimSpace(cell), name) }

func findColumn(cells [][]byte, name []byte) int {
	return slices.IndexFunc(cells, func(cell []byte) bool { return matchesName(cell, name) })
}

// readHeader consumes the text through the header, and returns the text above the header too.
func (o Options) readHeader(text *textReader, skippedLines lineRanges) (_ *table, preamble []byte, err error) {
	head, err := text.Peek(maxRowBytes)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, nil, err
	}
	t, err := o.findHeader(head, skippedLines)
	if err != nil {
		return nil, nil, err
	}
	if err := cmp.Or(text.checkDecoding(head[t.startOffset:t.endOffset]), t.checkColumns()); err != nil {
		return nil, nil, fmt.Errorf("line %d: %w", t.headerLine, err)
	}
	preamble = bytes.Clone(head[:t.startOffset])
	_, err = text.Discard(t.endOffset)
	return t, preamble, err
}

// findHeader returns the first row of head that names every key column, unless the next row shows that it is a title.
func (o Options) findHeader(head []byte, skippedLines lineRanges) (*table, error) {
	for line, offset := 1, 0; line <= cmp.Or(o.HeaderLine, maxHeaderLine) && offset < len(head); line++ {
		if (o.HeaderLine == 0 || o.HeaderLine == line) && !skippedLines.hasLine(line) {
			if header := o.parseHeader(head, line, offset); header != nil {
				return header.skipTitle(head), nil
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

// skipTitle returns the next nonempty row if it is a header with more columns than a record of t can fill, and otherwise t.
func (t *table) skipTitle(head []byte) *table {
	for line, offset := t.firstRowLine, t.endOffset; t.HeaderLine == 0 && line <= maxHeaderLine && offset < len(head); {
		length, row, err := t.parser.splitRow(head[offset:], true)
		if err == nil && countNonemptyCells(t.parser.cells) == 0 {
			line, offset = line+countLineEndings(row), offset+length
			continue
		}
		next := t.parseHeader(head, line, offset)
		if next == nil || err == nil && t.fitsHeader(t.parser.cells) && len(t.columns) > 1 || countNonemptyCells(next.columns) <= countNonemptyCells(t.columns) {
			break
		}
		return next.skipTitle(head)
	}
	return t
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
		t := &table{Options: o, headerLine: line, startOffset: offset, endOffset: offset + length, lowerCaseNames: map[string]bool{}}
		for _, name := range o.listKeyColumns() {
			t.keyIndexes = append(t.keyIndexes, findColumn(parser.cells, []byte(name)))
		}
		if slices.Contains(t.keyIndexes, -1) {
			continue
		}
		t.firstRowLine = line + countLineEndings(row)
		t.parser = rowParser{separator: separator, isPadded: parser.hasPadding}
		for _, cell := range parser.cells {
			name := bytes.Clone(bytes.TrimSpace(cell))
			if t.columns = append(t.columns, name); len(name) > 0 {
				t.lowerCaseNames[string(bytes.ToLower(name))], t.maxNameBytes = true, max(t.maxNameBytes, len(name))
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
		return fmt.Errorf("the header has no column %q; check --value, or select another line with --header-line", t.ValueColumn)
	}
	return nil
}

// resemblesHeader reports whether a row below the header could be a header too: if half of its cellCount nonempty cells are
// column names, or if it names the first key column in that column or, as the first row, in any.
func (t *table) resemblesHeader(cells [][]byte, cellCount int, isFirstRow bool) bool {
	nameCount, keyIndex := 0, t.keyIndexes[0]
	for index, cell := range cells {
		if t.isColumnName(bytes.TrimSpace(cell)) {
			if nameCount++; (isFirstRow || index == keyIndex) && matchesName(cell, t.columns[keyIndex]) {
				return true
			}
		}
	}
	return 2*nameCount >= cellCount
}

// isColumnName avoids bytes.ToLower, which would allocate for every cell of the file.
func (t *table) isColumnName(cell []byte) bool {
	if len(cell) > t.maxNameBytes {
		return false
	}
	lowerCase := make([]byte, 0, 64)
	for _, character := range string(cell) {
		lowerCase = utf8.AppendRune(lowerCase, unicode.ToLower(character))
	}
	return t.lowerCaseNames[string(lowerCase)]
}
