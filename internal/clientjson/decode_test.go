package clientjson

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
)

func TestEveryFieldOfEveryOperationIsUsedOrRejected(t *testing.T) {
	// Each field has a valid value, and the empty value of its type.
	values := map[string][2]string{
		"key": {`"k"`, `""`}, "from": {`"all"`, `""`}, "value": {`"null"`, `""`}, "value_base64": {`"YQ=="`, `""`}, "amount": {"1", "0"},
		"min": {"1", "0"}, "max": {"1", "0"}, "position": {"1", "0"}, "to": {`["d"]`, "[]"}, "function": {`"f"`, `""`}, "arguments": {`{"min":null}`, "null"},
	}
	expectResult := func(members []string, expectedError string) {
		t.Helper()
		text := "[{" + strings.Join(members, ",") + "}]"
		operations, err := DecodeOperations([]byte(text))
		if err == nil {
			_, err = ConvertOperations(operations)
		}
		if (err == nil) != (expectedError == "") || err != nil && !strings.Contains(err.Error(), expectedError) {
			t.Errorf("%s gives the error %v, expected %q", text, err, expectedError)
		}
	}
	formatMember := func(name, value string) string { return fmt.Sprintf("%q:%s", name, value) }
	for operationName, syntax := range operationSyntaxes {
		values["op"] = [2]string{`"` + operationName + `"`, `""`}
		required := append([]string{"op", "key"}, syntax.required...)
		for field := range reflect.TypeFor[Operation]().Fields() {
			name := field.Tag.Get("json")
			baseName, value := strings.TrimSuffix(name, "_base64"), values[name][0]
			var others []string
			for _, other := range required {
				if other != baseName {
					others = append(others, formatMember(other, values[other][0]))
				}
			}
			if slices.Contains(required, baseName) {
				expectResult(others, map[bool]string{false: "needs", true: "unknown operation"}[name == "op"])
			}
			if slices.Contains(required, baseName) || slices.Contains(syntax.optional, name) {
				expectResult(append(others, formatMember(name, value)), "")
			} else {
				expectResult(append(others, formatMember(name, value)), "does not take")
				expectResult(append(others, formatMember(name, values[name][1])), baseName)
			}
			if name != "arguments" {
				expectResult(append(others, formatMember(name, "null")), name+" is null")
			}
			expectResult(append(others, formatMember(name, value), formatMember(name, value)), "repeated field")
			for _, misspelled := range []string{strings.ToUpper(name), name[:1] + "_" + name[1:], name + "-"} {
				expectResult(append(others, formatMember(misspelled, value)), "unknown field")
			}
		}
	}
	expectResult([]string{`"op":"call","key":"c","function":"f","arguments":null`}, "")
	expectResult([]string{`"op":"copy","key":"k","to":["d",null]`}, "to/1 is null")
	expectResult([]string{`"op":"add","key":"k","amount":1.0`}, "without a decimal point")
}

func TestTransactionIDIsParsedWholeOrRejected(t *testing.T) {
	for text, expected := range map[string]uint64{"7": 7, "all:7": 7, "all:7[]": 7, "a+b:1[all:7]": 7, "a:1[a+b:2, all:7]": 7} {
		if position, err := ParsePosition(text, "all"); position != expected || err != nil {
			t.Errorf("%q gives the position %d and the error %v, expected %d", text, position, err, expected)
		}
	}
	for _, text := range []string{"", "a:7", "all:7[", "all:7[x]", "all:7[a:1]x", "all:7,all:8", "a:1[all:7,all:8]", "all:7 8", "all:7[a:99999999999999999999]"} {
		if position, err := ParsePosition(text, "all"); err == nil {
			t.Errorf("%q gives the position %d, expected an error", text, position)
		}
	}
}
