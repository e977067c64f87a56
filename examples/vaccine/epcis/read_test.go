package epcis

import (
	"errors"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/unicode"
)

// The fields that a minimal event needs.
const (
	xmlFields  = `<eventTime>2026-01-01T00:00:00Z</eventTime><eventTimeZoneOffset>+00:00</eventTimeZoneOffset><action>ADD</action>`
	jsonFields = `"type":"ObjectEvent","eventTime":"2026-01-01T00:00:00Z","eventTimeZoneOffset":"+00:00","action":"ADD"`
)

func buildXMLEvent(fields string) string {
	return "<ObjectEvent>" + xmlFields + fields + "</ObjectEvent>"
}
func buildJSONEvent(fields string) string { return "{" + jsonFields + fields + "}" }

func buildXMLDocument(attributes, events string) string {
	return `<e:EPCISDocument xmlns:e="urn:epcglobal:epcis:xsd:1" ` + attributes + `><EPCISBody><EventList>` + events + `</EventList></EPCISBody></e:EPCISDocument>`
}

func buildJSONDocument(context, events string) string {
	return `{"@context":` + context + `,"type":"EPCISDocument","epcisBody":{"eventList":[` + events + `]}}`
}

func loadSample(t testing.TB, name string) string {
	t.Helper()
	data, err := os.ReadFile("testdata/" + name)
	if err != nil {
		t.Fatal(err)
	}
	return string(data)
}

func readEvents(t testing.TB, text string) []Event {
	t.Helper()
	document, err := Read(strings.NewReader(text))
	if err != nil {
		t.Fatal(err)
	}
	return document.Events
}

func listIDs(events []Event) []string {
	var ids []string
	for _, event := range events {
		ids = append(ids, event.ID)
	}
	return ids
}

func TestReadFields(t *testing.T) {
	const link, vaccine = canonicalPrefix, canonicalPrefix + "01/09521234000174"
	makeTime := func(day, hour, minute int) time.Time { return time.Date(2026, 3, day, hour, minute, 0, 0, time.UTC) }
	xmlEvents, jsonEvents := readEvents(t, loadSample(t, "shipment.xml")), readEvents(t, loadSample(t, "shipment.jsonld"))
	if !slices.Equal(listIDs(xmlEvents), listIDs(jsonEvents)) || len(xmlEvents) != 6 {
		t.Fatalf("IDs in XML %v, in JSON %v; expected the same 6", listIDs(xmlEvents), listIDs(jsonEvents))
	}
	packing := Event{
		EventID: "urn:example:event:3", Type: AggregationEvent, Time: makeTime(3, 13, 0), Action: ActionAdd,
		Parent: link + "00/195212340000000010", Children: []string{vaccine + "/21/A2"},
		ChildQuantities: []Quantity{{vaccine + "/10/L25", 10, true, ""}},
	}
	retraction := packing
	retraction.ErrorDeclaration = &ErrorDeclaration{xmlEvents[2].ID, "", makeTime(3, 15, 0), "incorrect_data", []string{"urn:example:event:9"}}
	expectedEvents := []Event{{
		Type: TransformationEvent, Time: makeTime(1, 13, 0), TransformationID: "urn:example:batch:7",
		Inputs: []string{link + "01/09529999000019/21/D1"}, Outputs: []string{link + "01/09521234000167/21/B1"},
		InputQuantities:  []Quantity{{link + "01/09529999000026/10/R7", 2.5, true, "KGM"}},
		OutputQuantities: []Quantity{{Class: vaccine}},
	}, {
		Type: ObjectEvent, Time: makeTime(2, 13, 0), Action: ActionAdd, BusinessStep: "commissioning", Disposition: "active",
		EPCs:      []string{vaccine + "/21/A%2F1", vaccine + "/21/A2"},
		ReadPoint: link + "414/9521234000013/254/4", BusinessLocation: link + "414/9521234000013", Lot: "L26", Expiry: "2027-09-30",
	}, packing, retraction, {
		Type: TransactionEvent, Time: makeTime(4, 13, 0), Action: ActionAdd, Quantities: []Quantity{{vaccine, 12, true, ""}},
		BusinessTransactions: []Reference{{"po", "urn:example:order:1"}},
		Sources:              []Reference{{"owning_party", link + "417/9521234000013"}},
		Destinations:         []Reference{{"location", link + "414/9525678000028"}},
	}, {
		Type: AssociationEvent, Time: makeTime(4, 13, 30), Action: ActionDelete,
		Parent: link + "8003/0952123400001377", Children: []string{link + "8004/9521234T1"},
	}}
	for index, expected := range expectedEvents {
		for _, actual := range []Event{xmlEvents[index], jsonEvents[index]} {
			slices.Sort(actual.EPCs)
			expected.ID, expected.Line, expected.Original, expected.TimeZoneOffset = actual.ID, actual.Line, actual.Original, "-05:00"
			expected.BaseID = actual.ID
			if expected.ErrorDeclaration != nil {
				expected.BaseID, expected.ErrorDeclaration.BaseID = expected.ErrorDeclaration.RetractedID, actual.ID
			}
			if pack := vaccine + "/21/A2"; expected.Lot != "" && actual.Original.Format == FormatJSON {
				expected.LinkAttributes = map[[2]string][]string{{pack, "10"}: {"L26"}, {pack, "17"}: {"270930"}}
			}
			if !reflect.DeepEqual(actual, expected) {
				t.Errorf("event %d:\nactual   %+v\nexpected %+v", index, actual, expected)
			}
		}
	}
	if xmlEvents[1].Line != 53 || jsonEvents[1].Line != 18 {
		t.Errorf("lines %d and %d, expected 53 and 18", xmlEvents[1].Line, jsonEvents[1].Line)
	}
	if actual, expected := packing.ListIdentifiers(), []string{packing.Parent, vaccine + "/10/L25", vaccine + "/21/A2"}; !slices.Equal(actual, expected) {
		t.Errorf("ListIdentifiers() = %v, expected %v", actual, expected)
	}
}

