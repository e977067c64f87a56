package importer

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"pinegate.example/cordon/internal/require"
)

// readKeys imports content by its column id, and returns the keys between slashes.
func readKeys(t *testing.T, options Options, content string) (string, error) {
	var keys []string
	options.KeyColumns = []string{"id"}
	err := writeFiles(t, options, "a.csv", content).GetSource().ReadPart(0, func(key, _ []byte) error {
		keys = append(keys, string(key))
		return nil
	})
	return strings.Join(keys, "/"), err
}

func TestUnambiguousFileNeedsNoFlag(t *testing.T) {
	for _, test := range []struct{ content, expected string }{
		{"id,a,b,c\nShell,1,2,3\nTotal,4,5,6\nValero Energy,7,8,\n", "Shell/Total/Valero Energy"},
		{"id,value\na,1\nb,2\nc,3\n", "a/b/c"},
		{"sep=;\nid;value\na;1\n", "a"},
		{"id,value\na,1\nb,1\n", "a/b"},
		{"id,value\n-1,1\n-,7\nb,2\n", "-1/-/b"},
		{"id,value\na,1\nb,4\nc,5\nd,2\n", "a/b/c/d"},
		{"id,value\na,1\nb,\nc,3\n", "a/b/c"},
		{"id,value\na,\nb,\n", "a/b"},
		{"id,value\nname,x\nprinted by,ann\nsum,2\n", "name/printed by/sum"},
		{"id,qty,note\na,1,\nb,7,x\nc,3,\n", "a/b/c"},
		{"id,qty,note\na,9,x\nb,1,\nc,1,\nd,1,\ne,1,\nf,1,\ng,1,\n", "a/b/c/d/e/f/g"},
		{"id\nmean\nsum\nvariance\n", "mean/sum/variance"},
		{"id,state,city\n1,OR,Bend\n\n2,ID,Boise\n", "1/2"},
		{"Stock\nid,qty\na,1\nStock\nid,qty\nb,2\n", "a/b"},
		{"Stock,,\n,,\nid,qty,site\na,1,x\nStock,,\n,,\nid,qty,site\nb,2,y\n", "a/b"},
		{"Stock,,\nDate:,2027,\nqty,site,id\n1,x,a\n", "a"},
		{"# Source: stock\nDate:,2027\nid,qty,site\na,1,x\n", "a"},
	} {
		if keys, err := readKeys(t, Options{}, test.content); keys != test.expected || err != nil {
			t.Errorf("%q gives the keys %q and the error %v, expected %q", test.content, keys, err, test.expected)
		}
	}
}

func TestAmbiguousRowIsRefusedWithFlagForEachReading(t *testing.T) {
	for _, test := range []struct{ content, lines, keysIfSkipped, keysIfImported string }{
		{"Ada,7\n\nid,value\nzoe,3\n", "1", "zoe", "Ada/zoe"},
		{"Ada,\nid,value\nzoe,3\n", "1", "zoe", "Ada/zoe"},
		{"Ada,\n\nid,value\nyan,\nzoe,3\n", "1", "yan/zoe", "Ada/yan/zoe"},
		{"Staff\nada,1,\nbob,2,\nid,qty,note\nzoe,3,\n", "2-3", "zoe", "ada/bob/zoe"},
		{"Date:,2027,\nid,Q1,note\nA,1,\n", "1", "A", "Date:/A"},
		{"id,unit\nA1,id\n", "2", "", "A1"},
		{"id,note,qty\n-,,-\nA,x,1\n", "2", "A", "-/A"},
		{"id;mass\nA;1\nid;mass\n[–];[kg]\nB;4\n", "4", "A/B", "A/[–]/B"},
		{"a1\n\nid\nz2\n", "1", "z2", "a1/z2"},
		{"id,value\nA,1\nConfidential,\n", "3", "A", "A/Confidential"},
		{"id,value\nA,\nB,1\nVertraulich,\n\n", "4", "A/B", "A/B/Vertraulich"},
		{"id,value\nAda,1\nLyon Staff,\nid,value\nCy,3\n", "3", "Ada/Cy", "Ada/Lyon Staff/Cy"},
		{"id,value\nAda,1\n\uFEFFLyon,2027\n\nid,value\nCy,3\n", "3", "Ada/Cy", "Ada/Lyon/Cy"},
		{"id,qty,site\nA,1,x\nTotal,1,\nPrinted by,ann,\n", "3-4", "A", "A/Total/Printed by"},
		{"id,qty\nA,0.1\nB,-0.7\n合計,-0.6\nBy,ann\n", "4-5", "A/B", "A/B/合計/By"},
		{"id;qty\nA;1.200,5 €\nB;7 €\nSumme;1.207,5 €\n", "4", "A/B", "A/B/Summe"},
		{"id,a,b\nx,1,2\nid,b,3\ny,7,9\n", "3", "x/y", "x/id/y"},
		{"id,badge\nAda,red\nperson,badge\nCy,blue\n", "3", "Ada/Cy", "Ada/person/Cy"},
	} {
		keys, err := readKeys(t, Options{}, test.content)
		if expected := fmt.Sprintf("--record-lines %s, and to skip it, --skip-lines %[1]s", test.lines); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q gives the keys %q and the error %v, expected %q", test.content, keys, err, expected)
		}
		for expected, options := range map[string]Options{
			test.keysIfSkipped: {SkipLines: []string{test.lines}}, test.keysIfImported: {RecordLines: []string{test.lines}},
		} {
			if keys, err := readKeys(t, options, test.content); keys != expected || err != nil {
				t.Errorf("%q with %+v gives the keys %q and the error %v, expected %q", test.content, options, keys, err, expected)
			}
		}
	}
}

