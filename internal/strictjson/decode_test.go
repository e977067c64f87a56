package strictjson

import (
	"strings"
	"testing"
)

func TestErrorNamesLineAndCauseButNoValue(t *testing.T) {
	for text, expected := range map[string]string{
		"{\n\"Count\":null}":               "line 2: /Count is null",
		`{"Names":["secret",null]}`:        "line 1: /Names/1 is null",
		`{"count":1}`:                      `unknown field "count"`,
		"{\"Count\":1,\n\"Count\":2}":      "line 2: repeated field",
		`{"Count":"secret"}`:               "/Count has the wrong type",
		`{"Count":1} {"Names":["secret"]}`: "invalid or incomplete JSON",
	} {
		var target struct {
			Count int
			Names []string
		}
		if err := Unmarshal([]byte(text), &target); err == nil || !strings.Contains(err.Error(), expected) || strings.Contains(err.Error(), "secret") {
			t.Errorf("%q gives the error %v, expected %q", text, err, expected)
		}
	}
}
