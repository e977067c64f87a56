package importer

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
)

// csvReader separates the records of a file, which may be several concatenated exports, from its other rows. A row that
// fits the header is a record inside a table. At a table's edge it could be a title or a footer too, and the user decides.
type csvReader struct {
	*table
	lineSelection
	visit     visitFunc
	report    *skipReport
	footer    footerDetector
	keyShapes keyShapeDetectors
	widths    widthDetector
	// titles holds the skipped rows above the first header, and titleCellCounts their numbers of nonempty cells.
	titles          map[string]bool
	titleCellCounts []int
	// keyOnlyTitleLine is the line of a skipped title that would be a record with only its key, or 0.
	keyOnlyTitleLine int
	// repeatedTitleLine is the line of a repeated title that no header has followed yet, or 0.
	repeatedTitleLine int
	// titleShapedLine is the line of the last record if it has as many cells as a title or starts an export, and otherwise 0.
	titleShapedLine int
	lastLine        int
	// hasTableRecord covers only the rows since the last header.
	hasRecord, hasTableRecord bool
	key, value                []byte
}

func (o Options) readCSV(text *textReader, selection lineSelection, report *skipReport, visit visitFunc) error {
	t, preamble, err := o.readHeader(text, selection.skipped)
	if err != nil {
		return err
	}
	if selection.records.hasLine(t.headerLine) {
		return fmt.Errorf("--record-lines includes line %d, which is the header; select another with --header-line", t.headerLine)
	}
	r := &csvReader{
		table: t, lineSelection: selection, visit: visit, report: report, footer: newFooterDetector(t), titles: map[string]bool{}, lastLine: t.headerLine,
	}
	if err := r.readPreamble(text, preamble); err != nil {
		return err
	}
	if err := text.scanRows(t.firstRowLine, t.parser.splitRow, r.readRow); err != nil {
		return err
	}
	for _, lines := range slices.Concat(selection.skipped, selection.records) {
		if lines.first > r.lastLine {
			return fmt.Errorf("a flag selects line %d, but the last row starts on line %d", lines.first, r.lastLine)
		}
	}
	return cmp.Or(r.checkNoTitle(r.repeatedTitleLine), r.checkNoFooter())
}

// readPreamble reads the rows above the header. Sorting a file with its header leaves records there.
func (r *csvReader) readPreamble(text *textReader, preamble []byte) error {
	// ambiguous is the current run of rows that fit the header. It is a title if none has a value and an empty row follows.
	var ambiguous lineRange
	hasValue := countNonemptyCells(r.columns) == 1
	for line := 1; len(preamble) > 0; {
		length, row, err := r.parser.splitRow(preamble, true)
		cellCount := countNonemptyCells(r.parser.cells)
		if err != nil {
			length, row, _ = splitLine(preamble, true) // A title need not be valid CSV.
			cellCount = 1
		}
		isExcelDirective := line == 1 && string(trimLine(row)) == "sep="+string(rune(r.parser.separator))
		fitsHeader := err == nil && !isExcelDirective && r.fitsHeader(r.parser.cells)
		switch {
		case cellCount == 0:
			if r.report.addLine(line); !hasValue && ambiguous.first > 0 {
				r.keyOnlyTitleLine, ambiguous = ambiguous.first, lineRange{}
			}
		case r.records.hasLine(line):
			if err = cmp.Or(err, text.checkDecoding(row)); err == nil {
				err = r.visitRecord(line)
			}
			if err != nil {
				return fmt.Errorf("line %d: %w", line, err)
			}
		default:
			if fitsHeader && r.HeaderLine == 0 && !r.skipped.hasLine(line) {
				ambiguous, hasValue = lineRange{cmp.Or(ambiguous.first, line), line}, hasValue || cellCount > 1
			}
			if r.titles[string(trimLine(row))] = true; fitsHeader && !slices.Contains(r.titleCellCounts, cellCount) {
				r.titleCellCounts = append(r.titleCellCounts, cellCount)
			}
			r.report.addLine(line)
		}
		line, preamble = line+countLineEndings(row), preamble[length:]
	}
	if ambiguous.first > 0 {
		return r.newAmbiguityError(ambiguous, "a title above the header")
	}
	return nil
}