func TestIDDistinguishesContent(t *testing.T) {
	fieldsByID := map[string]string{}
	for _, fields := range []string{
		``, `,"eventID":"urn:a"`, `,"eventID":"urn:b"`, `,"epcList":["urn:a"]`, `,"childEPCs":["urn:a"]`,
		`,"x:v":[1,2]`, `,"x:v":[2,1]`, `,"x:v":[[1],[2]]`, `,"x:v":12`, `,"x:v":{"a":1}`, `,"x:v":{"recordTime":1}`, `,"x:v":{"recordTime":2}`,
		`,"x:v":1,"@context":{"x":"urn:one:"}`, `,"x:v":1,"@context":{"x":"urn:two:"}`,
		`,"errorDeclaration":{"declarationTime":"2026-01-02T00:00:00Z"}`,
	} {
		id := readEvents(t, buildJSONEvent(fields))[0].ID
		if previous, isDuplicate := fieldsByID[id]; isDuplicate {
			t.Errorf("fields %q and %q give the same ID", previous, fields)
		}
		fieldsByID[id] = fields
	}
}

// Applications store IDs. The expected value was computed by a separate script.
func TestIDIsStable(t *testing.T) {
	const expected = "c868133b61eb8b459c77a03c1eb1cdd45bb3bd9ef1ac84dde1c6db0a4383d054"
	if actual := readEvents(t, buildJSONEvent(""))[0].ID; actual != expected {
		t.Errorf("ID = %s, expected %s", actual, expected)
	}
}

