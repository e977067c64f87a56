package gateway

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/submission/submissiontest"
	"pinegate.example/cordon/test/harness"
)

func TestRejectedRequestsSendNothing(t *testing.T) {
	tokenPath := filepath.Join(t.TempDir(), "token")
	c := startCaller(t, submissiontest.StartCluster(t).WriteProfile(), tokenPath)
	if mode := require.Value(os.Stat(tokenPath)).Mode(); mode != 0o600 {
		t.Errorf("the token file has mode %v, expected 0600", mode)
	}
	const put, post = "PUT maker/record?key=k", "POST maker/transactions"
	const operation = `{"op":"put","key":"k","value":"secret"}`
	for _, test := range []struct {
		line, body, header string
		status             int
		expected           string
	}{
		{put, "secret", "Authorization: ", 401, "unauthenticated"},
		{put, "secret", "Authorization: Bearer " + c.Token[1:], 401, "unauthenticated"},
		{put, "secret", "Authorization: Basic " + c.Token, 401, "unauthenticated"},
		{put + "&access_token=" + c.Token, "secret", "Authorization: ", 401, "unauthenticated"},
		{"GET /v1/openapi.yaml", "", "Authorization: ", 401, "unauthenticated"},
		{"GET /absent", "", "Authorization: ", 401, "unauthenticated"},
		{put, "secret", "Origin: null", 403, "browser_request"},
		{put, "secret", "Sec-Fetch-Site: same-origin", 403, "browser_request"},
		{"OPTIONS maker/transactions", "", "Origin: https://site.example", 403, "browser_request"},
		{put, "secret", "Host: localhost.site.example:8470", 403, "wrong_host"},
		{"GET maker/record/k", "", "", 404, "unknown_path"},
		{"GET all/../maker/record?key=k", "", "", 404, "unknown_path"},
		{"POST maker/record?key=k", "secret", "", 405, "GET, HEAD, PUT, DELETE"},
		{"PUT supplier/record?key=k", "secret", "", 404, `unknown_collection...all, maker..."not_sent"`},
		{put, "secret", "Idempotency-Key: ", 400, `0 Idempotency-Key headers..."not_sent"`},
		{put, "secret", `Idempotency-Key: ""`, 400, "1 to 64"},
		{put, "secret", "Idempotency-Key: " + strings.Repeat("k", 65), 400, "1 to 64"},
		{put, "secret", "Content-Encoding: gzip", 400, "Content-Encoding"},
		{put, "secret", "Content-Type: multipart/form-data; boundary=b", 400, "multipart"},
		{put, strings.Repeat("v", 256<<10+1), "", 413, "262144 bytes"},
		{put, strings.Repeat("v", 256<<10+1), "Transfer-Encoding: chunked", 413, "262144 bytes"},
		{put + strings.Repeat("k", 1024), "secret", "", 400, "1025 bytes"},
		{put + "&key=l", "secret", "", 400, "key is repeated"},
		{put + ";secret", "secret", "", 400, "%3B"},
		{put + "&disclose=all", "secret", "", 400, "expected request, result"},
		{put + "&disclose=dependency:maker", "secret", "", 400, "does not depend"},
		{"PUT maker/record", "secret", "", 400, "key is missing"},
		{"GET maker/records?prefx=a", "", "", 400, `unknown parameter \"prefx\"`},
		{"GET maker/records?reverse=yes", "", "", 400, "neither true nor false"},
		{"GET maker/records?limit=0", "", "", 400, "1 to 100000"},
		{"GET maker/records?at=", "", "", 400, "at is empty"},
		{"GET maker/records?cursor=c1", "", "", 400, "cursor is damaged"},
		{"GET maker/feed", "", "Last-Event-ID: -1", 400, "Last-Event-ID"},
		{"GET maker/values?via=all", "", "", 400, "not_a_dependency"},
		{"PUT maker/contracts/broken/approval", "def f(:", "", 400, `broken.star:1..."not_sent"`},
		{post, operation, "", 400, "not a JSON array"},
		{post, "[]", "", 400, "invalid transaction"},
		{post, "[" + operation, "", 400, "incomplete JSON"},
		{post, "[" + operation + "]]", "", 400, "data after"},
		{post, "[" + strings.Repeat(operation+",", 8192) + operation + "]", "", 400, "more than 8192"},
		{post, `[{"op":"put","key":"k","value":"secret","value":""}]`, "", 400, "repeated field"},
		{post, `[{"op":"put","key":"k","value":"secret\ud800"}]`, "", 400, "invalid or incomplete JSON"},
		{post, "[{\"op\":\"put\",\"key\":\"k\",\"value\":\"secret\xff\"}]", "", 400, "not UTF-8"},
		{post, `[{"op":"add","key":"k","amount":"secret"}]`, "", 400, "/0/amount has the wrong type"},
		{post, `[{"op":"add","key":"k","amount":9223372036854775808}]`, "", 400, "expected int64"},
		{post, `[{"op":"call","key":"k","function":"f","arguments":` + strings.Repeat("[", 1<<20), "", 400, "invalid or incomplete JSON"},
		{post + "?after=all", "[" + operation + "]", "", 400, "COLLECTION:POSITION"},
	} {
		answer := c.expect(t, test.status, test.expected, test.line, test.body, test.header)
		if strings.Contains(answer.body, "secret") || strings.Contains(answer.body, c.Token) || answer.header.Get("Access-Control-Allow-Origin") != "" {
			t.Errorf("%.100s: the response %+v has a value, the token or a CORS header", test.line, answer)
		}
	}
	c.expect(t, 200, `"position":1,..."values":[{"exists":false`, post, `[{"op":"get","key":"k"}]`, "Host: localhost", "Transfer-Encoding: chunked")
	if output := c.GetStandardError(); strings.Count(output, "\n") != 1 || strings.Contains(output, c.Token) {
		t.Errorf("the gateway printed %q, expected one line without the token", output)
	}
}

func TestUnsafeTokenFileIsRejected(t *testing.T) {
	profilePath := submissiontest.StartCluster(t).WriteProfile()
	for _, test := range []struct {
		content  string
		mode     os.FileMode
		expected string
	}{{strings.Repeat("t", 32), 0o640, "mode 0640"}, {"", 0o600, "does not hold one token"}, {"password\n", 0o600, "does not hold one token"}} {
		// The default path.
		tokenPath := strings.TrimSuffix(profilePath, ".json") + ".token"
		require.NoError(t, os.WriteFile(tokenPath, []byte(test.content), 0o600))
		require.NoError(t, os.Chmod(tokenPath, test.mode))
		command := harness.StartCommand(t, nil, "gateway", "--profile", profilePath, "--listen", "127.0.0.1:0")
		if command.WaitForExit() == nil || !strings.Contains(command.GetStandardError(), test.expected) {
			t.Errorf("token %q: the gateway printed %q, expected a failure with %q", test.content, command.GetStandardError(), test.expected)
		}
	}
}
