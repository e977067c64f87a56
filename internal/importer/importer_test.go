package importer

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"pinegate.example/cordon/internal/require"
)

func writeFiles(t *testing.T, options Options, name, content string) *Files {
	path := filepath.Join(t.TempDir(), name)
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return &Files{Options: options, Paths: []string{path}}
}

func readRecords(files *Files) (text string, err error) {
	err = files.GetSource().ReadPart(0, func(key, value []byte) error {
		text += fmt.Sprintf("%s=%s\n", key, value)
		return nil
	})
	return text, err
}

func TestSpellingsOfOneTableGiveTheSameRecords(t *testing.T) {
	const expected = "a=007\nb=Zürich, \"CH\"\n"
	for _, test := range []struct{ name, encoding, content string }{
		{"plain.csv", "", "key,value\na,007\nb,\"Zürich, \"\"CH\"\"\""},
		{"excel.csv", "", "\uFEFFsep=;\r\nStock \"report;;\r\n;;\r\n Key ;VALUE;\r\na;007;\r\n;;\r\nb;\"Zürich, \"\"CH\"\"\";\r\n"},
		{"macintosh.csv", "", "key,value\ra,007\rb,\"Zürich, \"\"CH\"\"\"\r"},
		{"reordered.tsv", "", "value\tkey\n007\ta \n\nvalue\tkey\n\"Zürich, \"\"CH\"\"\"\tb\n"},
		{"spaced.txt", "windows-1252", "key| value\na| 007\nb| \"Z\xfcrich, \"\"CH\"\"\"\n"},
		{"unicode.txt", "", "\xff\xfe" + strings.Join(strings.Split("key,value\na,007\nb,\"Z\xfcrich, \"\"CH\"\"\"\n", ""), "\x00") + "\x00"},
		{"plain.jsonl", "", "\uFEFF{\"key\":\"a\",\"value\":\"007\"}\r\n\r\n{ \"Value\": \"Z\\u00fcrich, \\\"CH\\\"\", \"KEY\": \"b\" }"},
		{"binary.ndjson", "", `{"key_base64":"YQ==","value":"007"}` + "\n" + `{"key":"b","value_base64":"WsO8cmljaCwgIkNIIg=="}`},
	} {
		if records, err := readRecords(writeFiles(t, Options{Encoding: test.encoding}, test.name, test.content)); records != expected || err != nil {
			t.Errorf("%s has the records %q and the error %v, expected %q", test.name, records, err, expected)
		}
	}
}

func TestColumnsSelectKeyAndValue(t *testing.T) {
	const table, lines = "Site,Lot,Count\nbasel,7,1.50\n", `{"Site": "basel", "Lot": 7, "Count": 1.50, "Tags": ["é", null]}`
	for _, test := range []struct{ name, content, valueColumn, expected string }{
		{"a.csv", table, "", `{"Site":"basel","Lot":"7","Count":"1.50"}`},
		{"a.csv", table, "count", "1.50"},
		{"a.jsonl", lines, "", `{"Site":"basel","Lot":7,"Count":1.50,"Tags":["é",null]}`},
		{"a.jsonl", lines, "count", "1.50"},
	} {
		options := Options{KeyColumns: []string{"site", "lot"}, KeyPrefix: "stock/", ValueColumn: test.valueColumn}
		if records, err := readRecords(writeFiles(t, options, test.name, test.content)); records != "stock/basel/7="+test.expected+"\n" || err != nil {
			t.Errorf("%s has the records %q and the error %v, expected the value %s", test.name, records, err, test.expected)
		}
	}
}

