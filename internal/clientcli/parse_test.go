package clientcli

import (
	"strings"
	"testing"

	"pinegate.example/cordon/internal/clientjson"
)

func FuzzParseOperations(f *testing.F) {
	f.Add("add a -2 min=0 , copy d e f from=all , require-unchanged-since k 3")
	f.Add(`[{"op":"transfer","key":"k","amount":1,"to":["a"]}]`)
	f.Fuzz(func(t *testing.T, text string) {
		parsed, _ := ParseOperations(strings.Fields(text))
		if _, err := clientjson.ConvertOperations(parsed); err != nil {
			t.Errorf("parsed operation does not convert: %v", err)
		}
		decoded, _ := ReadOperations("-", strings.NewReader(text))
		for _, operation := range decoded {
			_, _ = clientjson.ConvertOperations([]clientjson.Operation{operation})
		}
	})
}

// A condition must not reduce a value that names its collection to a bare number.
func TestConditionRefusesPositionThatNamesACollection(t *testing.T) {
	for _, id := range []string{"other:4", "other:4[own:2]"} {
		if _, err := ParseOperations([]string{"require-unchanged-since", "key", id}); err == nil {
			t.Errorf("the command accepts the position %q", id)
		}
		if _, err := clientjson.DecodeOperations([]byte(`[{"op":"require-unchanged-since","key":"key","position":"` + id + `"}]`)); err == nil {
			t.Errorf("JSON accepts the position %q", id)
		}
	}
}
