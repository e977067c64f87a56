package script

import (
	"bytes"
	"fmt"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
)

// CheckDecimals returns an error if the JSON text has a decimal number that a contract would receive rounded.
// It leaves syntax errors to the contract's decoder.
func CheckDecimals(text []byte) error {
	if !mayContainDecimal(text) {
		return nil
	}
	decoder := jsontext.NewDecoder(bytes.NewBuffer(text), jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))
	for token, err := decoder.ReadToken(); err == nil; token, err = decoder.ReadToken() {
		if token.Kind() != '0' {
			continue
		}
		if number := token.String(); strings.ContainsAny(number, ".eE") && !isExactDecimal(number) {
			return fmt.Errorf("a 64-bit float cannot hold the decimal number at byte %d without rounding; "+
				"pass it as a string, or as an integer of a smaller unit", int(decoder.InputOffset())-len(number))
		}
	}
	return nil
}

// mayContainDecimal reports whether a digit outside the strings of text precedes a decimal point or an exponent.
func mayContainDecimal(text []byte) bool {
	for index, isInString := 0, false; index < len(text); index++ {
		switch c := text[index]; {
		case c == '"':
			isInString = !isInString
		case c == '\\':
			index++
		case !isInString && index > 0 && (c == '.' || c == 'e' || c == 'E') && '0' <= text[index-1] && text[index-1] <= '9':
			return true
		}
	}
	return false
}

// isExactDecimal reports whether a JSON number has the same value after it is parsed as a float and encoded again.
func isExactDecimal(number string) bool {
	value, err := strconv.ParseFloat(number, 64)
	return err == nil && extractSignificantDigits(number) == extractSignificantDigits(strconv.FormatFloat(value, 'e', -1, 64))
}

func extractSignificantDigits(number string) string {
	mantissa, _, _ := strings.Cut(strings.ToLower(number), "e")
	return strings.Trim(strings.Replace(mantissa, ".", "", 1), "-0")
}
