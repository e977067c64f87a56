package importer

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
)

const (
	// recordRemedy resolves every ambiguity, because JSON Lines has no titles, headers or footers.
	recordRemedy = "if it is a record, move it to a JSON Lines file"
	footerRemedy = "delete it and any other footer or, if it is a record, move it up or to a JSON Lines file"
)

var footerPattern = regexp.MustCompile(`(?i)^(page \d+( ?(of|/) ?\d+)?$|(printed|exported|generated) (on|at|by)\b|end of report$)`)

var totalLabels = bytes.Split([]byte("total,totals,grand total,sum"), []byte(","))

// rowFilter separates records from the other rows of a file, which may be several concatenated exports.
type rowFilter struct {
	*table
	sample recordSample
	// footerLine is the line of a total or a page footer that only possible footers have followed, and otherwise 0.
	footerLine int
	footerKind string
	// possibleTitleLine is the line of the last record that has one cell or resembles a title. It could be a title of the next
	// export if that export's header is among the next titleRowCount rows.
	possibleTitleLine, titleRowCount int
	// titleLine is the line of a repeated title that no header has followed yet, and otherwise 0.
	titleLine int
	// exportLine is the line of the first nonempty row since the last byte-order mark if it was taken for a record, and otherwise 0.
	exportLine int
	// isExportEmpty means that all rows since a byte-order mark were empty.
	isExportEmpty bool
	// followsSingleCell means that the last record has only a key, in another format than the record before it.
	followsSingleCell, followsEmptyRow, hasRecord bool
}

func (o Options) readCSV(text *textReader, visit visitFunc) error {
	t, err := o.readHeader(text)
	if err != nil {
		return err
	}
	filter := rowFilter{table: t}
	var key, value []byte
	err = text.scanRows(t.firstRowLine, t.parser.splitRow, func(line int, row []byte) error {
		isRecord, err := filter.classifyRow(line, row, t.parser.cells)
		if !isRecord {
			return err
		}
		key, value, err = t.convertRow(t.parser.cells, key[:0], value[:0])
		if err != nil {
			return err
		}
		return visit(line, key, value)
	})
	switch {
	case err != nil:
		return err
	case filter.footerLine > 0:
		return fmt.Errorf("line %d: the last row looks like %s (notes below it do not count); %s",
			filter.footerLine, filter.footerKind, footerRemedy)
	case filter.titleLine > 0:
		return fmt.Errorf("line %d: it repeats a title, but no header follows; delete it or, %s", filter.titleLine, recordRemedy)
	}
	return nil
}

// classifyRow returns false for an empty row, and for a repeated title or header.
func (f *rowFilter) classifyRow(line int, row []byte, cells [][]byte) (isRecord bool, err error) {
	cellCount, isHeader := countNonemptyCells(cells), slices.EqualFunc(cells, f.columns, matchesName)
	followsEmptyRow := f.followsEmptyRow
	f.followsEmptyRow = cellCount == 0
	isHeaderLikely := followsEmptyRow || !f.hasRecord && matchesName(cells[0], f.columns[f.keyIndexes[0]])
	var key []byte
	if index := f.keyIndexes[0]; index < len(cells) {
		key = bytes.TrimSpace(cells[index])
	}
	hasMark := bytes.HasPrefix(row, byteOrderMark)
	startsExport := hasMark || f.isExportEmpty
	f.isExportEmpty = startsExport && cellCount == 0
	if startsExport {
		f.exportLine = 0
	} else if isHeader && f.exportLine > 0 && line-f.exportLine < maxHeaderLine {
		// That row precedes the header of its own export.
		f.possibleTitleLine, f.titleRowCount = f.exportLine, 1
	}
	precedesRecords := startsExport || f.exportLine > 0 && f.titleRowCount > 0 && line-f.exportLine < f.headerLine
	switch {
	case cellCount == 0:
	case f.parser.hasDittoMarks(row):
		return false, errors.New(`a cell that is only " starts a quoted cell with the next rows; ` +
			"replace such ditto marks with their values or, " + recordRemedy)
	case isHeader && f.footerLine > 0:
		return false, fmt.Errorf("line %d, above this repeated header, looks like %s; %s", f.footerLine, f.footerKind, footerRemedy)
	case isHeader && (f.titleRowCount > 0 || f.acceptsNewTitle() && followsEmptyRow && f.followsSingleCell && len(f.titles) == 0):
		return false, fmt.Errorf("line %d, above this repeated header, looks like a title; "+
			"delete it or, if it is a record, delete this header", f.possibleTitleLine)
	case isHeader:
		f.titleLine = 0
	case f.titles[string(trimLine(row))]:
		f.titleLine, f.titleRowCount = line, max(f.titleRowCount-1, 0)
	case f.titleLine > 0:
		return false, fmt.Errorf("expected the header, because line %d repeats a title; delete that line or, %s",
			f.titleLine, recordRemedy)
	case f.resemblesHeader(cells, line, isHeaderLikely) && !f.continuesSeries(key), precedesRecords && hasAnyName(cells, f.columns):
		return false, f.newAmbiguousHeaderError(line)
	default:
		if f.observeRecord(line, key, cells, cellCount); startsExport {
			f.exportLine = line
		}
		return true, nil
	}
	return false, nil
}

