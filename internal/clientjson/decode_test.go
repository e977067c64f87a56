package clientjson

import (
	"errors"
	"reflect"
	"strings"
	"testing"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/require"
)

func TestKnownBugStringEscapeChangesCall(t *testing.T) {
	decodeCall := func(arguments string) []client.Operation {
		text := `[{"op":"call","key":"payments","function":"pay","arguments":` + arguments + `}]`
		return require.Value(ConvertOperations(require.Value(DecodeOperations([]byte(text)))))
	}
	var violation error
	if !reflect.DeepEqual(decodeCall(`"a\/b"`), decodeCall(`"a/b"`)) {
		violation = errors.New("equal JSON arguments give different operations")
	}
	require.ExpectFailure(t, violation, "equal JSON arguments give different operations")
}

func TestNullSourceIsRejected(t *testing.T) {
	for _, text := range []string{
		`[{"op":"require-absent","key":"k","from":null}]`,
		"[ {\"op\":\"get\",\"key\":\"null\"}\r\n,\t{\"op\":\"get\",\"key\":\"k\",\"FROM\": null} ]",
	} {
		if _, err := DecodeOperations([]byte(text)); err == nil || !strings.Contains(err.Error(), "is null") {
			t.Errorf("%s gives the error %v, expected one about null", text, err)
		}
	}
	_, err := DecodeOperations([]byte(`[{"op":"put","key":"k","value":"null"}, {"op":"call","key":"c","function":"f","arguments":{"from":null}}]`))
	require.NoError(t, err)
}

func TestKnownBugNullBoundIsIgnored(t *testing.T) {
	for _, text := range []string{`[{"op":"add","key":"k","amount":1,"min":null}]`, `[{"op":"add","key":"k","amount":1,"max":null}]`} {
		var violation error
		if _, err := DecodeOperations([]byte(text)); err == nil {
			violation = errors.New("DecodeOperations accepted " + text)
		}
		require.ExpectFailure(t, violation, "DecodeOperations accepted")
	}
}
