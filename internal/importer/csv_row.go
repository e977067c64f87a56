package importer

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
)

// maxColumnCount is the limit of a spreadsheet.
const maxColumnCount = 16384

// doubledLineEnding is a CRLF that was written in text mode on Windows. It contains no empty row.
const doubledLineEnding = "\r\r\n"

var errInvalidQuote = errors.New(`extraneous or missing " in a quoted cell; write a quote inside such a cell as ""`)

var errInnerMark = errors.New("an unquoted cell has a byte-order mark; add a line ending before it if another export " +
	"starts there, and otherwise delete it or quote the cell")

// rowParser splits CSV text into cells. It replaces encoding/csv, which changes a quoted CRLF to LF, ends no row at
// a CR, and accepts a quote in an unquoted cell only in a mode that also accepts an unclosed quote.
type rowParser struct {
	separator byte
	// isPadded drops the spaces before an unquoted cell. Those around a quoted cell are always dropped.
	isPadded bool
	// cells is the last row. It aliases the parsed text.
	cells [][]byte
	// hasPadding means that a space follows a separator of the last row.
	hasPadding bool
	// hasInnerMark means that an unquoted cell of the last row has a byte-order mark.
	hasInnerMark bool
}

// splitRow is a bufio.SplitFunc that yields a row with its line ending, and sets p.cells.
func (p *rowParser) splitRow(data []byte, atEOF bool) (length int, row []byte, err error) {
	if len(data) == 0 {
		return 0, nil, nil
	}
	p.cells, p.hasPadding, p.hasInnerMark = p.cells[:0], false, false
	for rest := bytes.TrimPrefix(data, byteOrderMark); ; rest = rest[1:] {
		var isClosed bool
		rest, isClosed = p.appendCell(rest)
		switch {
		case len(rest) < len(doubledLineEnding) && !atEOF:
			// The next bytes may continue the cell, an escaped quote or a line ending.
			return 0, nil, nil
		case len(p.cells) > maxColumnCount:
			return 0, nil, fmt.Errorf("the row has more than %d columns", maxColumnCount)
		case p.hasInnerMark:
			return 0, nil, errInnerMark
		case !isClosed || len(rest) > 0 && !p.isDelimiter(rest[0]):
			return 0, nil, errInvalidQuote
		case len(rest) == 0 || rest[0] != p.separator:
			endingLength, _, _ := splitLine(rest, true)
			if bytes.HasPrefix(rest, []byte(doubledLineEnding)) {
				endingLength = len(doubledLineEnding)
			}
			length = len(data) - len(rest) + endingLength
			return length, data[:length], nil
		case len(rest) > 1 && rest[1] == ' ':
			p.hasPadding = true
		}
	}
}

// appendCell consumes the cell at the start of text. isClosed is false if text ends inside quotes.
func (p *rowParser) appendCell(text []byte) (rest []byte, isClosed bool) {
	if trimmed := p.skipSpaces(text); len(trimmed) > 0 && trimmed[0] == '"' {
		return p.appendQuotedCell(trimmed[1:])
	} else if p.isPadded {
		text = trimmed
	}
	end := 0
	for end < len(text) && !p.isDelimiter(text[end]) {
		if text[end] == byteOrderMark[0] && bytes.HasPrefix(text[end:], byteOrderMark) {
			p.hasInnerMark = true
		}
		end++
	}
	p.cells = append(p.cells, text[:end])
	return text[end:], true
}

// appendQuotedCell is appendCell for the text after an opening quote.
func (p *rowParser) appendQuotedCell(text []byte) (rest []byte, isClosed bool) {
	for start := 0; ; {
		index := bytes.IndexByte(text[start:], '"')
		if index < 0 {
			return nil, false
		}
		end := start + index
		if end+1 < len(text) && text[end+1] == '"' {
			start = end + 2
			continue
		}
		cell := text[:end]
		if start > 0 {
			cell = bytes.ReplaceAll(cell, []byte(`""`), []byte(`"`))
		}
		p.cells = append(p.cells, cell)
		return p.skipSpaces(text[end+1:]), true
	}
}

// hasDittoMarks reports whether the last row, whose text is row, is also valid as several rows in which two cells are
// only a quote.
func (p *rowParser) hasDittoMarks(row []byte) bool {
	isBetweenMarks := func(cell []byte) bool {
		cell = bytes.Trim(cell, " ")
		return len(cell) > 1 && p.isDelimiter(cell[0]) && p.isDelimiter(cell[len(cell)-1]) && bytes.ContainsAny(cell, "\r\n")
	}
	isIncomplete := func(line []byte) bool { return bytes.Count(line, []byte{p.separator}) < max(len(p.cells)-1, 1) }
	return slices.ContainsFunc(p.cells, isBetweenMarks) && !slices.ContainsFunc(listNonemptyLines(row), isIncomplete)
}

func listNonemptyLines(text []byte) [][]byte {
	return bytes.FieldsFunc(text, func(r rune) bool { return r == '\r' || r == '\n' })
}

func (p *rowParser) isDelimiter(character byte) bool {
	return character == p.separator || character == '\n' || character == '\r'
}

func (p *rowParser) skipSpaces(text []byte) []byte {
	for len(text) > 0 && (text[0] == ' ' || text[0] == '\t') && text[0] != p.separator {
		text = text[1:]
	}
	return text
}

func countNonemptyCells(cells [][]byte) (cellCount int) {
	for _, cell := range cells {
		if len(bytes.TrimSpace(cell)) > 0 {
			cellCount++
		}
	}
	return cellCount
}
