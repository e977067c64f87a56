package importer

import (
	"math"
	"slices"
)

const (
	// maxFooterRowCount is the length above which a run of short rows counts as records.
	maxFooterRowCount = 5
	// maxCaptionCellCount allows a label and a value.
	maxCaptionCellCount = 2
	// sumTolerance is the relative rounding error that a column's sum may have.
	sumTolerance = 1e-9
)

// footerDetector finds the last rows of one table that fit its header but differ in shape from the rows above them.
// Such rows could be a footer, or the title of the next table. A later row of the ordinary shape shows that they are records.
type footerDetector struct {
	*table
	// lines is valid if rowCount is positive.
	lines    lineRange
	rowCount int
	// minCellCount is the minimum of nonempty cells of the rows above lines, and minFooterCellCount includes those rows.
	minCellCount, minFooterCellCount int
	hasSeveralCells                  bool
	sums                             []columnSum
	// totalIndex is the column in which a row of lines holds the total, or -1.
	totalIndex int
}

func newFooterDetector(t *table) footerDetector {
	return footerDetector{table: t, minFooterCellCount: maxColumnCount, sums: make([]columnSum, len(t.columns)), totalIndex: -1}
}

// observeRow takes each row that fits the header.
func (d *footerDetector) observeRow(line int, cells [][]byte, cellCount int) {
	isCaption := cellCount == 1 && d.hasSeveralCells || cellCount <= maxCaptionCellCount && cellCount < d.minCellCount
	isBelowTotal := d.totalIndex >= 0 && parseAmount(cells[d.totalIndex]) == amount{}
	isTotal := false
	for index, cell := range cells[:min(len(cells), len(d.sums))] {
		if len(d.columns[index]) > 0 && !slices.Contains(d.keyIndexes, index) && d.sums[index].addAmount(parseAmount(cell)) {
			isTotal, d.totalIndex = true, index
		}
	}
	if d.rowCount++; d.rowCount == 1 {
		d.lines.first = line
	}
	d.lines.last, d.minFooterCellCount, d.hasSeveralCells = line, min(d.minFooterCellCount, cellCount), d.hasSeveralCells || cellCount > 1
	if !isCaption && !isTotal && !isBelowTotal {
		d.acceptRows()
	} else if isTotal && d.rowCount > maxFooterRowCount {
		d.lines.first, d.rowCount = line, 1
	}
}

// acceptRows counts all rows so far as records.
func (d *footerDetector) acceptRows() {
	d.rowCount, d.minCellCount, d.totalIndex = 0, d.minFooterCellCount, -1
}

func (d *footerDetector) hasFooter() bool { return d.rowCount > 0 && d.rowCount <= maxFooterRowCount }

// amount is a cell's number if its decimal separator is a point, and if it is a comma.
type amount [2]float64

// parseAmount ignores grouping and currency symbols. It returns zero for a cell with an ASCII letter.
func parseAmount(cell []byte) amount {
	digits, sign := 0.0, 1.0
	var divisors amount
	for _, character := range cell {
		switch {
		case character >= '0' && character <= '9':
			digits, divisors = 10*digits+float64(character-'0'), amount{10 * divisors[0], 10 * divisors[1]}
		case character == '.':
			divisors[0] = 1
		case character == ',':
			divisors[1] = 1
		case character == '-' && digits == 0:
			sign = -1
		case character >= 'A' && character <= 'z':
			return amount{}
		}
	}
	return amount{sign * digits / max(divisors[0], 1), sign * digits / max(divisors[1], 1)}
}

// columnSum is the sum of one column's nonzero amounts.
type columnSum struct {
	first, sum  amount
	amountCount int
}

// addAmount reports whether added is the total of at least two earlier amounts. The sequence 1, 2, 3 is not a total.
func (s *columnSum) addAmount(added amount) (isTotal bool) {
	if added == (amount{}) {
		return false
	}
	for index, value := range added {
		isEqual := func(other float64) bool { return math.Abs(value-other) < sumTolerance*math.Abs(value) }
		isTotal = isTotal || isEqual(s.sum[index]) && (s.amountCount > 2 || s.amountCount == 2 && !isEqual(3*s.first[index]))
		s.sum[index] += value
	}
	if s.amountCount++; s.amountCount == 1 {
		s.first = added
	}
	return isTotal
}
