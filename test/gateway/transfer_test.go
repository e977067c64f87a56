package gateway

import (
	"fmt"
	"io"
	"net"
	"net/url"
	"strings"
	"testing"

	"pinegate.example/cordon/internal/require"
)

func (c *consortium) testFiles(t *testing.T) {
	const target = "all/file?key=report"
	content := strings.Repeat("0123456789", 100_000)
	c.supplier.expect(t, 404, "record_absent", "GET "+target, "")
	stored := c.maker.expect(t, 200, `"size":1000000`, "PUT "+target, content, "Idempotency-Key: report")
	c.maker.expect(t, 409, "idempotency_key_reused", "PUT "+target, "other", "Idempotency-Key: report")
	c.maker.expect(t, 200, stored.body, "PUT "+target, content, "Idempotency-Key: report")
	c.maker.expect(t, 400, "invalid_request", "PUT all/file?key=a/.file/b", "content")

	// A body that ends before its Content-Length must not replace the file.
	request := c.maker.buildRequest(newContext(t), "PUT "+target, "")
	connection := require.Value((&net.Dialer{}).DialContext(newContext(t), "tcp", request.URL.Host)).(*net.TCPConn)
	defer connection.Close()
	require.Value(fmt.Fprintf(connection, "PUT %s HTTP/1.1\r\nHost: %s\r\nAuthorization: %s\r\nIdempotency-Key: short\r\nContent-Length: 9\r\n\r\nshort",
		request.URL.RequestURI(), request.URL.Host, request.Header.Get("Authorization")))
	require.NoError(t, connection.CloseWrite())
	if response := string(require.Value(io.ReadAll(connection))); !strings.Contains(response, "the body is incomplete") {
		t.Errorf("a truncated upload got %q", response)
	}

	if fetched := c.supplier.expect(t, 200, "", "GET "+target, ""); fetched.body != content || !strings.Contains(stored.body, fetched.header.Get("Cordon-File-Sha256")) {
		t.Errorf("got %d bytes with %v, expected the file %s", len(fetched.body), fetched.header, stored.body)
	}
	uploadID := decodeBody[struct{ Upload string }](t, c.maker.expect(t, 200, "", "GET all/record?key=report", "").body).Upload
	c.supplier.putRecord(t, "all", "report/.file/chunk/{"+uploadID+"}/3", "changed")
	response, err := c.maker.client.Do(c.maker.buildRequest(newContext(t), "GET "+target, ""))
	require.NoError(t, err)
	defer response.Body.Close()
	if _, err := io.ReadAll(response.Body); err == nil {
		t.Error("the download of a damaged file ended without an error")
	}
	c.supplier.putRecord(t, "all", "report/.file/chunk/{"+uploadID+"}/0", "changed")
	c.maker.expect(t, 422, "file_damaged", "GET "+target, "")
	c.maker.expect(t, 200, `"position"`, "DELETE "+target, "")
	c.maker.expect(t, 200, `"items":[]`, "GET all/records?prefix="+url.QueryEscape("report/.file/chunk/"), "")
}

func (c *consortium) testLoads(t *testing.T) {
	const target, rates = "POST all/loads?format=csv&key=code&value=rate&prefix=rate/", "Code;Rate\n1;10\n2;20\n"
	c.maker.expect(t, 200, `{"records":2,"written":false}`, target+"&check=true", rates)
	c.maker.expect(t, 400, `body: line 4: it has the same key as line 2...not_sent`, target, rates+"1;30\n")
	c.maker.expect(t, 400, "format", "POST all/loads?format=xml", rates)
	c.maker.expect(t, 200, `"items":[]`, "GET all/records?prefix=rate/", "")
	loaded := c.maker.expect(t, 200, `{"records":2,"written":true`, target, rates, "Idempotency-Key: rates")
	c.supplier.putRecord(t, "all", "rate/1", "later")
	c.maker.expect(t, 200, loaded.body, target, rates, "Idempotency-Key: rates")
	c.supplier.expect(t, 200, `"value":"later"..."value":"20"`, "GET all/records?prefix=rate/", "")
}
