package epcis

import (
	"strings"
	"testing"
)

func buildXMLSensorEvent(element string) string {
	return buildXMLEvent(`<sensorElementList xmlns:v="urn:v"><sensorElement>` + element + `</sensorElement></sensorElementList>`)
}

func buildJSONSensorEvent(element, otherFields string) string {
	return buildJSONEvent(`,"@context":{"v":"urn:v:"},"sensorElementList":[{` + element + `}]` + otherFields)
}

func TestSensorEventHasOneIDInEverySpelling(t *testing.T) {
	const declaration = `,"errorDeclaration":{"declarationTime":"2026-03-02T00:00:00Z"}`
	for _, test := range [][2]string{
		{`<sensorReport value="26.0" minValue="+.5" maxValue="1E2" sDev="-0.0"/>`, `"sensorReport":[{"value":26,"minValue":0.5,"maxValue":100,"sDev":0}]`},
		{`<sensorReport meanValue="1.0" percRank="50.0" percValue="2.50"/>`, `"sensorReport":[{"meanValue":1,"percRank":50,"percValue":2.5}]`},
		{`<sensorReport type="gs1:Temperature"/>`, `"sensorReport":[{"type":"Temperature"}]`},
		{`<sensorReport exception="https://gs1.org/voc/ALARM_CONDITION"/>`, `"sensorReport":[{"exception":"ALARM_CONDITION"}]`},
		{`<sensorReport component="cbv:Comp-x"/>`, `"sensorReport":[{"component":"x"}]`},
		{`<sensorReport booleanValue="1" hexBinaryValue="f0"/>`, `"sensorReport":[{"booleanValue":true,"hexBinaryValue":"F0"}]`},
		{`<sensorReport time="2026-01-01T01:00:00.000+01:00"/>`, `"sensorReport":[{"time":"2026-01-01T00:00:00Z"}]`},
		{`<sensorReport value="1"/><sensorReport value="2" uom=""/>`, `"sensorReport":[{"value":2,"uom":null},{"value":1}]`},
		{`<sensorMetadata startTime="2026-01-01T01:00:00+01:00"/>`, `"sensorMetadata":{"startTime":"2026-01-01T00:00:00.0Z"}`},
		{`<sensorMetadata deviceID="urn:epc:id:giai:4000001.111"/>`, `"sensorMetadata":{"deviceID":"https://id.gs1.org/8004/4000001111"}`},
		{`<v:battery>80.0</v:battery><v:due>2026-01-01T01:00:00+01:00</v:due>`, `"v:battery":80,"v:due":"2026-01-01T00:00:00Z"`},
	} {
		xmlID := readEvents(t, buildXMLSensorEvent(test[0]))[0].ID
		jsonID := readEvents(t, buildJSONSensorEvent(test[1], ""))[0].ID
		retractedID := readEvents(t, buildJSONSensorEvent(test[1], declaration))[0].ErrorDeclaration.RetractedID
		if jsonID != xmlID || retractedID != xmlID {
			t.Errorf("%s has the ID %.8s, but %s has %.8s and retracts %.8s", test[0], xmlID, test[1], jsonID, retractedID)
		}
	}
}

func TestDifferentReadingsHaveDifferentIDs(t *testing.T) {
	reportsByID := map[string]string{}
	for _, report := range []string{
		``, `"value":0`, `"value":26`, `"value":-26`, `"value":26.01`, `"minValue":26`, `"value":"n/a"`, `"stringValue":""`,
		`"stringValue":"1.0"`, `"stringValue":"1"`, `"type":"Temperature"`, `"type":"v:Temperature"`, `"booleanValue":false`,
		`"v:code":"007"`, `"v:code":"7"`, `"v:code":"70"`, `"v:code":"7E1"`,
		`"time":"2026-01-01T01:00:00Z"`, `"time":"2026-01-01T01:00:00+01:00"`,
	} {
		id := readEvents(t, buildJSONSensorEvent(`"sensorReport":[{`+report+`}]`, ""))[0].ID
		if previous, isDuplicate := reportsByID[id]; isDuplicate {
			t.Errorf("the reports {%s} and {%s} give the same ID", previous, report)
		}
		reportsByID[id] = report
	}
}

func TestInvalidEncodingIsNotReplaced(t *testing.T) {
	utf16Event := "\xff\xfe" + strings.Join(strings.Split(buildJSONEvent(`,"note":"?"`), ""), "\x00") + "\x00"
	for _, text := range []string{
		strings.Replace(utf16Event, "?\x00", "\x00\xd8", 1),
		`<?xml version="1.0" encoding="shift_jis"?>` + buildXMLEvent("<note>\xff</note>"),
	} {
		if _, err := Read(strings.NewReader(text)); err == nil || !strings.Contains(err.Error(), "invalid in its encoding") {
			t.Errorf("%.40q has the error %v, expected an invalid encoding", text, err)
		}
	}
	readEvents(t, "\uFEFF"+buildJSONEvent(",\"note\":\"\uFFFD\""))
}