func TestReadEnvelopes(t *testing.T) {
	xmlEvent, jsonEvent := buildXMLEvent(""), buildJSONEvent("")
	results := `<q:QueryResults><queryName>SimpleEventQuery</queryName><resultsBody><EventList>` + xmlEvent + `</EventList></resultsBody></q:QueryResults>`
	for name, test := range map[string]struct {
		text       string
		eventCount int
		format     Format
	}{
		"bare JSON event":    {jsonEvent, 1, FormatJSON},
		"JSON query result":  {`{"epcisBody":{"queryResults":{"resultsBody":{"eventList":[` + jsonEvent + `]}}}}`, 1, FormatJSON},
		"JSON nulls":         {buildJSONEvent(`,"readPoint":null,"epcList":[null],"errorDeclaration":null`), 1, FormatJSON},
		"JSON master data":   {`{"epcisBody":{"vocabularyList":[]}}`, 0, ""},
		"JSON vendor event":  {strings.Replace(jsonEvent, "ObjectEvent", "x:Custom", 1), 1, FormatJSON},
		"bare XML event":     {xmlEvent, 1, FormatXML2},
		"bare XML 1.2 event": {buildXMLEvent("<baseExtension/>"), 1, FormatXML1},
		"XML query result":   {`<q:EPCISQueryDocument xmlns:q="urn:epcglobal:epcis-query:xsd:2"><EPCISBody>` + results + `</EPCISBody></q:EPCISQueryDocument>`, 1, FormatXML2},
		"SOAP":               {`<s:Envelope xmlns:s="urn:soap" xmlns:q="urn:epcglobal:epcis-query:xsd:1"><s:Body>` + results + `</s:Body></s:Envelope>`, 1, FormatXML1},
		"XML master data":    {`<m:EPCISMasterDataDocument xmlns:m="urn:epcglobal:epcis-masterdata:xsd:1"><EPCISBody><VocabularyList/></EPCISBody></m:EPCISMasterDataDocument>`, 0, ""},
		"default namespace":  {buildXMLDocument(`xmlns="urn:epcglobal:epcis:xsd:1"`, xmlEvent), 1, FormatXML1},
		"no namespace":       {`<!DOCTYPE x><EPCISDocument schemaVersion="1.1"><EPCISBody><EventList>` + xmlEvent + `</EventList></EPCISBody></EPCISDocument>`, 1, FormatXML1},
		"vendor elements":    {buildXMLDocument(`xmlns:v="urn:v"`, `<v:note>`+xmlEvent+`</v:note><v:Custom>`+xmlFields+`</v:Custom>`), 1, FormatXML1},
	} {
		t.Run(name, func(t *testing.T) {
			events := readEvents(t, test.text)
			if len(events) != test.eventCount || (len(events) > 0 && events[0].Original.Format != test.format) {
				t.Fatalf("events %+v, expected %d in format %s", events, test.eventCount, test.format)
			}
			checkRoundTrip(t, events)
		})
	}
}

func TestReadEPCIS10QuantityEventWithLot(t *testing.T) {
	event := readEvents(t, buildXMLDocument(`schemaVersion="1.0" xmlns:us="http://epcis.gs1us.org/hc/ns"`, `<QuantityEvent>`+xmlFields+
		`<epcClass>urn:x</epcClass><quantity>3</quantity><us:lotNumber>L1</us:lotNumber><us:itemExpirationDate>2027-01-31-05:00</us:itemExpirationDate></QuantityEvent>`))[0]
	if !slices.Equal(event.Quantities, []Quantity{{"urn:x", 3, true, ""}}) || event.Lot != "L1" || event.Expiry != "2027-01-31" {
		t.Errorf("event %+v, expected 3 of urn:x in lot L1 that expires on 2027-01-31", event)
	}
}

func TestReadEncodings(t *testing.T) {
	for _, test := range []struct {
		sample, label string
		encoding      encoding.Encoding
	}{
		{"shipment.jsonld", "", unicode.UTF8BOM},
		{"shipment.jsonld", "", unicode.UTF16(unicode.LittleEndian, unicode.UseBOM)},
		{"shipment.xml", "UTF-8", unicode.UTF8BOM},
		{"shipment.xml", "UTF-16", unicode.UTF16(unicode.BigEndian, unicode.UseBOM)},
		{"shipment.xml", "utf-16", unicode.UTF8},
		{"shipment.xml", "ISO-8859-1", charmap.ISO8859_1},
		{"shipment.xml", "windows-1252", unicode.UTF8BOM},
	} {
		text := loadSample(t, test.sample)
		crlfText := strings.ReplaceAll(text, "\n", "\r\n")
		encoded, err := test.encoding.NewEncoder().String(strings.Replace(crlfText, "UTF-8", test.label, 1))
		if err != nil {
			t.Fatal(err)
		}
		events := readEvents(t, encoded)
		if !reflect.DeepEqual(events, readEvents(t, crlfText)) || !slices.Equal(listIDs(events), listIDs(readEvents(t, text))) {
			t.Errorf("%s in %v, declared as %q, differs from UTF-8", test.sample, test.encoding, test.label)
		}
	}
}