func TestInvalidRowIsLocatedAndNotQuoted(t *testing.T) {
	for _, test := range []struct{ name, content, expected string }{
		{"a.csv", "id,value\nsecret,1\n", "--key"},
		{"a.csv", "key,value\na,1\nb,4\nsecret,5\n\n", "line 4: it could be a record or a total"},
		{"a.csv", "key,Value,value\n", "line 1: the name of column 3"},
		{"a.csv", "title\nkey,value\na,\"1\n2\"\n,secret\n", `line 5: key column "key"`},
		{"a.csv", "key,value\nsecret,1,5\n", "line 2: column 3 has no name"},
		{"a.csv", "key,value\nsecret\n", `line 2: the row ends before column "value"`},
		{"a.csv", "key,value\nsecret,\xfc\n", "line 2: the text is not UTF-8"},
		{"a.csv", "key,value\na,\"secret\nb,2\n", "line 2: extraneous or missing"},
		{"a.csv", "key,value\na,\"" + strings.Repeat("secret\n", 6<<20), "unclosed quote"},
		{"a.csv", "key,value\na," + strings.Repeat("secret", 50_000), "line 2: a key of 1 bytes or a value of 300000"},
		{"a.json", `[{"key":"secret"}]`, "line 1: it is not one complete JSON object"},
		{"a.jsonl", "\n" + `{"key":"a","value":secret}`, "line 2: it is not"},
		{"a.jsonl", `{"key":"a","key":"secret"}`, "line 1: it is not"},
		{"a.jsonl", `{"key":"a"} {"key":"secret"}`, "line 1: it is not"},
		{"a.jsonl", `{"key":null,"value":"secret"}`, `line 1: key column "key"`},
		{"a.jsonl", `{"key":"a","value_base64":"secret!"}`, "is not base64"},
	} {
		files := writeFiles(t, Options{}, test.name, test.content)
		if _, err := readRecords(files); err == nil || !strings.Contains(err.Error(), test.expected) || strings.Contains(err.Error(), "secret") {
			t.Errorf("%.60q has the error %v, expected %q", test.content, err, test.expected)
		}
	}
}

// A decoder replaces an invalid byte with U+FFFD, and reports no error.
func TestWrongEncodingIsRefused(t *testing.T) {
	for _, test := range []struct{ name, encoding, content string }{
		{"a.csv", "utf-8", "key,value\na,Z\xfcrich\n"},
		{"a.csv", "shift_jis", "key,value\nZ\xff,a\n"},
		{"a.jsonl", "UTF8", "\n{\"key\":\"a\",\"value\":\"Z\xfcrich\"}"},
	} {
		if records, err := readRecords(writeFiles(t, Options{Encoding: test.encoding}, test.name, test.content)); err == nil || !strings.Contains(err.Error(), "line 2") {
			t.Errorf("%q as %s has the records %q and the error %v, expected an error in line 2", test.content, test.encoding, records, err)
		}
	}
	const valid = "\uFFFD"
	if records, err := readRecords(writeFiles(t, Options{Encoding: "utf-8"}, "a.csv", "key,value\na,"+valid)); records != "a="+valid+"\n" || err != nil {
		t.Errorf("a valid U+FFFD gives the records %q and the error %v", records, err)
	}
}

func TestEncodingIsRefusedForFileThatIsValidUTF8(t *testing.T) {
	// In one of the three alignments, a character spans two reads.
	longText := strings.Repeat("\na,"+strings.Repeat("€", 1000), 100)
	for _, test := range []struct {
		content   string
		isRefused bool
	}{
		{"Zürich", true}, {longText, true}, {"x" + longText, true}, {"xx" + longText, true},
		{"Zurich", false}, {"Z\xfcrich", false}, {"é\nb,\xe9\n", false}, {"é\nb,\xc3", false},
	} {
		_, err := readRecords(writeFiles(t, Options{Encoding: "windows-1252"}, "a.csv", "key,value\na,x"+test.content))
		if (err != nil) != test.isRefused || err != nil && !strings.Contains(err.Error(), "a.csv: the text is valid UTF-8") {
			t.Errorf("%.20q has the error %v, expected a refusal: %t", test.content, err, test.isRefused)
		}
	}
}

func TestDuplicateNamesBothLines(t *testing.T) {
	err := writeFiles(t, Options{}, "a.csv", "key,value\nb,1\na,2\nb,3\n").LocateDuplicate([]byte("b"))
	if !strings.Contains(err.Error(), "a.csv: line 4: it has the same key as line 2 of") {
		t.Errorf("error %v, expected lines 4 and 2", err)
	}
}

func TestEncodingOfCSVFileDoesNotApplyToJSONLines(t *testing.T) {
	files := writeFiles(t, Options{Encoding: "windows-1252"}, "export.jsonl", `{"key":"Zürich","value":"Genève"}`)
	files.Paths = append(files.Paths, writeFiles(t, Options{}, "more.csv", "key,value\nb,\xe9\n").Paths...)
	if records, err := readRecords(files); !strings.HasPrefix(records, "Zürich=Genève\n") || err != nil {
		t.Errorf("the records are %q with the error %v, expected the export's unchanged", records, err)
	}
}
