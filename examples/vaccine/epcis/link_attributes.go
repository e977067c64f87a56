package epcis

import (
	"cmp"
	"net/url"
	"slices"
	"strings"
)

// The application identifiers of a lot number and of an expiry date, YYMMDD.
const lotCode, expiryCode = "10", "17"

// ListLinkLots returns the lot numbers in a Digital Link that [CanonicalizeIdentifier] removes.
func ListLinkLots(uri string) []string {
	canonical, _ := CanonicalizeIdentifier(uri)
	return parseLinkAttributes(uri, canonical)[lotCode]
}

// parseLinkAttributes returns the qualifiers and query parameters that uri has and its canonical form lacks.
// It omits the parameters that only instruct a resolver.
func parseLinkAttributes(uri, canonical string) url.Values {
	if _, isURN := cutPrefixFold(uri, "urn:"); isURN || uri == canonical {
		return nil
	}
	link, canonicalLink := parseDigitalLink(uri), parseDigitalLink(canonical)
	attributes := url.Values{}
	addAttribute := func(code, value string) {
		if value != "" && value != canonicalLink.qualifiers[code] && !isEmptyExtension(code, value) && code != "linkType" && code != "context" {
			attributes.Add(code, value)
		}
	}
	for code, value := range link.qualifiers {
		addAttribute(code, value)
	}
	for parameter := range strings.SplitSeq(link.query, "&") {
		name, value, _ := strings.Cut(parameter, "=")
		if unescaped, err := url.PathUnescape(value); err == nil {
			value = unescaped
		}
		addAttribute(cmp.Or(shortNames[name], name), value)
	}
	for code, values := range attributes {
		slices.Sort(values)
		attributes[code] = slices.Compact(values)
	}
	return attributes
}

// appendLinkAttributes returns the text by which an identifier contributes to [Event.ID].
func appendLinkAttributes(canonical string, attributes url.Values) string {
	if len(attributes) == 0 {
		return canonical
	}
	return canonical + "?" + attributes.Encode()
}

// IsCompatibleWith reports whether e and other differ only in an error declaration and in link attributes that one
// of them omits, as an EPC URN must. The relation is not transitive.
func (e *Event) IsCompatibleWith(other *Event) bool {
	for key, values := range e.LinkAttributes {
		if otherValues, exists := other.LinkAttributes[key]; exists && !slices.Equal(values, otherValues) {
			return false
		}
	}
	return e.BaseID == other.BaseID
}

// recordLinkAttributes returns the attributes of uri, the text of field, and records them for setBaseID.
func (r *fieldReader) recordLinkAttributes(field *node, uri, canonical string) url.Values {
	attributes := parseLinkAttributes(uri, canonical)
	for code, values := range attributes {
		if r.canonicalLinks == nil {
			r.canonicalLinks, r.linkAttributes = map[*node]string{}, map[[2]string][]string{}
		}
		key := [2]string{canonical, code}
		r.canonicalLinks[field], r.linkAttributes[key] = canonical, append(r.linkAttributes[key], values...)
	}
	return attributes
}

// setBaseID sets the BaseID and LinkAttributes of event, whose ID must be set. It removes the attributes from root.
func (r *fieldReader) setBaseID(event *Event, root *node) {
	for field, canonical := range r.canonicalLinks {
		field.text = canonical
	}
	for key, values := range r.linkAttributes {
		slices.Sort(values)
		r.linkAttributes[key] = slices.Compact(values)
	}
	event.BaseID, event.LinkAttributes = event.ID, r.linkAttributes
	if len(r.canonicalLinks) > 0 || event.ErrorDeclaration != nil {
		event.BaseID = computeID(root, "recordTime", "errorDeclaration")
	}
	if event.ErrorDeclaration != nil {
		event.ErrorDeclaration.BaseID = computeID(root, "recordTime")
	}
}

// readLinkAttributes returns the attributes of uri that the event's master data do not repeat, and records its lot.
func (r *fieldReader) readLinkAttributes(field *node, uri, canonical string) url.Values {
	attributes := r.recordLinkAttributes(field, uri, canonical)
	if slices.Equal(attributes[lotCode], []string{r.lot}) {
		attributes.Del(lotCode)
	}
	if r.expiry != "" && slices.Equal(attributes[expiryCode], []string{strings.ReplaceAll(r.expiry[2:], "-", "")}) {
		attributes.Del(expiryCode)
	}
	if attributes.Has(lotCode) {
		if r.lotsByIdentifier == nil {
			r.lotsByIdentifier = map[string][]string{}
		}
		r.lotsByIdentifier[canonical] = append(r.lotsByIdentifier[canonical], attributes[lotCode]...)
	}
	return attributes
}