func TestReadErrors(t *testing.T) {
	longNamespace := "urn:" + strings.Repeat("n", MaxNamespaceBytes)
	for _, test := range []struct{ text, expected string }{
		{" ", "line 1: document is empty"},
		{"\n[]", "line 2: expected an EPCIS document"},
		{`{"a":1}`, "expected an EPCIS document"},
		{`<html/>`, "<html> has no EPCISBody"},
		{`<!-- -->`, "no root element"},
		{`<EPCISDocument xmlns="urn:other"/>`, "not in an EPCIS namespace"},
		{`{"epcisBody":{"eventlist":[]}}`, "has no eventList"},
		{`{"epcisBody":{"eventList":{}}}`, "must be an array"},
		{"<EPCISDocument><EPCISBody><eventlist>\n" + buildXMLEvent(""), "line 2: ObjectEvent must be inside an EventList"},
		{buildXMLDocument("", "\n<ObjectEvnt/>"), "line 2: <ObjectEvnt> is not an event type"},
		{buildXMLDocument("", "\n\n<ObjectEvent/>"), "line 3: ObjectEvent has no eventTime"},
		{strings.Replace(buildJSONEvent(""), "ObjectEvent", "secret", 1), "type must be"},
		{strings.Replace(buildJSONEvent(""), "ADD", "secret", 1), "action must be"},
		{strings.Replace(buildJSONEvent(""), ":00Z", ":00", 1), "eventTime must be a date and time with a time zone"},
		{strings.Replace(buildJSONEvent(""), "+00:00", "+15:00", 1), "eventTimeZoneOffset must be"},
		{buildJSONEvent(",\n\n\"a\":secret"), "line 3: invalid JSON"},
		{buildJSONEvent(",\"a\":\"\xe9\""), "invalid UTF-8"},
		{buildJSONEvent("") + "\n{}", "line 2: unexpected content"},
		{buildJSONEvent(`,"epcList":[],"epcList":["secret"]`), `duplicate member "epcList"`},
		{buildJSONEvent(`,"epcList":[{"id":"secret"}]`), "epcList must contain text"},
		{buildJSONEvent(`,"quantityList":[{"epcClass":"secret","quantity":"NaN"}]`), "quantity must be a decimal number"},
		{buildJSONEvent(`,"ilmd":{"cbvmda:itemExpirationDate":"2027-02-30"}`), "itemExpirationDate must be a date"},
		{buildJSONEvent(`,"ilmd":{"cbvmda:lotNumber":["a","secret"]}`), "lotNumber has conflicting values"},
		{buildXMLEvent("\n<action>ADD</action>"), "line 2: action must have a single value"},
		{buildXMLEvent("<epcList>secret</epcList>"), "must contain <epc> elements"},
		{buildXMLEvent("<epcList><epc/></epcList>"), "empty identifier"},
		{buildXMLEvent("<v:a/>"), "prefix v is not declared"},
		{buildXMLEvent(`<a b="" b=""/>`), "duplicate attribute"},
		{buildXMLEvent("<a>\n</b>"), "line 2: invalid XML: <a> on line 1 is closed by </b>"},
		{buildXMLEvent("<!-- \xe9 -->"), "invalid UTF-8"},
		{buildXMLEvent(`<?xml version="1.0" encoding="latin1"?>`), "declaration must be at the start"},
		{buildXMLEvent("") + buildXMLEvent(""), "second root element"},
		{"<ObjectEvent>\n" + xmlFields, "line 2: invalid XML: unexpected end of input"},
		{`<?xml version="1.0" encoding="none"?><a/>`, "unsupported encoding"},
		{`<!DOCTYPE a [<!ENTITY secret SYSTEM "testdata/shipment.xml">]>` + buildXMLEvent("<a>&secret;</a>"), "entities from a DTD are not expanded"},

		{strings.Repeat("<a>", MaxDepth+1), "nesting exceeds"},
		{buildXMLEvent(strings.Repeat("<a>", MaxDepth+1)), "nesting exceeds"},
		{buildJSONEvent(`,"a":` + strings.Repeat("[", MaxDepth+1) + strings.Repeat("]", MaxDepth+1)), "nesting exceeds"},
		{buildJSONEvent(`,"a":[` + strings.Repeat("null,", MaxEventValues) + "0]"), "event exceeds"},
		{buildJSONDocument(`"`+strings.Repeat("c", MaxContextBytes)+`"`, ""), "@context exceeds"},
		{buildJSONDocument(`{"a":"`+longNamespace+`"}`, ""), "namespace in @context exceeds"},
		{buildXMLDocument(`xmlns:a="`+longNamespace+`"`, ""), "namespace exceeds"},
		{buildXMLDocument(`xmlns:`+strings.Repeat("p", MaxContextBytes)+`="urn:a"`, buildXMLEvent("")), "declarations exceed"},
		{buildXMLDocument(`xmlns:`+strings.Repeat("p", MaxContextBytes/2)+`="urn:a"`, strings.Repeat(`<extension xmlns:v="urn:v">`+buildXMLEvent("")+`</extension>`, 20)), "contexts exceed"},
	} {
		_, err := Read(strings.NewReader(test.text))
		if _, hasLine := errors.AsType[*Error](err); !hasLine || !strings.Contains(err.Error(), test.expected) || strings.Contains(err.Error(), "secret") {
			t.Errorf("Read(%.200q): error %v, expected %q and no field value", test.text, err, test.expected)
		}
	}
}

