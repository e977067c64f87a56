package clientcli

import (
	"fmt"
	"strings"
	"testing"
)

func TestVerdictFileIsParsedCompletelyOrRefused(t *testing.T) {
	const line = `{"collection":"a+b","delivery":"AQ=="}`
	for content, expected := range map[string]string{
		"\ufeff" + line + "\r\n\r\n" + line: "2 <nil>",
		line + "\n" + line[:20]:             "0 line 2 is not",
		line + "\n{}\n":                     "0 line 2 is not",
		"\n":                                "0 the file has no verdict",
	} {
		if verdicts, err := parseVerdicts([]byte(content)); !strings.HasPrefix(fmt.Sprint(len(verdicts), " ", err), expected) {
			t.Errorf("%q gives %d verdicts and the error %v, expected %q", content, len(verdicts), err, expected)
		}
	}
}
