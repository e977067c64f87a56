package importer

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"unicode/utf8"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const readBufferBytes = 256 << 10

var (
	byteOrderMark        = []byte("\uFEFF")
	replacementCharacter = []byte("\uFFFD")
)

// textReader yields the text of a file as UTF-8.
type textReader struct {
	*bufio.Reader
	// sourceEncoding is empty for UTF-8, which is not decoded. The row parsers validate it.
	sourceEncoding string
	// misreadMark is what the encoding of Options makes of a UTF-8 byte-order mark, or nil if that encoding is not used.
	misreadMark []byte
	// undecoded sees the file's bytes if the encoding of Options is used.
	undecoded *utf8Validator
}

// utf8Validator is a writer that never fails.
type utf8Validator struct {
	validator              io.WriteCloser
	hasNonASCII, isInvalid bool
}

func (v *utf8Validator) Write(data []byte) (int, error) {
	if !v.isInvalid {
		_, err := v.validator.Write(data)
		v.isInvalid = err != nil
		v.hasNonASCII = v.hasNonASCII || slices.ContainsFunc(data, func(b byte) bool { return b >= utf8.RuneSelf })
	}
	return len(data), nil
}

// checkAmbiguity rejects a completely read file that is also valid UTF-8, with other characters. It selects no encoding.
func (r *textReader) checkAmbiguity() error {
	if v := r.undecoded; v.hasNonASCII && !v.isInvalid && v.validator.Close() == nil {
		return fmt.Errorf("the text is valid UTF-8, but --encoding would read it as %s; "+
			"save the file as UTF-8 with a byte-order mark, or convert all files to UTF-8 and omit --encoding", r.sourceEncoding)
	}
	return nil
}

// newTextReader decodes input from encodingName, unless input starts with a byte-order mark.
func newTextReader(input io.Reader, encodingName string) (*textReader, error) {
	textEncoding := encoding.Nop
	if encodingName != "" {
		var err error
		if textEncoding, err = htmlindex.Get(encodingName); err != nil {
			return nil, fmt.Errorf("unknown encoding %q; try utf-8, windows-1252 or shift_jis", encodingName)
		}
	}
	buffered := bufio.NewReaderSize(input, readBufferBytes)
	var misreadMark []byte
	source, undecoded := io.Reader(buffered), &utf8Validator{validator: transform.NewWriter(io.Discard, encoding.UTF8Validator)}
	switch start, _ := buffered.Peek(len(byteOrderMark)); {
	case bytes.HasPrefix(start, []byte("\xff\xfe")) || bytes.HasPrefix(start, []byte("\xfe\xff")):
		encodingName = "UTF-16"
	case bytes.Equal(start, byteOrderMark) || textEncoding == unicode.UTF8:
		textEncoding, encodingName = encoding.Nop, ""
	case encodingName != "":
		misreadMark, _ = textEncoding.NewDecoder().Bytes(byteOrderMark) // A decoder reports no invalid input.
		source = io.TeeReader(buffered, undecoded)
	}
	decoded := transform.NewReader(source, unicode.BOMOverride(textEncoding.NewDecoder()))
	return &textReader{bufio.NewReaderSize(decoded, maxRowBytes), encodingName, misreadMark, undecoded}, nil
}

// checkDecoding rejects U+FFFD in decoded text, because a decoder substitutes it for invalid input without an error.
// It also rejects the start of a UTF-8 export that was appended to a file in another encoding.
func (r *textReader) checkDecoding(row []byte) error {
	if len(r.misreadMark) > 0 && bytes.HasPrefix(row, r.misreadMark) {
		return fmt.Errorf("it has a byte-order mark of UTF-8, but the lines above it are read as %s; "+
			"put each encoding in its own file", r.sourceEncoding)
	}
	if r.sourceEncoding != "" && bytes.Contains(row, replacementCharacter) {
		return fmt.Errorf("the text is not valid %s, or has the replacement character U+FFFD; "+
			"check --encoding, or save the file as UTF-8", r.sourceEncoding)
	}
	return nil
}

// scanRows calls visit with each token of split and its first line number, which it adds to any error.
func (r *textReader) scanRows(firstLine int, split bufio.SplitFunc, visit func(line int, row []byte) error) error {
	scanner := bufio.NewScanner(r)
	scanner.Buffer(make([]byte, readBufferBytes), maxRowBytes)
	scanner.Split(split)
	line := firstLine
	// After a read error, the scanner still yields the incomplete last row.
	for scanner.Scan() && scanner.Err() == nil {
		err := r.checkDecoding(scanner.Bytes())
		if err == nil {
			err = visit(line, scanner.Bytes())
		}
		if errors.Is(err, errAmbiguousRow) {
			return err
		} else if err != nil {
			return fmt.Errorf("line %d: %w", line, err)
		}
		line += countLineEndings(scanner.Bytes())
	}
	switch err := scanner.Err(); {
	case errors.Is(err, bufio.ErrTooLong):
		return fmt.Errorf("line %d: the row exceeds %d bytes; look for an unclosed quote", line, maxRowBytes)
	case err != nil:
		return fmt.Errorf("line %d: %w", line, err)
	}
	return nil
}

// splitLine is a bufio.SplitFunc that yields a line with its ending, which is LF, CRLF or CR.
func splitLine(data []byte, atEOF bool) (length int, line []byte, err error) {
	switch index := bytes.IndexAny(data, "\r\n"); {
	case index >= 0 && bytes.HasPrefix(data[index:], []byte("\r\n")):
		length = index + 2
	case index >= 0 && (data[index] == '\n' || index+1 < len(data)):
		length = index + 1
	case atEOF && len(data) > 0:
		length = len(data)
	default:
		return 0, nil, nil
	}
	return length, data[:length], nil
}

func countLineEndings(text []byte) int {
	return bytes.Count(text, []byte("\n")) + bytes.Count(text, []byte("\r")) - bytes.Count(text, []byte("\r\n"))
}

// trimLine removes surrounding whitespace, and the byte-order mark that starts each of several concatenated files.
func trimLine(line []byte) []byte { return bytes.TrimSpace(bytes.TrimPrefix(line, byteOrderMark)) }
