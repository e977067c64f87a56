package epcis

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	cbvMasterDataNamespace = "urn:epcglobal:cbv:mda"
	usHealthcareNamespace  = "http://epcis.gs1us.org/hc/ns"
)

var (
	timeZoneOffsetPattern = regexp.MustCompile(`^[+-]((0\d|1[0-3]):[0-5]\d|14:00)$`)
	decimalPattern        = regexp.MustCompile(`^[+-]?(\d+\.?\d*|\.\d+)([eE][+-]?\d+)?$`)
	// datePattern matches xsd:date, and the xsd:dateTime that some senders use instead.
	datePattern = regexp.MustCompile(`^(\d{4}-\d\d-\d\d)(T[\d:.]+)?(Z|[+-]\d\d:\d\d)?$`)
)

// fieldReader extracts an Event from a tree, and retains the first error. It
// replaces each value in the tree with its canonical spelling, for computeID.
type fieldReader struct {
	*parser
	err error
	// These become the Event fields of the same names.
	lot, expiry      string
	lotsByIdentifier map[string][]string
	linkAttributes   map[[2]string][]string
	// canonicalLinks holds the canonical identifier of each field with link attributes.
	canonicalLinks map[*node]string
}

// appendEvent appends the event in root, whose name is the event type.
func (p *parser) appendEvent(root *node, original Original) error {
	r := fieldReader{parser: p}
	r.lot = r.readText(r.findAttribute(root, "lotNumber"))
	r.expiry = r.readDate(r.findAttribute(root, "itemExpirationDate"))
	event := Event{
		Line:             p.findLine(root.offset),
		Original:         original,
		Type:             EventType(root.name),
		EventID:          r.readEventID(root),
		Time:             r.readTime(r.requireField(root, "eventTime")),
		TimeZoneOffset:   r.readTimeZoneOffset(r.requireField(root, "eventTimeZoneOffset")),
		Action:           r.readAction(root),
		BusinessStep:     r.readVocabulary(r.findField(root, "bizStep"), BusinessSteps),
		Disposition:      r.readVocabulary(r.findField(root, "disposition"), Dispositions),
		ReadPoint:        r.readLocation(r.findField(root, "readPoint")),
		BusinessLocation: r.readLocation(r.findField(root, "bizLocation")),

		EPCs:     readList(root, "epcList", r.requireIdentifier),
		Parent:   r.readIdentifier(r.findField(root, "parentID")),
		Children: readList(root, "childEPCs", r.requireIdentifier),
		Inputs:   readList(root, "inputEPCList", r.requireIdentifier),
		Outputs:  readList(root, "outputEPCList", r.requireIdentifier),

		Quantities:       readList(root, "quantityList", r.readQuantity),
		ChildQuantities:  readList(root, "childQuantityList", r.readQuantity),
		InputQuantities:  readList(root, "inputQuantityList", r.readQuantity),
		OutputQuantities: readList(root, "outputQuantityList", r.readQuantity),

		TransformationID:     r.readIdentifier(r.findField(root, "transformationID")),
		BusinessTransactions: r.readReferences(root, "bizTransactionList", BusinessTransactionTypes),
		Sources:              r.readReferences(root, "sourceList", SourceDestinationTypes),
		Destinations:         r.readReferences(root, "destinationList", SourceDestinationTypes),

		Lot:    r.lot,
		Expiry: r.expiry,
	}
	if event.Type == QuantityEvent {
		event.Quantities = append(event.Quantities, r.readQuantity(root))
	}
	if persistent := r.findField(root, "persistentDisposition"); persistent != nil {
		for _, disposition := range persistent.children {
			disposition.text = Dispositions.Canonicalize(disposition.text)
		}
	}
	if !p.usesLegacyIDs {
		r.canonicalizeFields(root, false)
	}
	if declaration := r.findField(root, "errorDeclaration"); declaration != nil {
		event.ErrorDeclaration = &ErrorDeclaration{
			RetractedID:        computeID(root, "recordTime", "errorDeclaration"),
			Time:               r.readTime(r.requireField(declaration, "declarationTime")),
			Reason:             r.readVocabulary(r.findField(declaration, "reason"), ErrorReasons),
			CorrectiveEventIDs: readList(declaration, "correctiveEventIDs", r.readText),
		}
	}
	if r.err != nil {
		return r.err
	}
	event.ID, event.LotsByIdentifier = computeID(root, "recordTime"), r.lotsByIdentifier
	r.setBaseID(&event, root)
	p.document.Events = append(p.document.Events, event)
	return nil
}

func (r *fieldReader) rejectField(field *node, cause string) {
	if r.err == nil {
		r.err = r.newError(field.offset, "%s %s", field.name, cause)
	}
}

func (r *fieldReader) addWarning(field *node, cause string) {
	if len(r.document.Warnings) < MaxWarnings {
		r.document.Warnings = append(r.document.Warnings, r.newError(field.offset, "%s: %s", field.name, cause))
	}
}

// findField returns parent's only child of that name, or nil.
// The read methods accept nil, and return a zero value for it.
func (r *fieldReader) findField(parent *node, name string) *node {
	var field *node
	for _, child := range parent.children {
		if child.isField(name) {
			if field != nil {
				r.rejectField(child, "must have a single value")
			}
			field = child
		}
	}
	return field
}

