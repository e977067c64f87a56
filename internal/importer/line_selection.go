package importer

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
)

// maxReportedRangeCount bounds the line ranges in the report of one file.
const maxReportedRangeCount = 10

// errAmbiguousRow is wrapped by an error that already names its line, which may precede the current one.
var errAmbiguousRow = errors.New("it could be a record")

// lineRange is inclusive.
type lineRange struct{ first, last int }

func (r lineRange) String() string {
	if r.first == r.last {
		return strconv.Itoa(r.first)
	}
	return fmt.Sprintf("%d-%d", r.first, r.last)
}

type lineRanges []lineRange

func (ranges lineRanges) overlapsRange(other lineRange) bool {
	return slices.ContainsFunc(ranges, func(r lineRange) bool { return r.first <= other.last && other.first <= r.last })
}

func (ranges lineRanges) hasLine(line int) bool { return ranges.overlapsRange(lineRange{line, line}) }

// lineSelection holds the rows of one file whose reading the user has chosen.
type lineSelection struct {
	skipped, records lineRanges
	// flagPrefix precedes a range of this file in a flag's value.
	flagPrefix string
}

// selectLines returns the entries of Options.SkipLines and Options.RecordLines for path.
func (f *Files) selectLines(path string) (selection lineSelection, err error) {
	if len(f.Paths) > 1 {
		selection.flagPrefix = path + ":"
	}
	if selection.skipped, err = f.parseRanges(f.SkipLines, path); err != nil {
		return selection, fmt.Errorf("--skip-lines %w", err)
	}
	if selection.records, err = f.parseRanges(f.RecordLines, path); err != nil {
		return selection, fmt.Errorf("--record-lines %w", err)
	}
	if index := slices.IndexFunc(selection.skipped, selection.records.overlapsRange); index >= 0 {
		return selection, fmt.Errorf("--skip-lines %s%s overlaps --record-lines", selection.flagPrefix, selection.skipped[index])
	}
	return selection, nil
}

// parseRanges validates entries of the form [FILE:]FIRST[-LAST], and returns those for path.
func (f *Files) parseRanges(entries []string, path string) (ranges lineRanges, err error) {
	for _, entry := range entries {
		entryPath, lines := path, entry
		if index := strings.LastIndex(entry, ":"); index >= 0 {
			entryPath, lines = entry[:index], entry[index+1:]
		}
		isEntryPath := func(other string) bool { return filepath.Clean(other) == filepath.Clean(entryPath) }
		if lines == entry && len(f.Paths) > 1 || !slices.ContainsFunc(f.Paths, isEntryPath) || f.isJSONLines(entryPath) {
			return nil, fmt.Errorf("%q names none of the imported CSV files, expected FILE:LINE", entry)
		}
		bounds := strings.SplitN(lines, "-", 2)
		first, firstErr := strconv.Atoi(bounds[0])
		last, lastErr := strconv.Atoi(bounds[len(bounds)-1])
		if firstErr != nil || lastErr != nil || first < 1 || last < first {
			return nil, fmt.Errorf("%q is not a line such as 7, or a range such as 7-9", entry)
		}
		if isEntryPath(path) {
			ranges = append(ranges, lineRange{first, last})
		}
	}
	return ranges, nil
}

// checkSelectedRowStarts rejects a range that lies between the first lines of two consecutive rows, and so selects no row.
func (s *lineSelection) checkSelectedRowStarts(previousLine, line int) error {
	if line == previousLine+1 {
		return nil
	}
	for _, lines := range slices.Concat(s.skipped, s.records) {
		if previousLine < lines.first && lines.last < line {
			return fmt.Errorf("a flag selects line %d, which is inside the row that starts on line %d", lines.first, previousLine)
		}
	}
	return nil
}

// newAmbiguityError names the flag for each reading of lines. otherReading is what they could be instead of records.
func (s *lineSelection) newAmbiguityError(lines lineRange, otherReading string) error {
	return fmt.Errorf("line %d: %w or %s; to import it, pass --record-lines %s, and to skip it, --skip-lines %[4]s",
		lines.first, errAmbiguousRow, otherReading, s.flagPrefix+lines.String())
}

// skipReport lists the rows of one file that are neither its header nor records.
type skipReport struct {
	rowCount int
	// ranges ends with one range past maxReportedRangeCount if it is incomplete.
	ranges lineRanges
}

func (r *skipReport) addLine(line int) {
	r.rowCount++
	if count := len(r.ranges); count > 0 && r.ranges[count-1].last == line-1 {
		r.ranges[count-1].last = line
	} else if count <= maxReportedRangeCount {
		r.ranges = append(r.ranges, lineRange{line, line})
	}
}

func (r *skipReport) String() string {
	texts := make([]string, len(r.ranges))
	for index, lines := range r.ranges {
		if texts[index] = lines.String(); index == maxReportedRangeCount {
			texts[index] = "..."
		}
	}
	return fmt.Sprintf("%d (lines: %s)", r.rowCount, strings.Join(texts, ", "))
}
