package epcis

import (
	"cmp"
	"fmt"
	"net/url"
	"slices"
	"strings"
)

// primaryKey is the syntax of a Digital Link's primary key.
type primaryKey struct {
	checkedLength int      // of the leading digits that end in a check digit; 0 if none
	length        int      // 0 if variable
	qualifiers    []string // that identify an instance or a lot, the most specific first
}

// primaryKeys is indexed by application identifier.
var primaryKeys = map[string]primaryKey{
	"00":   {checkedLength: 18, length: 18},
	"01":   {checkedLength: 14, length: 14, qualifiers: []string{"21", "235", "10"}},
	"253":  {checkedLength: 13},
	"255":  {checkedLength: 13},
	"401":  {},
	"402":  {checkedLength: 17, length: 17},
	"414":  {checkedLength: 13, length: 13, qualifiers: []string{"254"}},
	"417":  {checkedLength: 13, length: 13},
	"8003": {checkedLength: 14},
	"8004": {},
	"8006": {checkedLength: 14, length: 18, qualifiers: []string{"21", "10"}},
	"8010": {qualifiers: []string{"8011"}},
	"8017": {checkedLength: 18, length: 18},
	"8018": {checkedLength: 18, length: 18},
}

// shortNames maps the names of Digital Link 1.0 to 1.2 to application identifiers.
var shortNames = map[string]string{
	"sscc": "00", "gtin": "01", "lot": "10", "ser": "21", "cpv": "22", "gdti": "253", "glnx": "254",
	"gcn": "255", "ginc": "401", "gsin": "402", "gln": "414", "party": "417", "grai": "8003",
	"giai": "8004", "itip": "8006", "cpid": "8010", "cpsn": "8011", "gsrnp": "8017", "gsrn": "8018",
	"exp": "17",
}

// productVariantCode qualifies a GTIN, but is not part of any EPC.
const productVariantCode = "22"

// digitalLink is a parsed URI. code and value are its primary key, and query is still escaped.
type digitalLink struct {
	code, value, query string
	qualifiers         map[string]string
}

// convertDigitalLink returns "" if uri is not a Digital Link.
func convertDigitalLink(uri string) (string, error) {
	link := parseDigitalLink(uri)
	if link.code == "" {
		return "", nil
	}
	return primaryKeys[link.code].convertPath(link.code, link.value, link.qualifiers, link.query)
}

// parseDigitalLink returns the zero value if uri has no primary key. The path may have
// any prefix, so it is read from its end: qualifier pairs, then the primary key.
func parseDigitalLink(uri string) digitalLink {
	location, found := cutPrefixFold(uri, "https://")
	if !found {
		if location, found = cutPrefixFold(uri, "http://"); !found {
			return digitalLink{}
		}
	}
	location, _, _ = strings.Cut(location, "#")
	location, query, _ := strings.Cut(location, "?")
	segments := strings.Split(strings.TrimSuffix(location, "/"), "/")[1:]

	const maxPairCount = 4 // key, product variant, lot and serial number
	qualifiers := make(map[string]string, maxPairCount)
	for index := len(segments) - 2; index >= 0 && len(qualifiers) < maxPairCount; index -= 2 {
		code := cmp.Or(shortNames[segments[index]], segments[index])
		value, err := url.PathUnescape(segments[index+1])
		if err != nil || value == "" || qualifiers[code] != "" {
			return digitalLink{}
		}
		if _, isPrimary := primaryKeys[code]; isPrimary {
			return digitalLink{code, value, query, qualifiers}
		}
		qualifiers[code] = value
	}
	return digitalLink{}
}

func (k primaryKey) convertPath(code, value string, qualifiers map[string]string, query string) (string, error) {
	if code == "01" && (len(value) == 8 || len(value) == 12 || len(value) == 13) {
		value = strings.Repeat("0", k.length-len(value)) + value
	}
	digitCount := max(k.checkedLength, k.length, minPrefixDigits)
	if len(value) < digitCount || !isDigits(value[:digitCount]) || (k.length != 0 && len(value) != k.length) {
		return "", nil
	}
	for qualifier := range qualifiers {
		if !slices.Contains(k.qualifiers, qualifier) && (qualifier != productVariantCode || !slices.Contains(k.qualifiers, "10")) {
			return "", nil
		}
	}
	if k.checkedLength != 0 && !hasValidCheckDigit(value[:k.checkedLength]) {
		return "", fmt.Errorf("wrong check digit in application identifier %s", code)
	}
	// A qualifier belongs in the path. Ignoring one in the query would give
	// distinct objects the identifier of their class.
	for parameter := range strings.SplitSeq(query, "&") {
		name, escaped, _ := strings.Cut(parameter, "=")
		if name = cmp.Or(shortNames[name], name); slices.Contains(k.qualifiers, name) && qualifiers[name] == "" {
			var err error
			if qualifiers[name], err = url.PathUnescape(escaped); err != nil {
				return "", fmt.Errorf("incorrect percent-encoding in application identifier %s", name)
			}
		}
	}
	for _, qualifier := range k.qualifiers {
		if qualifiers[qualifier] != "" {
			return formatDigitalLink(code, value, qualifier, qualifiers[qualifier]), nil
		}
	}
	return formatDigitalLink(code, value, "", ""), nil
}

func formatDigitalLink(code, key, qualifierCode, qualifier string) string {
	if qualifierCode == "" || isEmptyExtension(qualifierCode, qualifier) {
		return canonicalPrefix + code + "/" + escapeSegment(key)
	}
	return canonicalPrefix + code + "/" + escapeSegment(key) + "/" + qualifierCode + "/" + escapeSegment(qualifier)
}

// isEmptyExtension reports whether a qualifier is the extension 0 of an SGLN, which means that the GLN has none.
func isEmptyExtension(code, value string) bool { return code == "254" && value == "0" }

// escapeSegment percent-encodes all but the unreserved characters of RFC 3986.
func escapeSegment(value string) string {
	return strings.ReplaceAll(url.QueryEscape(value), "+", "%20")
}