type infiniteReader struct{}

func (infiniteReader) Read(buffer []byte) (int, error) { return len(buffer), nil }

func TestReadRefusesOversizedDocument(t *testing.T) {
	if _, err := Read(infiniteReader{}); err == nil || !strings.Contains(err.Error(), "256 MiB") {
		t.Errorf("error %v, expected the size limit", err)
	}
}

func TestReadWarnings(t *testing.T) {
	const malformed = "https://id.gs1.org/01/00614141123453"
	document, err := Read(strings.NewReader(buildJSONEvent(
		`,"eventID":"urn:a","eventID":"urn:b","epcList":[` + "\n" + strings.Repeat(`"`+malformed+`",`, MaxWarnings) + `"urn:c"]`)))
	if err != nil {
		t.Fatal(err)
	}
	if event := document.Events[0]; event.EventID != "urn:b" || event.EPCs[0] != malformed {
		t.Errorf("event %+v, expected the last eventID and the identifier as written", event)
	}
	if warnings := document.Warnings; len(warnings) != MaxWarnings || !strings.Contains(warnings[0].Cause, "eventID") ||
		!strings.HasPrefix(warnings[1].Error(), "line 2: epcList: wrong check digit") {
		t.Errorf("unexpected warnings %v", warnings)
	}
}

// FuzzRead requires that whatever is accepted survives storage and Write.
func FuzzRead(f *testing.F) {
	f.Add(loadSample(f, "shipment.xml"))
	f.Add(loadSample(f, "shipment.jsonld"))
	f.Add(`<?xml version="1.0" encoding="latin1"?>` + buildXMLDocument(`xmlns="urn:epcglobal:epcis:xsd:1" xmlns:epcis="urn:v"`, buildXMLEvent(`<epcis:a b="c" xmlns:d="e"/>`)))
	f.Add(buildJSONDocument(`["a",{"x":"urn:x:"}]`, buildJSONEvent(`,"@context":{"y":{"@id":"urn:y:"}},"x:a":[[1],{"@value":2}]`)))
	f.Fuzz(func(t *testing.T, text string) {
		if document, err := Read(strings.NewReader(text)); err == nil {
			for index := range document.Events {
				checkRoundTrip(t, document.Events[index:index+1])
			}
		}
	})
}