// readRow reads a row below the header, whose cells are in r.parser.
func (r *csvReader) readRow(line int, row []byte) error {
	cells, cellCount := r.parser.cells, countNonemptyCells(r.parser.cells)
	if err := r.checkSelectedRowStarts(r.lastLine, line); err != nil {
		return err
	}
	r.lastLine = line
	switch {
	case cellCount == 0 || r.skipped.hasLine(line):
	case r.records.hasLine(line):
		if err := r.readRecord(line, row, cellCount); err != nil {
			return err
		}
		r.titleShapedLine = 0
		r.footer.acceptRows()
		r.keyShapes.acceptRows()
		return nil
	case slices.EqualFunc(cells, r.columns, matchesName):
		if err := cmp.Or(r.checkNoFooter(), r.checkNoTitle(r.titleShapedLine)); err != nil {
			return err
		}
		r.footer, r.keyShapes, r.repeatedTitleLine, r.hasTableRecord = newFooterDetector(r.table), keyShapeDetectors{}, 0, false
	case r.titles[string(trimLine(row))]:
		r.repeatedTitleLine = line
	case r.parser.hasDittoMarks(row):
		return fmt.Errorf(`a cell that is only " starts a quoted cell with the next rows; replace such ditto marks with their values or, `+
			"if it is one record, pass --record-lines %s%d", r.flagPrefix, line)
	case r.resemblesHeader(cells, cellCount, !r.hasRecord), len(r.columns) == 1 && line <= maxHeaderLine && r.parseHeader(row, line, 0) != nil:
		return fmt.Errorf("%w. If it is the header, pass --header-line %d, and if it starts another table, put that in its own file",
			r.newAmbiguityError(lineRange{line, line}, "a header"), line)
	case !r.hasTableRecord && r.fitsHeader(cells) && hasPlaceholderKey(cells, r.keyIndexes):
		return r.newAmbiguityError(lineRange{line, line}, "the units of the columns")
	default:
		return cmp.Or(r.readRecord(line, row, cellCount), r.checkWidth(line))
	}
	r.report.addLine(line)
	return nil
}

func (r *csvReader) readRecord(line int, row []byte, cellCount int) error {
	if err := r.visitRecord(line); err != nil {
		if !r.fitsHeader(r.parser.cells) {
			return fmt.Errorf("%w; if the row is not a record, pass --skip-lines %s%d", err, r.flagPrefix, line)
		}
		return err
	}
	if r.hasRecord, r.hasTableRecord, r.titleShapedLine = true, true, 0; slices.Contains(r.titleCellCounts, cellCount) || bytes.HasPrefix(row, byteOrderMark) {
		r.titleShapedLine = line
	}
	r.footer.observeRow(line, r.parser.cells, cellCount)
	r.keyShapes.observeRow(line, r.parser.cells, r.keyIndexes)
	if cellCount == 1 && r.keyOnlyTitleLine > 0 {
		return r.checkNoTitle(r.keyOnlyTitleLine) // The table has records of that title's shape.
	}
	return r.checkNoTitle(r.repeatedTitleLine)
}

// widthDetector has the cell counts, with empty cells, of a file's narrowest and widest record.
type widthDetector struct{ minCount, maxCount, widestLine int }

// checkWidth refuses a record with more cells than both the header and another record. An unquoted separator has
// probably shifted its columns, which checkCells misses if the last one is empty.
func (r *csvReader) checkWidth(line int) error {
	w, cellCount := &r.widths, len(r.parser.cells)
	if w.minCount = min(cmp.Or(w.minCount, cellCount), cellCount); cellCount > w.maxCount {
		w.maxCount, w.widestLine = cellCount, line
	}
	if w.maxCount <= max(w.minCount, len(r.columns)) {
		return nil
	}
	return fmt.Errorf("line %d: %w or have shifted columns, since it has %d cells and another record %d; quote any cell that contains %q or, to import it, pass --record-lines %s%[1]d",
		w.widestLine, errAmbiguousRow, w.maxCount, w.minCount, r.parser.separator, r.flagPrefix)
}

func (r *csvReader) visitRecord(line int) (err error) {
	if r.key, r.value, err = r.convertRow(r.parser.cells, r.key[:0], r.value[:0]); err != nil {
		return err
	}
	return r.visit(line, r.key, r.value)
}

// checkNoTitle refuses the possible title on titleLine, unless that is 0.
func (r *csvReader) checkNoTitle(titleLine int) error {
	if titleLine == 0 {
		return nil
	}
	return r.newAmbiguityError(lineRange{titleLine, titleLine}, "a title")
}

func (r *csvReader) checkNoFooter() error {
	const alternatives = "a total, footer or title"
	switch lines, found := r.keyShapes.findFooter(); {
	case r.footer.hasFooter():
		return r.newAmbiguityError(r.footer.lines, alternatives)
	case found:
		return r.newAmbiguityError(lines, alternatives)
	}
	return nil
}

// fitsHeader reports whether cells has the shape of a record: the header's columns, and a key.
func (t *table) fitsHeader(cells [][]byte) bool {
	return t.checkCells(cells) == nil && !slices.ContainsFunc(t.keyIndexes, func(index int) bool { return len(bytes.TrimSpace(cells[index])) == 0 })
}

func (t *table) checkCells(cells [][]byte) error {
	for index := range max(len(cells), len(t.columns)) {
		switch isNamed := index < len(t.columns) && len(t.columns[index]) > 0; {
		case isNamed && index >= len(cells):
			return fmt.Errorf("the row ends before column %q", t.columns[index])
		case index >= len(cells):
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
	if slices.ContainsFunc(cells, func(cell []byte) bool { return !utf8.Valid(cell) }) {
		return nil, nil, errors.New("the text is not UTF-8; pass its --encoding, such as windows-1252")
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
