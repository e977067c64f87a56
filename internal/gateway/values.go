package gateway

import (
	"bufio"
	"bytes"
	"io"
	"unicode/utf8"

	"pinegate.example/cordon/internal/clientjson"
)

const (
	// The encodings of the placeholders that writeValues, writeChange and writeValue replace. None can occur within a JSON string.
	emptyValuesJSON = `"values":[{"exists":false,"position":0}]`
	emptyWritesJSON = `"writes":[{"exists":false,"position":0}]`
	emptyTextJSON   = `"value":""`
	// textChunkBytes is how much of a value is encoded at a time. Its JSON is up to six times as long.
	textChunkBytes = 8 << 10
)

// sendValues sends document, which values points into unless it is nil. It encodes large values as the caller
// reads them. Its error is that of chargeResult.
func (e *exchange) sendValues(status int, contentType string, document any, values *[]clientjson.Value) error {
	var streamed []clientjson.Value
	if values != nil && countValueBytes(*values) > textChunkBytes {
		streamed, *values = *values, []clientjson.Value{{}}
	}
	envelope := encodeLine(document)
	writer, err := e.chargeResult(len(envelope) + countValueBytes(streamed))
	if err != nil {
		return err
	}
	if streamed == nil {
		sendHeader(e.writer, status, contentType, len(envelope))
		_, _ = writer.Write(envelope)
		return nil
	}
	// Without a Content-Length, an HTTP/1.0 caller could not detect a truncated response.
	var length byteCounter
	writeValues(&length, envelope, streamed)
	sendHeader(e.writer, status, contentType, int(length))
	writeValues(writer, envelope, streamed)
	return nil
}

func countValueBytes(values []clientjson.Value) (byteCount int) {
	for _, value := range values {
		if byteCount += len(value.Binary); value.Text != nil {
			byteCount += len(*value.Text)
		}
	}
	return byteCount
}

type byteCounter int

func (c *byteCounter) Write(data []byte) (int, error) {
	*c += byteCounter(len(data))
	return len(data), nil
}

// writeValues writes envelope with values in place of emptyValuesJSON. Like sendBytes, it ignores a failed write.
func writeValues(destination io.Writer, envelope []byte, values []clientjson.Value) {
	output := bufio.NewWriterSize(destination, writeChunkBytes)
	prefix, suffix, _ := bytes.Cut(envelope, []byte(emptyValuesJSON))
	_, _ = output.Write(prefix)
	separator := `"values":[`
	for _, value := range values {
		if _, err := output.WriteString(separator); err != nil {
			return
		}
		writeValue(output, clientjson.Record{Value: value})
		separator = ","
	}
	_ = output.WriteByte(']')
	_, _ = output.Write(suffix)
	_ = output.Flush()
}

// writeValue omits an empty key.
func writeValue(output *bufio.Writer, value clientjson.Record) {
	if value.Text == nil {
		_, _ = output.Write(bytes.TrimSpace(encodeLine(value)))
		return
	}
	text := *value.Text
	value.Text = new("")
	prefix, suffix, _ := bytes.Cut(bytes.TrimSpace(encodeLine(value)), []byte(emptyTextJSON))
	_, _ = output.WriteString(string(prefix) + `"value":"`)
	for len(text) > 0 {
		length := min(len(text), textChunkBytes)
		for length < len(text) && !utf8.RuneStart(text[length]) {
			length++
		}
		quoted := bytes.TrimSpace(encodeLine(text[:length]))
		_, _ = output.Write(quoted[1 : len(quoted)-1])
		text = text[length:]
	}
	_, _ = output.WriteString(`"` + string(suffix))
}
