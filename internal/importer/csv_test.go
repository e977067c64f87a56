package importer

import (
	"bufio"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"pgregory.net/rapid"
)

func TestHeaderLineResolvesAnAmbiguousHeader(t *testing.T) {
	for headerLine, expected := range map[int]string{
		1:  `Lot={"Lot":"Lot","2027":"Qty"}` + "\n" + `A1={"Lot":"A1","2027":"5"}` + "\n",
		2:  `A1={"Lot":"A1","Qty":"5"}` + "\n",
		3:  "",
		-1: "",
	} {
		options := Options{KeyColumns: []string{"lot"}, HeaderLine: headerLine}
		if headerLine == 1 {
			options.RecordLines = []string{"2"}
		}
		records, err := readRecords(writeFiles(t, options, "a.csv", "Lot,2027\nLot,Qty\nA1,5\n"))
		if records != expected || (err != nil) != (expected == "") {
			t.Errorf("header line %d gives the records %q and the error %v, expected %q", headerLine, records, err, expected)
		}
	}
}

// Reading one byte at a time puts a buffer boundary at every offset.
func TestRowsRoundTripAcrossBufferBoundaries(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		cellGenerator := rapid.StringOfN(rapid.RuneFrom([]rune("aé ,\"\r\n")), 0, 5, -1)
		expected := rapid.SliceOf(rapid.SliceOfN(cellGenerator, 2, 4)).Draw(t, "rows")
		var text strings.Builder
		for _, row := range expected {
			cells := slices.Clone(row)
			for index, cell := range cells {
				needsQuotes := strings.ContainsAny(cell, ",\r\n") || strings.HasPrefix(strings.TrimSpace(cell), `"`)
				if needsQuotes || rapid.Bool().Draw(t, "isQuoted") {
					cells[index] = `"` + strings.ReplaceAll(cell, `"`, `""`) + `"`
				}
			}
			text.WriteString(strings.Join(cells, ",") + rapid.SampledFrom([]string{"\n", "\r", "\r\n"}).Draw(t, "ending"))
		}
		parser := rowParser{separator: ','}
		scanner := bufio.NewScanner(iotest.OneByteReader(strings.NewReader(text.String())))
		scanner.Split(parser.splitRow)
		var actual [][]string
		for scanner.Scan() {
			var row []string
			for _, cell := range parser.cells {
				row = append(row, string(cell))
			}
			actual = append(actual, row)
		}
		if scanner.Err() != nil || !slices.EqualFunc(actual, expected, slices.Equal) {
			t.Fatalf("%q has the rows %q and the error %v, expected %q", &text, actual, scanner.Err(), expected)
		}
	})
}

