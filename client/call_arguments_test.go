package client

import (
	"encoding/json"
	"strings"
	"testing"
	"time"
)

func TestCallRejectsDecimalsThatWouldBeRounded(t *testing.T) {
	for number, isExact := range map[string]bool{
		"0.1": true, "-19.990": true, "0.30000000000000004": true, "1E22": true, "5e-324": true, "-0.0e7": true,
		"100.000000000000000000000": true, "123456789012345678901234567890": true, `"0.12345678901234567890123"`: true,
		"12345678901234567.89": false, "0.10000000000000000001": false, "9007199254740993.0": false,
		"9007199254740993e0": false, "1e-400": false, "4e-324": false, "1E400": false,
	} {
		err := Call("stock", "price", json.RawMessage(`{"prices": [1.5, `+number+`]}`)).err
		if (err == nil) != isExact || err != nil && !strings.Contains(err.Error(), "at byte 15 without rounding") {
			t.Errorf("%s has the error %v, expected acceptance %t", number, err, isExact)
		}
	}
}

func TestCallRejectsInvalidUnicode(t *testing.T) {
	for _, test := range []struct {
		arguments any
		isValid   bool
	}{
		{map[string]string{"lot": "secret\xff"}, false},
		{map[string]int{"secret\xff": 1}, false},
		{json.RawMessage(`"secret\ud800"`), false},
		{[]any{json.RawMessage("\"secret\xff\"")}, false},
		{[]any{"\uFFFD \\ufffd \x01", json.Number("1"), time.Second, json.RawMessage(`"\ufffd \ud83d\ude00"`)}, true},
	} {
		err := Call("stock", "price", test.arguments).err
		if (err == nil) != test.isValid || err != nil && strings.Contains(err.Error(), "secret") {
			t.Errorf("%q has the error %v, expected acceptance %t", test.arguments, err, test.isValid)
		}
	}
}
