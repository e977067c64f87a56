package clientcli

import (
	"strconv"
	"strings"
	"unicode/utf8"

	"pinegate.example/cordon/internal/clientjson"
)

const absentText, purgedText = "(absent)", "(purged)"

// formatText returns text, quoted if it could be misread or could control a terminal.
func formatText(text string) string {
	if text == "" || text == absentText || text == purgedText || text[0] == '"' || !utf8.ValidString(text) || strings.ContainsFunc(text, clientjson.IsUnprintable) {
		return strconv.Quote(text)
	}
	return text
}
