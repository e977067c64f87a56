package importer

import (
	"fmt"
	"strings"
	"testing"

	"pinegate.example/cordon/internal/require"
)

var idKey = Options{KeyColumns: []string{"id"}}

func TestRecordsThatResembleEarlierOnesAreImported(t *testing.T) {
	for content, expectedCount := range map[string]int{
		"id,state,city,type\n99,OR,Bend,Town\n100,ID,Boise,City\n":   2,
		"ID,State,City,Type\nS-9,OR,Bend,Town\nS-10,ID,Boise,City\n": 2,
		"id,state,city\n1,OR,Bend\n\n2,ID,Boise\n":                   2,
		"id,state,city\r\r\n1,ID,Boise\r\r\nx2,ID,Nampa\r\r\n":       2,
		"id,phone\nAda King,1\nBob Ray,\nid,phone\nCy Lo,3\n":        3,
		"id,value\na,1\nb,\n\nid,value\nc,3\n":                       3,
		"id,value\nsum,1\nlast name,\n":                              2,
		"id,value\na,1\nsum,2\nb,\n":                                 3,
		"id,value,note\nmean,1,\nsum,2,\nvariance,3,\n":              3,
		"id,value\nPage 9,x\nPage 10,\n":                             2,
		"id\nmean\nsum\nvariance\n":                                  3,
		"id,value\nname,x\nprinted by,ann\n":                         2,
	} {
		records, err := readRecords(writeFiles(t, idKey, "a.csv", content))
		if err != nil || strings.Count(records, "\n") != expectedCount {
			t.Errorf("%q gives the records %q and the error %v, expected %d records", content, records, err, expectedCount)
		}
	}
}

func TestRowsThatDifferFromEarlierRecordsAreRefused(t *testing.T) {
	for _, test := range []struct{ content, expected string }{
		{"id,qty,site\nA,1,x\nTotal,1,\nConfidential,,\n", "line 3: the last row looks like a spreadsheet's total"},
		{"id,qty,site\nA,1,x\nTotal,1,\nPrinted by,ann,\n", "line 3: the last row looks like a spreadsheet's total"},
		{"id,qty\nA,1\nTotal,1\nPrinted by,ann\n", "line 3: the last row looks like a spreadsheet's total"},
		{"id,qty\nAda King,1\nTotal,1\nStrictly confidential,\n", "line 3: the last row looks like a spreadsheet's total"},
		{"id,qty\nTotal,0\n", "line 2: the last row looks like a spreadsheet's total"},
		{"id,qty\nA,1\nPage 2 of 2,\n", "line 3: the last row looks like a page footer"},
		{"id,qty,site\nA,1,x\n\nExported on,2027-01-07,\nConfidential,,\n", "line 4: the last row looks like a page footer"},
		{"id\nA\nPage 1/2\nid\nB\n", "line 3, above this repeated header, looks like a page footer"},
		{"id,qty\nAda King,1\nStock in Lyon,\nid,qty\nB,2\n", "line 3, above this repeated header, looks like a title"},
		{"id,site,qty\nA,x,1\nB,\" ,2\nC,\",3\n", "line 3: a cell that is only"},
		{"id,2026,site\n1,5,x\n2027,id,site\n6,2,y\n", "line 3: both this line"},
		{"id,qty,site\nA1,5,x\nQ1,id,site\n6,A2,y\n", "line 3: both this line"},
		{"id,1,2\n7,5,5\n2,1,id\n6,6,8\n", "line 3: both this line"},
		{"Sorted by:,id\nWeek,5\nid,6\nA,1\n", "line 3: both this line"},
	} {
		records, err := readRecords(writeFiles(t, idKey, "a.csv", test.content))
		if err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("%q gives the records %q and the error %v, expected %q", test.content, records, err, test.expected)
		}
	}
}