func (r *fieldReader) requireField(parent *node, name string) *node {
	field := r.findField(parent, name)
	if field == nil {
		r.rejectField(parent, "has no "+name)
	}
	return field
}

// findAttribute returns a master data attribute from the ILMD or, as senders
// wrote it before ILMD existed, from the event itself.
func (r *fieldReader) findAttribute(event *node, name string) *node {
	for _, parent := range []*node{r.findField(event, "ilmd"), event} {
		if parent == nil {
			continue
		}
		var attribute *node
		for _, child := range parent.children {
			if child.name != name || !slices.Contains([]string{"", cbvMasterDataNamespace, usHealthcareNamespace}, child.namespace) {
				continue
			}
			if attribute != nil && attribute.text != child.text {
				r.rejectField(child, "has conflicting values")
			}
			attribute = child
		}
		if attribute != nil {
			return attribute
		}
	}
	return nil
}

func readList[Item any](parent *node, name string, readItem func(*node) Item) []Item {
	var items []Item
	for _, child := range parent.children {
		if child.isField(name) {
			items = append(items, readItem(child))
		}
	}
	return items
}

func (r *fieldReader) readText(field *node) string {
	if field == nil {
		return ""
	}
	field.text = strings.Trim(field.text, whitespace)
	if field.text == "" && len(field.children) > 0 {
		r.rejectField(field, "must contain text, not nested fields")
	}
	return field.text
}

// readEventID tolerates a duplicate, because an example that GS1 publishes has
// one. It returns the last value, as common JSON parsers do.
func (r *fieldReader) readEventID(event *node) string {
	values := readList(event, "eventID", r.readText)
	if len(values) == 0 {
		return ""
	}
	if len(values) > 1 {
		r.addWarning(event, "has several values of eventID; the last is used")
	}
	return values[len(values)-1]
}

func (r *fieldReader) readTime(field *node) time.Time {
	if field == nil {
		return time.Time{}
	}
	instant, err := time.Parse(time.RFC3339, strings.ToUpper(r.readText(field)))
	if err != nil {
		r.rejectField(field, "must be a date and time with a time zone, such as 2026-03-01T14:30:00Z")
	}
	field.text = instant.UTC().Format(time.RFC3339Nano)
	return instant.UTC()
}

func (r *fieldReader) readTimeZoneOffset(field *node) string {
	offset := r.readText(field)
	if field != nil && !timeZoneOffsetPattern.MatchString(offset) {
		r.rejectField(field, "must be between -14:00 and +14:00, in the form +hh:mm")
	}
	return offset
}

func (r *fieldReader) readDate(field *node) string {
	if r.readText(field) == "" {
		return ""
	}
	if match := datePattern.FindStringSubmatch(field.text); match != nil {
		if _, err := time.Parse(time.DateOnly, match[1]); err == nil {
			return match[1]
		}
	}
	r.rejectField(field, "must be a date in the form YYYY-MM-DD")
	return ""
}

func (r *fieldReader) readAction(event *node) Action {
	if !EventType(event.name).requiresAction() {
		return ""
	}
	field := r.requireField(event, "action")
	action := Action(r.readText(field))
	if field != nil && action != ActionAdd && action != ActionObserve && action != ActionDelete {
		r.rejectField(field, "must be ADD, OBSERVE or DELETE")
	}
	return action
}

func (r *fieldReader) readVocabulary(field *node, vocabulary Vocabulary) string {
	if field == nil {
		return ""
	}
	field.text = vocabulary.Canonicalize(r.readText(field))
	return field.text
}

func (r *fieldReader) readIdentifier(field *node) string {
	if field == nil {
		return ""
	}
	uri := r.readText(field)
	canonical, err := CanonicalizeIdentifier(uri)
	if err != nil {
		r.addWarning(field, err.Error())
	}
	if field.text = canonical; !r.usesLegacyIDs {
		field.text = appendLinkAttributes(canonical, r.readLinkAttributes(field, uri, canonical))
	}
	return canonical
}

func (r *fieldReader) requireIdentifier(field *node) string {
	identifier := r.readIdentifier(field)
	if field != nil && identifier == "" {
		r.rejectField(field, "has an empty identifier")
	}
	return identifier
}

func (r *fieldReader) readLocation(field *node) string {
	if field == nil || len(field.children) == 0 {
		return r.readIdentifier(field)
	}
	return r.readIdentifier(r.requireField(field, "id"))
}

func (r *fieldReader) readQuantity(element *node) Quantity {
	quantity := Quantity{
		Class: r.requireIdentifier(r.requireField(element, "epcClass")),
		Unit:  r.readText(r.findField(element, "uom")),
	}
	if field := r.findField(element, "quantity"); r.readText(field) != "" {
		amount, err := strconv.ParseFloat(field.text, 64)
		if err != nil || !decimalPattern.MatchString(field.text) {
			r.rejectField(field, "must be a decimal number, such as 200.5")
		}
		field.text = strconv.FormatFloat(amount, 'g', -1, 64)
		quantity.Amount, quantity.HasAmount = amount, true
	}
	return quantity
}

func (r *fieldReader) readReferences(event *node, listName string, types Vocabulary) []Reference {
	return readList(event, listName, func(item *node) Reference {
		return Reference{
			Type: r.readVocabulary(r.findField(item, "type"), types),
			ID:   r.readIdentifier(r.requireField(item, listItemNames[listName])),
		}
	})
}
