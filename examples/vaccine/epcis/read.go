package epcis

import (
	"bytes"
	"fmt"
	"io"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Limits on input. Input that exceeds one is refused with an error that names it.
const (
	// MaxDocumentBytes bounds a document before text decoding.
	MaxDocumentBytes = 256 << 20
	// MaxDepth bounds the nesting within an event, and within an XML envelope.
	MaxDepth = 100
	// MaxEventValues bounds one event's elements and attributes, or JSON values.
	MaxEventValues = 2_000_000
	// MaxContextBytes bounds [Original.Context].
	MaxContextBytes = 256 << 10
	// MaxContextExpansion bounds the total size of an XML document's contexts, as a
	// multiple of its size. Consecutive events in one scope share one context.
	MaxContextExpansion = 8
	// MaxNamespaceBytes bounds a namespace URI.
	MaxNamespaceBytes = 1024
	// MaxWarnings bounds [Document.Warnings]. Further warnings are dropped.
	MaxWarnings = 20
)

const whitespace = " \t\r\n"

// Document is the result of [Read].
type Document struct {
	Events []Event // in document order
	// Warnings lists malformed GS1 identifiers, such as one with a wrong check
	// digit, which stay as written and so match no other spelling. It also lists
	// events with more than one eventID.
	Warnings []*Error
}

// Error is a defect at a line of the input.
type Error struct {
	Line  int
	Cause string
}

func (e *Error) Error() string { return fmt.Sprintf("line %d: %s", e.Line, e.Cause) }

// Read reads one document. A defect in its content is reported as an [*Error].
func Read(input io.Reader) (*Document, error) {
	data, err := io.ReadAll(io.LimitReader(input, MaxDocumentBytes+1))
	if err != nil {
		return nil, err
	}
	if len(data) > MaxDocumentBytes {
		return nil, fmt.Errorf("document exceeds the limit of %d MiB; split it", MaxDocumentBytes>>20)
	}
	text, err := decodeText(data, transform.Nop)
	if err != nil {
		return nil, err
	}
	p := &parser{text: text}
	switch content := strings.TrimLeft(text, whitespace); {
	case content == "":
		err = p.newError(0, "document is empty")
	case content[0] == '{':
		err = p.readJSONDocument()
	case content[0] == '<':
		err = p.readXMLDocument(data)
	default:
		err = p.newError(len(text)-len(content), "expected an EPCIS document that starts with '{' (JSON) or '<' (XML)")
	}
	if err != nil {
		return nil, err
	}
	return &p.document, nil
}

// ParseEvent returns the event that original was taken from. Line is 1.
func ParseEvent(original Original) (Event, error) { return parseEvent(original, false) }

// ComputeLegacyID returns the [Event.ID] under which the first version of this package stored original. That ID
// depends on the spelling of every value that is not a field of Event, such as sensor data, and ignores the
// attributes of Digital Links.
func ComputeLegacyID(original Original) (string, error) {
	event, err := parseEvent(original, true)
	return event.ID, err
}

func parseEvent(original Original, usesLegacyIDs bool) (Event, error) {
	if len(original.Text) > MaxDocumentBytes || len(original.Context) > MaxContextBytes {
		return Event{}, fmt.Errorf("stored event exceeds the limit of %d bytes of text or %d bytes of context", MaxDocumentBytes, MaxContextBytes)
	}
	p := &parser{text: original.Text, usesLegacyIDs: usesLegacyIDs}
	var err error
	switch original.Format {
	case FormatJSON:
		err = p.readStoredJSONEvent(original.Context)
	case FormatXML1, FormatXML2:
		err = p.readStoredXMLEvent(original.Context, original.Format)
	default:
		err = fmt.Errorf("format must be %s, %s or %s", FormatJSON, FormatXML1, FormatXML2)
	}
	if err != nil {
		return Event{}, err
	}
	if len(p.document.Events) != 1 || p.document.Events[0].Original.Text != original.Text {
		return Event{}, p.newError(0, "text must be exactly one event")
	}
	event := p.document.Events[0]
	event.Original = original
	return event, nil
}

// decodeText converts data to UTF-8. A byte-order mark overrides declared.
func decodeText(data []byte, declared transform.Transformer) (string, error) {
	text, _, err := transform.Bytes(unicode.BOMOverride(declared), data)
	// A decoder substitutes U+FFFD for invalid input without an error. UTF-8 is not decoded, and the parsers validate it.
	if index := bytes.Index(text, []byte("\uFFFD")); err == nil && index >= 0 && !bytes.HasSuffix(data, text) {
		err = &Error{1 + bytes.Count(text[:index], []byte("\n")), "the text is invalid in its encoding, or has U+FFFD; save it as UTF-8"}
	}
	return string(text), err
}

// parser is the state that the JSON and XML readers share.
type parser struct {
	text     string
	document Document
	// usesLegacyIDs selects the IDs of ComputeLegacyID.
	usesLegacyIDs bool

	valueCount int // in the current event

	// newlineCount is the number of newlines in text[:lineOffset].
	lineOffset, newlineCount int
}

// findLine takes time proportional to the distance from the previous offset.
func (p *parser) findLine(offset int) int {
	offset = min(offset, len(p.text))
	if offset >= p.lineOffset {
		p.newlineCount += strings.Count(p.text[p.lineOffset:offset], "\n")
	} else {
		p.newlineCount -= strings.Count(p.text[offset:p.lineOffset], "\n")
	}
	p.lineOffset = offset
	return p.newlineCount + 1
}

func (p *parser) newError(offset int, format string, arguments ...any) *Error {
	return &Error{Line: p.findLine(offset), Cause: fmt.Sprintf(format, arguments...)}
}

// countValue applies the per-event limits to one more value.
func (p *parser) countValue(offset, depth int) error {
	if depth > MaxDepth {
		return p.newError(offset, "nesting exceeds the limit of %d levels", MaxDepth)
	}
	if p.valueCount++; p.valueCount > MaxEventValues {
		return p.newError(offset, "event exceeds the limit of %d values; split it", MaxEventValues)
	}
	return nil
}
