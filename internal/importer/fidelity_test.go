package importer

import (
	"strings"
	"testing"
)

var lotKey, valueKey = Options{KeyColumns: []string{"lot"}}, Options{KeyColumns: []string{"Value"}}

func encodeUTF16(ascii string) string { return strings.Join(strings.Split(ascii, ""), "\x00") + "\x00" }

func TestOrdinaryFilesImportExactly(t *testing.T) {
	const lotRecord = `A1={"Lot":"A1","Qty":"5"}` + "\n"
	for _, test := range []struct {
		name              string
		options           Options
		content, expected string
	}{
		{"quoted-crlf.csv", Options{}, "key,value\r\na,\"1\r\n2\"\r\n", "a=1\r\n2\n"},
		{"quoted-cr.csv", Options{}, "key,value\ra,\"1\r2\"\r", "a=1\r2\n"},
		{"quoted-lf.csv", Options{}, "key,value\ra,\"1\n2\"\rb,3\r", "a=1\n2\nb=3\n"},
		{"mixed-endings.csv", Options{}, "key,value\ra,1\rb,2\r\n", "a=1\nb=2\n"},
		{"cr.jsonl", Options{}, `{"key":"a","value":1}` + "\r" + `{"key":"b","value":2}`, "a=1\nb=2\n"},
		{"inch.csv", Options{}, "key,value\na,1\" needle\nb,2\"\n", "a=1\" needle\nb=2\"\n"},
		{"indented.csv", Options{}, "key,value\na,  1 \nb,\u00a02\n", "a=  1 \nb=\u00a02\n"},
		{"index.csv", lotKey, ",Lot,Qty\n0,A1,5\n", lotRecord},
		{"index-and-value.csv", Options{}, "\"\",\"key\",\"value\"\n\"1\",\"a\",7\n", "a=7\n"},
		{"concatenated.csv", Options{}, "\uFEFF\"key\",\"value\"\na,1\n\uFEFF\"Key\",\"Value\"\nb,2\n\uFEFFc,3", "a=1\nb=2\nc=3\n"},
		{"concatenated-titles.csv", Options{HeaderLine: 2, RecordLines: []string{"3"}}, "\uFEFFStock,\nkey,value\na,\n\uFEFFStock,\nkey,value\nb,2\n", "a=\nb=2\n"},
		{"title.csv", lotKey, "Lot\n\nLot;Qty\nA1;5\n", lotRecord},
		{"padded-title.csv", lotKey, "Lot,\n,\nLot,Qty\nA1,5\n", lotRecord},
		{"selected-header.csv", Options{HeaderLine: 2}, "Author,Ada\nkey,value\na,1\n", "a=1\n"},
		{"wrapped-header.csv", lotKey, "Lot,\"Qty\nleft\"\nA1,5\n", `A1={"Lot":"A1","Qty\nleft":"5"}` + "\n"},
		{"key-named-value.csv", valueKey, "Value,Label\n03,x\n", `03={"Value":"03","Label":"x"}` + "\n"},
		{"key-named-value.jsonl", valueKey, `{"value":"03","label":"x"}`, `03={"value":"03","label":"x"}` + "\n"},
		{"key-named-value-base64.jsonl", valueKey, `{"value_base64":"YQ==","b":1}`, `a={"value_base64":"YQ==","b":1}` + "\n"},
		{"empty-rows.csv", Options{}, "key,value\na,1\n" + strings.Repeat(strings.Repeat(",", 39)+"\n", 1<<20), "a=1\n"},
		{"column-name-as-unit.csv", Options{KeyColumns: []string{"lot"}, ValueColumn: "unit"}, "Lot,Unit,Qty\nA0,kg,1\nA1,lot,2\n", "A0=kg\nA1=lot\n"},
	} {
		records, err := readRecords(writeFiles(t, test.options, test.name, test.content))
		if records != test.expected || err != nil {
			t.Errorf("%s has the records %q and the error %v, expected %q", test.name, records, err, test.expected)
		}
	}
}

func TestInvalidOrAmbiguousFilesNameTheCause(t *testing.T) {
	utf16Start := "\xff\xfe" + encodeUTF16("key,value\na,")
	for _, test := range []struct {
		name              string
		options           Options
		content, expected string
	}{
		{"surrogate.csv", Options{}, utf16Start + "\x00\xd8" + encodeUTF16("x\n"), "line 2: the text is not valid UTF-16"},
		{"truncated.csv", Options{}, utf16Start + "x", "line 2: the text is not valid UTF-16"},
		{"null.jsonl", Options{}, `{"key":"a","value":null}`, `line 1: field "value" is missing or null`},
		{"null-base64.jsonl", Options{}, `{"key":"a","value_base64":null}`, "missing or null"},
		{"omitted.jsonl", Options{}, `{"key":"a","value":1}` + "\n" + `{"key":"b"}`, "line 2: some lines have only"},
		{"title.csv", lotKey, "Lot,2027 export\nLot,Qty\nA1,5\n", "pass --header-line 2"},
		{"notes.csv", lotKey, "Sorted by,Lot\nYear,2027\nLot,Qty\nA1,5\n", "pass --header-line 3"},
		{"title-and-note.csv", lotKey, "Lot\nMarch\nLot;Qty\nA1;5\n", "pass --header-line 3"},
		{"reordered.csv", Options{}, "key,value\na,1\nvalue,key\n2,b\n", "line 3: it could be a record or a header"},
		{"other-title.csv", Options{HeaderLine: 2}, "March,\nkey,value\na,1\nApril,\nkey,value\nb,2\n", "line 4: it could be a record"},
		{"inner-total.csv", Options{}, "key,value\na,1\nc,4\nTotal,5\nkey,value\nb,2\n", "line 4: it could be a record or a total"},
		{"unnamed-data.csv", lotKey, ",Lot,Qty\nbasel,A1,5\n", "line 2: column 1 has no name"},
		{"line-numbers.csv", Options{}, "key,value\ra,\"1\r\n2\r3\"\nb\n", "line 5: the row ends"},
		{"sorted.csv", Options{}, "a,1\nb,\nkey,value\nz,3\n", "line 1: it could be a record or a title above the header"},
		{"mixed-encodings.csv", Options{Encoding: "windows-1252"}, "key,value\na,\xe9\n\uFEFFkey,value\nb,é\n", "line 3: it has a byte-order mark"},
		{"wide.csv", Options{}, "key,value\na,1" + strings.Repeat(",", 20_000), "more than 16384 columns"},
	} {
		records, err := readRecords(writeFiles(t, test.options, test.name, test.content))
		if err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("%s has the records %q and the error %v, expected %q", test.name, records, err, test.expected)
		}
	}
}