func TestExportsThatDifferAreRefused(t *testing.T) {
	for _, test := range []struct{ valueColumn, content, expected string }{
		{"status", "lot,state\nA,ok\nlot,status,site\nB,ok,Basel\n", `line 1: the header has no column "status"`},
		{"", "In Basel,,\nDate:,1,\n\nlot,a,b\nA,1,2\nIn Lyon,,\nDate:,2,\n\nlot,a,b\nB,1,2\n", "line 1: it could be a record or a title"},
		{"qty", "lot,qty,price\nA,1,500\nlot,price,quantity\nB,700,2\n", "line 3: it could be a record or a header"},
		{"", "lot,qty,price\nA,1,500\nLot no.,price,qty\nB,700,2\n", "line 3: it could be a record or a header"},
		{"", "lot,qty\nA,1\n\uFEFFLot no.,qty\nB,2\n", "line 3: it could be a record or a header"},
		{"", "lot,qty,site\nA,1,x\nQ1,lot,site\n2,B,y\n", "line 3: it could be a record or a header"},
		{"", "Report,Stock,Lot\n,,\nSite,Lot,Stock 2027\nBasel,A,1\n", "line 3: it could be a record or a header"},
		{"", "Sorted by,Lot\nLot,Stock 2027\nA,1\n", "line 2: it could be a record or a header"},
		{"", "Sorted by:,Lot\nYear:,2027\nLot,Stock 2027\nA,1\n", "line 3: it could be a record or a header"},
		{"qty", "Stock\nlot,qty\nA,1\uFEFFStock\nlot,qty\nB,2", "line 3: an unquoted cell has a byte-order mark"},
		{"", "lot,qty\nA,1\nB,4\nTotal,5\n,\nExported on Friday,\nBy:,Ada\n", "--skip-lines 4-7"},
		{"", "lot\tsite\nA\tBasel\nB\t\"\nC\tLyon\nD\t\"\n", "line 3: a cell that is only"},
		{"", "lot,qty\nA,1\nLyon,\n,\nlot,qty\nB,2\n", "line 3: it could be a record or a total, footer or title"},
		{"", "lot,qty\nA,1\nPage 1 of 2,\nlot,qty\nB,2\n", "line 3: it could be a record or a total, footer or title"},
		{"", "Stock in Lyon,1\n\nlot,qty\nA,1\nStock in Paris,2\n\nlot,qty\nB,1\n", "line 1: it could be a record or a title"},
		{"", "Date:,1\n\nlot,qty\nA,1\nDate:,2\n\nlot,qty\nB,1\n", "line 1: it could be a record or a title"},
		{"", "\"Date:\",1\n\nlot,qty\nA,1\n\"Date:\",2\n\nlot,qty\nB,1\n", "line 1: it could be a record or a title"},
		{"", "In Basel,1,\nlot,a,b\nA,1,2\nIn Lyon,2,\nlot,a,b\nB,1,2\n", "line 1: it could be a record"},
		{"", "In Basel:,1,\nlot,a,b\nA,1,2\nIn Lyon:,2,\nlot,a,b\nB,1,2\n", "line 1: it could be a record or a title"},
		{"", "In Basel,,\nDate:,1,\nlot,a,b\nA,1,2\nIn Lyon,,\nDate:,1,\nlot,a,b\nB,1,2\n", "line 1: it could be a record or a title"},
	} {
		options := Options{KeyColumns: []string{"lot"}, ValueColumn: test.valueColumn}
		records, err := readRecords(writeFiles(t, options, "a.csv", test.content))
		if err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("%q gives the records %q and the error %v, expected %q", test.content, records, err, test.expected)
		}
	}
}

func TestSeparatorInQuotedColumnNameTrimsNoValue(t *testing.T) {
	options := Options{KeyColumns: []string{"lot"}, ValueColumn: "code"}
	records, err := readRecords(writeFiles(t, options, "a.csv", "lot,code,\"Site (city, country)\"\nA,  42,Basel\n"))
	if records != "A=  42\n" || err != nil {
		t.Errorf("the records are %q and the error is %v, expected a value with its leading spaces", records, err)
	}
}

func TestRecordWithEmptyCellMayEndAPage(t *testing.T) {
	options := Options{KeyColumns: []string{"lot"}, ValueColumn: "qty"}
	records, err := readRecords(writeFiles(t, options, "a.csv", "Stock,,\n\nlot,qty,note\nA,1,\nlot,qty,note\nB,2,x\n"))
	if records != "A=1\nB=2\n" || err != nil {
		t.Errorf("the records are %q and the error is %v, expected A and B", records, err)
	}
}

func TestHeaderLineAcceptsNoChangedHeader(t *testing.T) {
	options := Options{KeyColumns: []string{"lot"}, HeaderLine: 1}
	records, err := readRecords(writeFiles(t, options, "a.csv", "lot,qty,price\nA,1,500\nlot,price,quantity\nB,700,2\n"))
	if err == nil || !strings.Contains(err.Error(), "line 3: it could be a record or a header") {
		t.Errorf("the records are %q and the error is %v, expected an error at line 3", records, err)
	}
}