func TestChangedTitleOfLaterExportIsRefused(t *testing.T) {
	keys, err := readKeys(t, Options{HeaderLine: 2}, "Date:,1\nid,qty\nA,1\nDate:,2\nid,qty\nB,1\n")
	if err == nil || !strings.Contains(err.Error(), "line 4: it could be a record or a title") {
		t.Errorf("got the keys %q and the error %v, expected a refusal of line 4", keys, err)
	}
}

func TestLineFlagsAreUsedOrRejected(t *testing.T) {
	for expected, options := range map[string]Options{
		"is not a line":  {SkipLines: []string{"3-2"}},
		"names none":     {SkipLines: []string{"b.csv:2"}},
		"overlaps":       {SkipLines: []string{"2-3"}, RecordLines: []string{"3"}},
		"last row":       {RecordLines: []string{"9"}},
		"is the header":  {RecordLines: []string{"1"}},
		"inside the row": {SkipLines: []string{"4"}},
		"a header with":  {SkipLines: []string{"1"}},
	} {
		if keys, err := readKeys(t, options, "id,value\na,1\nb,\"2\n\"\nc,7\n"); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%+v gives the keys %q and the error %v, expected %q", options, keys, err, expected)
		}
	}
	files := writeFiles(t, Options{SkipLines: []string{"2"}}, "a.csv", "key,value\na,1\n")
	files.Paths = append(files.Paths, "b.csv")
	if _, err := readRecords(files); err == nil || !strings.Contains(err.Error(), "expected FILE:LINE") {
		t.Errorf("a line without a file gives the error %v, expected a request for the file", err)
	}
	if files.SkipLines[0] = "b.csv:2"; require.Value(readRecords(files)) != "a=1\n" {
		t.Error("a line of another file was skipped")
	}
}

func TestSkippedRowsAreReported(t *testing.T) {
	files := writeFiles(t, Options{SkipLines: []string{"8"}}, "a.csv", "Stock\n\nkey,value\na,1\n,\nkey,value\nb,2\nEnd,\n")
	require.Value(readRecords(files))
	expected := []string{"Rows skipped in " + files.Paths[0] + ": 5 (lines: 1-2, 5-6, 8)"}
	if actual := files.DescribeSkippedRows(); !slices.Equal(actual, expected) {
		t.Errorf("the report is %q, expected %q", actual, expected)
	}
}

// Only the meaning of its words distinguishes such a footer from a record.
func TestFooterWithShapeOfRecordsIsRecord(t *testing.T) {
	for content, expected := range map[string]string{"id,owner\nA,Bob\nApproved by,Ann\n": "A/Approved by", "id,qty\nA,1\nTotal,1\n": "A/Total"} {
		if keys, err := readKeys(t, Options{}, content); keys != expected || err != nil {
			t.Errorf("%q gives the keys %q and the error %v, expected %q", content, keys, err, expected)
		}
	}
}

func TestRecordWithShiftedColumnsIsRefused(t *testing.T) {
	for content, line := range map[string]string{
		"id,site,note\nA,Lyon,\nB,Basel, CH,\n":                   "3",
		"id,site,note\nA,Basel, CH,\nB,Lyon,cold\n":               "2",
		"id,site,note\nA,Lyon,cold\nid,site,note\nB,Basel, CH,\n": "4",
		"id,site,note\nA,Lyon,,\nB,Basel, CH,,\n":                 "3",
		"id,site,note,,\nA,Lyon,,,\nB,Basel, CH,,,\n":             "3",
		"id,site,note\nA,Lyon,cold,\nB,Basel,cold,\n":             "",
		"id,site,note,,\nA,Lyon,cold\nB,Basel,cold,\n":            "",
	} {
		options := Options{}
		if line != "" {
			if keys, err := readKeys(t, options, content); err == nil || !strings.HasSuffix(err.Error(), "--record-lines "+line) {
				t.Errorf("%q gives the keys %q and the error %v, expected a refusal of line %s", content, keys, err, line)
			}
			options.RecordLines = []string{line}
		}
		if keys, err := readKeys(t, options, content); keys != "A/B" || err != nil {
			t.Errorf("%q with %+v gives the keys %q and the error %v", content, options, keys, err)
		}
	}
}