// Every row below the first header, except a repeated one, is a record.
func TestRefusalOfAmbiguousRecordNamesWorkingRemedy(t *testing.T) {
	for _, test := range []struct {
		content, remedy, correctedContent string
		headerLine, correctedHeaderLine   int
	}{
		{"id,a,b\nx,ID,B\n", "--header-line 1", "id,a,b\nx,ID,B\n", 0, 1},
		{"id,a\nx,1\nsum,2\n", "move it up", "id,a\nsum,2\nx,1\n", 0, 0},
		{"id,a\nx,1\nPage 2,\n", "move it up", "id,a\nPage 2,\nx,1\n", 0, 0},
		{"id,a\nx,1\nBob Ray,\nid,a\ny,2\n", "delete this header", "id,a\nx,1\nBob Ray,\ny,2\n", 0, 0},
		{"id,a\nsum,2\n", "JSON Lines", "id,a\n", 0, 0},
		{"id,a,b\nx,1,2\nid,b,3\n", "JSON Lines", "id,a,b\nx,1,2\n", 1, 1},
		{"x,\nid,a\ny,1\nx,\n", "JSON Lines", "x,\nid,a\ny,1\n", 0, 0},
		{"x,\nid,a\nx,\ny,1\n", "JSON Lines", "x,\nid,a\ny,1\n", 0, 0},
		{"id,a\nx,1\ny,\"\nz,\"\n", "JSON Lines", "id,a\nx,1\n", 0, 0},
	} {
		options := idKey
		options.HeaderLine = test.headerLine
		_, err := readRecords(writeFiles(t, options, "a.csv", test.content))
		if err == nil || !strings.Contains(err.Error(), test.remedy) {
			t.Errorf("%q gives the error %v, expected the remedy %q", test.content, err, test.remedy)
		}
		options.HeaderLine = test.correctedHeaderLine
		if _, err := readRecords(writeFiles(t, options, "a.csv", test.correctedContent)); err != nil {
			t.Errorf("%q is refused after the remedy %q: %v", test.content, test.remedy, err)
		}
	}
}

func TestKnownBugUnrecognizedFooterBecomesRecord(t *testing.T) {
	var violation error
	records, err := readRecords(writeFiles(t, idKey, "a.csv", "id,value\nA,1\nConfidential,\n"))
	if err == nil && records != "A=1\n" {
		violation = fmt.Errorf("the records %q include the footer", records)
	}
	require.ExpectFailure(t, violation, "include the footer")
}

// The valid file with the record "Bob Ray," in TestRecordsThatResembleEarlierOnesAreImported has the same structure.
func TestKnownBugTitleOfLaterExportBecomesRecord(t *testing.T) {
	var violation error
	records, err := readRecords(writeFiles(t, idKey, "a.csv", "id,value\nAda King,1\nLyon Staff,\nid,value\nCy Lo,3\n"))
	if err == nil && strings.Contains(records, "Lyon") {
		violation = fmt.Errorf("the records %q include the title", records)
	}
	require.ExpectFailure(t, violation, "include the title")
}

func TestTitleAfterByteOrderMarkIsRefused(t *testing.T) {
	for _, title := range []string{"Lyon Staff,\n", "Lyon,2027\n\n", "Lyon,\nWeek,5\n"} {
		records, err := readRecords(writeFiles(t, idKey, "a.csv", "id,value\nAda King,1\n\uFEFF"+title+"id,value\nCy Lo,3\n"))
		if err == nil || !strings.Contains(err.Error(), "line 3, above this repeated header, looks like a title") {
			t.Errorf("the title %q gives the records %q and the error %v, expected an error about line 3", title, records, err)
		}
	}
	// The second export has no header.
	records, err := readRecords(writeFiles(t, idKey, "a.csv", "id,value\nA,1\n\uFEFFB,2\n\uFEFFid,value\nC,3\nid,value\nD,4\n"))
	if records != "A=1\nB=2\nC=3\nD=4\n" || err != nil {
		t.Errorf("the records are %q and the error is %v, expected A to D", records, err)
	}
}

func TestKnownBugRecordNamedTotalAboveSparseRecordsIsRefused(t *testing.T) {
	_, err := readRecords(writeFiles(t, idKey, "a.csv", "id,a,b,c\nShell,1,2,3\nTotal,4,5,6\nValero Energy,7,8,\n"))
	require.ExpectFailure(t, err, "looks like a spreadsheet's total")
}

