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

// readLinkAttributes returns the attributes of uri that the event's master data do not repeat, and records its lot.
func (r *fieldReader) readLinkAttributes(uri, canonical string) url.Values {
	attributes := parseLinkAttributes(uri, canonical)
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
