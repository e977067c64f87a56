package clientcli

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"pinegate.example/cordon/client"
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

// Each verdict takes as many seconds as its delivery has bytes.
func TestTimeoutOfImportAppliesToEachVerdict(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var verdicts []client.ForwardedVerdict
		for _, seconds := range []int{9, 9, 9, 11, 1} {
			verdicts = append(verdicts, client.ForwardedVerdict{Delivery: make([]byte, seconds)})
		}
		var output strings.Builder
		err := applyVerdicts(t.Context(), &output, Options{Timeout: 10 * time.Second}, verdicts, func(ctx context.Context, verdict client.ForwardedVerdict) (client.Message, error) {
			time.Sleep(time.Duration(len(verdict.Delivery)) * time.Second)
			return client.Message{Status: client.MessageRejected}, ctx.Err()
		})
		if lineCount := strings.Count(output.String(), "\n"); lineCount != 3 || fmt.Sprint(err) != "verdict 4: context deadline exceeded" {
			t.Errorf("the import has printed %d lines with the error %v, expected 3 and a timeout of the fourth verdict", lineCount, err)
		}
	})
}
