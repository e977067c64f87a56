package epcis

import (
	"slices"
	"time"
)

// EventType is one of the constants below, or a vendor's event type: its
// name in JSON, and {namespace}name in XML.
type EventType string

// The standard event types. QuantityEvent exists only in EPCIS 1.x.
const (
	ObjectEvent         EventType = "ObjectEvent"
	AggregationEvent    EventType = "AggregationEvent"
	TransactionEvent    EventType = "TransactionEvent"
	TransformationEvent EventType = "TransformationEvent"
	AssociationEvent    EventType = "AssociationEvent"
	QuantityEvent       EventType = "QuantityEvent"
)

func (t EventType) requiresAction() bool {
	return t == ObjectEvent || t == AggregationEvent || t == TransactionEvent || t == AssociationEvent
}

func (t EventType) isStandard() bool {
	return t.requiresAction() || t == TransformationEvent || t == QuantityEvent
}

// Action states how an event relates to the life cycle of its subject.
type Action string

// The actions. Transformation and quantity events have none.
const (
	ActionAdd     Action = "ADD"
	ActionObserve Action = "OBSERVE"
	ActionDelete  Action = "DELETE"
)

// Format is the syntax and schema of an event's text.
type Format string

// The formats. EPCIS 1.2 is a superset of 1.0 and 1.1, so they share FormatXML1.
const (
	FormatJSON Format = "json-2.0"
	FormatXML1 Format = "xml-1.2"
	FormatXML2 Format = "xml-2.0"
)

// Original is an event as its sender wrote it. It is self-contained, and it is
// all that an application needs to store. Its strings are valid UTF-8, so
// encoding/json preserves them.
type Original struct {
	Format Format `json:"format"`
	// Context is what Text inherited from its document: the XML namespace
	// declarations in scope, or the document's @context as a JSON array.
	Context string `json:"context,omitempty"`
	// Text is the event's XML element or JSON object. It shares memory with the
	// whole document; use strings.Clone to retain it alone.
	Text string `json:"text"`
}

// Event holds the fields that an application indexes. Absent fields are zero.
// Sensor data and vendor extensions are only in Original.
type Event struct {
	// ID is the key for idempotent capture: 64 hexadecimal digits, the SHA-256 of
	// the event's whole content, EventID and extensions included. It does not
	// depend on recordTime, layout, comments, namespace prefixes, field order,
	// the order of standard lists, empty standard fields, or the spelling of times,
	// sensor data and the identifiers, CBV values and quantities below. An event
	// has the same ID in XML and JSON if its other values, which are those of vendor
	// extensions, have the same text. It is not the CBV's event hash ID.
	// A Digital Link's lot, expiry and other attributes are content, unless they repeat Lot or Expiry.
	ID string
	// BaseID is the ID of the event without LinkAttributes and ErrorDeclaration. See [Event.IsCompatibleWith].
	BaseID string
	// EventID is the sender's optional eventID. It is not unique: an error
	// declaration repeats the EventID of the event that it retracts.
	EventID string

	Type           EventType
	Time           time.Time // in UTC
	TimeZoneOffset string    // of the location where the event occurred, such as "-06:00"
	Action         Action

	BusinessStep     string // such as "shipping"
	Disposition      string // such as "in_transit"
	ReadPoint        string
	BusinessLocation string

	EPCs     []string
	Parent   string
	Children []string
	Inputs   []string
	Outputs  []string

	Quantities       []Quantity // also the class and quantity of a QuantityEvent
	ChildQuantities  []Quantity
	InputQuantities  []Quantity
	OutputQuantities []Quantity

	TransformationID     string
	BusinessTransactions []Reference // Type is "po", "desadv", ...
	Sources              []Reference // Type is "owning_party", "possessing_party" or "location"
	Destinations         []Reference

	// Lot and Expiry (YYYY-MM-DD) are the CBV or GS1 US Healthcare attributes
	// lotNumber and itemExpirationDate. For the lot in an LGTIN, see [SplitGTIN].
	Lot    string
	Expiry string
	// LotsByIdentifier holds the lot numbers other than Lot that the Digital Links of serialized objects state.
	LotsByIdentifier map[string][]string
	// LinkAttributes holds the sorted values that canonicalization removes from Digital Links, by canonical identifier
	// and attribute name.
	LinkAttributes map[[2]string][]string

	// ErrorDeclaration is non-nil if this event retracts an earlier one. Such an
	// event must not be applied as if it had occurred a second time.
	ErrorDeclaration *ErrorDeclaration

	Line     int // of the event's first byte, counted from 1
	Original Original
}

// Quantity is an amount of a class of objects, such as a GTIN or a lot.
type Quantity struct {
	Class     string
	Amount    float64
	HasAmount bool   // false if the sender left the amount unspecified
	Unit      string // UN/CEFACT code; empty for a count
}

// Reference is a business transaction, source or destination.
type Reference struct {
	Type string
	ID   string
}

// ErrorDeclaration asserts that an earlier event is erroneous.
type ErrorDeclaration struct {
	// RetractedID is the [Event.ID] of the erroneous event, which the standard
	// requires to be identical except for the declaration and recordTime.
	RetractedID string
	// BaseID is the ID of the declaring event without its LinkAttributes.
	BaseID             string
	Time               time.Time // in UTC
	Reason             string    // such as "did_not_occur"
	CorrectiveEventIDs []string  // values of [Event.EventID]
}

// ListIdentifiers returns the objects and classes that the event names in any role, and its
// TransformationID, sorted and without duplicates. Locations and parties are not included.
func (e *Event) ListIdentifiers() []string {
	identifiers := slices.Concat(e.EPCs, e.Children, e.Inputs, e.Outputs)
	if e.Parent != "" {
		identifiers = append(identifiers, e.Parent)
	}
	if e.TransformationID != "" {
		identifiers = append(identifiers, e.TransformationID)
	}
	for _, quantity := range slices.Concat(e.Quantities, e.ChildQuantities, e.InputQuantities, e.OutputQuantities) {
		identifiers = append(identifiers, quantity.Class)
	}
	slices.Sort(identifiers)
	return slices.Compact(identifiers)
}