func TestTitleAfterByteOrderMarkAndEmptyRowsIsRefused(t *testing.T) {
	const firstExport = "id,value\nAda King,1\n\uFEFF"
	for _, emptyRows := range []string{"\n", ",\r\n", ",\n\n,\n"} {
		records, err := readRecords(writeFiles(t, idKey, "a.csv", firstExport+emptyRows+"Lyon Staff,\nid,value\nCy Lo,3\n"))
		expected := fmt.Sprintf("line %d, above this repeated header, looks like a title", 3+strings.Count(emptyRows, "\n"))
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the empty rows %q give the records %q and the error %v, expected %q", emptyRows, records, err, expected)
		}
		records, err = readRecords(writeFiles(t, idKey, "a.csv", firstExport+emptyRows+"id,value\nBob Ray,2\nid,value\nCy Lo,3\n"))
		if records != "Ada King=1\nBob Ray=2\nCy Lo=3\n" || err != nil {
			t.Errorf("without a title, the records are %q and the error is %v, expected three records", records, err)
		}
	}
}

func TestChangedHeaderAfterByteOrderMarkAndEmptyRowsIsRefused(t *testing.T) {
	for _, emptyRows := range []string{"", "\n", ",\r\n"} {
		content := "id,badge\nAda King,red\n\uFEFF" + emptyRows + "person,badge\nCy Lo,blue\n"
		if records, err := readRecords(writeFiles(t, idKey, "a.csv", content)); err == nil || !strings.Contains(err.Error(), "header") {
			t.Errorf("the empty rows %q give the records %q and the error %v, expected an ambiguous header", emptyRows, records, err)
		}
	}
}

func TestChangedHeaderAfterChangedTitleIsRefused(t *testing.T) {
	content := "Staff 2025,\nid,badge\nAda King,red\n\uFEFFStaff 2026,\nperson,badge\nCy Lo,blue\n"
	if records, err := readRecords(writeFiles(t, idKey, "a.csv", content)); err == nil || !strings.Contains(err.Error(), "header") {
		t.Errorf("got the records %q and the error %v, expected an ambiguous header", records, err)
	}
}

func TestSparseRecordAboveSortedHeaderIsRefused(t *testing.T) {
	for content, isRefused := range map[string]bool{
		"ada,1,\nbob,2,\nid,qty,note\nzoe,3,\n":                   true,
		"ada,1,\nid,qty,note\nyan,2,x\nzoe,3,\n":                  true,
		"ada,1,\nbob,2,\nid,qty,note\n":                           true,
		"A-1,1,\nid,qty,note\nz-30,3,x\n":                         true,
		"a1\nid\nz2\n":                                            true,
		"ada,1,\nid,qty,note\nyan,2,\nzoe,3,x\nid,qty,note\n":     true,
		"Stock report,2026,\nid,qty,note\nzoe,3,x\n":              false,
		"Stock report,2026,\nid,qty,note\nzoe,3,\n":               false,
		"Stock,1,\nid,qty,note\nzoe,3,x\nStock,1,\nid,qty,note\n": false,
		"Q3,,\nid,qty,note\nA1,3,x\n":                             false,
		"Date:,2026,\nid,qty,note\nzoe,3,\n":                      false,
		"Stock,,\nid,qty,note\nZelda,,\n":                         false,
		"Stock,2026,\n,,\nid,qty,note\nzoe,3,\n":                  false,
		"Stock,,2026\nid,qty,note\nzoe,3,\n":                      false,
	} {
		records, err := readRecords(writeFiles(t, idKey, "a.csv", content))
		if isRefused != (err != nil) || isRefused && !strings.Contains(err.Error(), "is above the header") {
			t.Errorf("%q gives the records %q and the error %v, but isRefused is %t", content, records, err, isRefused)
		}
	}
}

// A valid file with the title "Ada" has the same bytes.
func TestKnownBugUnrecognizedRecordAboveHeaderIsSkipped(t *testing.T) {
	var violation error
	records, err := readRecords(writeFiles(t, idKey, "a.csv", "Ada,\nid,value\nzoe,3\n"))
	if err == nil && !strings.Contains(records, "Ada") {
		violation = fmt.Errorf("the records %q lack the one above the header", records)
	}
	require.ExpectFailure(t, violation, "lack the one above the header")
}

func TestSparseRecordWithCompositeKeyAboveSortedHeaderIsRefused(t *testing.T) {
	content := "A-1,basel,5,\nlot,site,qty,note\nx-3,basel,1,\nx-4,lyon,1,x\nlot,site,qty,note\n"
	records, err := readRecords(writeFiles(t, Options{KeyColumns: []string{"site", "lot"}}, "a.csv", content))
	if err == nil || !strings.Contains(err.Error(), "is above the header") {
		t.Errorf("got the records %q and the error %v, expected a refusal of line 1", records, err)
	}
}