// continuesSeries reports whether key shows that its row is a record, even if other cells are column names.
func (f *rowFilter) continuesSeries(key []byte) bool {
	return f.sample.isInSeries(key) && findColumn(f.columns, key) < 0 && !slices.ContainsFunc(f.columns, isLabel)
}

// observeRecord notes whether a row could be a title, a total or a footer, which only the rows below it decide.
func (f *rowFilter) observeRecord(line int, key []byte, cells [][]byte, cellCount int) {
	isNote := len(f.otherColumns) > 0 && (cellCount == 1 && f.sample.hasMoreWords(cells[0]) || isLabel(cells[0]))
	isSparse := cellCount == 1 || cellCount < f.sample.cellCount
	f.hasRecord, f.titleRowCount = true, max(f.titleRowCount-1, 0)
	f.followsSingleCell = cellCount == 1 && len(f.otherColumns) > 0 && !f.sample.hasKeyFormat(key)
	if cellCount == 1 || f.resemblesTitle(cells) {
		f.possibleTitleLine, f.titleRowCount = line, len(f.titles)
	}
	if isNote && f.acceptsNewTitle() {
		f.possibleTitleLine, f.titleRowCount = line, max(len(f.titles), 1)
	}
	switch {
	case findColumn(totalLabels, bytes.Trim(key, " :")) >= 0:
		f.footerLine, f.footerKind = line, "a spreadsheet's total"
	case f.footerLine > 0 && (isLabel(cells[0]) || footerPattern.Match(key)):
	case f.footerLine > 0 && f.sample.cellCount > 0 && (isNote || cellCount < f.sample.cellCount && !f.sample.hasKeyFormat(key)):
		// These rows continue the footer. The weaker signs count only if a record precedes it.
	case isSparse && footerPattern.Match(key) && !f.sample.isInSeries(key):
		f.footerLine, f.footerKind = line, "a page footer"
	default:
		if f.footerLine = 0; !isNote {
			f.sample.setRecord(key, cells[0], cellCount)
		}
	}
}

// acceptsNewTitle reports whether a later export may have a title although the first has none.
func (t *table) acceptsNewTitle() bool { return t.HeaderLine == 0 && len(t.otherColumns) > 0 }

// resemblesTitle reports whether a row starts with the first cell or two words of a title, or is incomplete in the same way as one.
func (t *table) resemblesTitle(cells [][]byte) bool {
	cellCount := countNonemptyCells(cells)
	return slices.ContainsFunc(t.titleCells, func(title [][]byte) bool {
		hasSameShape := cellCount < countNonemptyCells(t.columns) && cellCount == countNonemptyCells(title) &&
			isLabel(cells[0]) == isLabel(title[0])
		for index := range min(len(cells), len(title)) {
			hasSameShape = hasSameShape && (len(cells[index]) == 0) == (len(title[index]) == 0)
		}
		return hasSameShape || len(cells[0]) > 0 && bytes.Equal(selectFirstWords(cells[0]), selectFirstWords(title[0]))
	})
}

// selectFirstWords returns cell up to its second space.
func selectFirstWords(cell []byte) []byte {
	start := bytes.IndexByte(cell, ' ') + 1
	if length := bytes.IndexByte(cell[start:], ' '); length > 0 {
		return cell[:start+length]
	}
	return cell
}

func (t *table) checkCells(cells [][]byte) error {
	for index := range max(len(cells), len(t.columns)) {
		switch isNamed := index < len(t.columns) && len(t.columns[index]) > 0; {
		case isNamed && index >= len(cells):
			return fmt.Errorf("the row ends before column %q", t.columns[index])
		case index >= len(cells):
		case !utf8.Valid(cells[index]):
			return errors.New("the text is not UTF-8; pass its --encoding, such as windows-1252")
		case isNamed || len(bytes.TrimSpace(cells[index])) == 0:
		case index > 0:
			return fmt.Errorf("column %d has no name in the header; name it, or quote any cell that contains %q",
				index+1, t.parser.separator)
		case t.ValueColumn == "" && len(bytes.Trim(cells[index], " 0123456789")) > 0:
			// pandas and R write row numbers in an unnamed first column. To skip anything else would lose data.
			return errors.New("column 1 has no name in the header, and is not a row number; name it")
		}
	}
	return nil
}

func (t *table) convertRow(cells [][]byte, key, value []byte) (_, _ []byte, err error) {
	if err := t.checkCells(cells); err != nil {
		return nil, nil, err
	}
	for index, columnIndex := range t.keyIndexes {
		if key, err = t.appendKeyPart(key, index, bytes.TrimSpace(cells[columnIndex])); err != nil {
			return nil, nil, err
		}
	}
	if t.valueIndex >= 0 {
		return key, append(value, cells[t.valueIndex]...), nil
	}
	separator := byte('{')
	for index, column := range t.columns {
		if len(column) > 0 {
			// Quoting fails only for invalid UTF-8.
			value, _ = jsontext.AppendQuote(append(value, separator), column)
			value, _ = jsontext.AppendQuote(append(value, ':'), cells[index])
			separator = ','
		}
	}
	return key, append(value, '}'), nil
}
