package epcis

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

const sensorComponents Vocabulary = "comp"

// webVocabularyPrefixes lists what may precede a measurement type or a sensor alert type.
var webVocabularyPrefixes = []string{
	"gs1:", "https://gs1.org/voc/", "http://gs1.org/voc/", "https://www.gs1.org/voc/", "https://ref.gs1.org/voc/",
	"MT-", "MeasurementType-", "SensorAlertType-",
}

// fractionPattern excludes leading zeros and exponents, which may be part of a code such as 007 or 1E3.
var fractionPattern = regexp.MustCompile(`^-?(0|[1-9]\d*)\.\d+$`)

// canonicalizeFields gives the values below parent that fieldReader does not read their canonical spelling, for
// computeID. A value that is invalid for its type stays as written.
func (r *fieldReader) canonicalizeFields(parent *node, isSensorData bool) {
	for _, field := range parent.children {
		r.canonicalizeFields(field, isSensorData || field.isField("sensorElementList"))
		field.isUnordered = field.isField("sensorReport") || parent.isField("persistentDisposition")
		switch {
		case field.namespace == "" && (parent.isField("sensorReport") || parent.isField("sensorMetadata")):
			field.text = r.canonicalizeSensorValue(field)
		case field.name == "itemExpirationDate":
			field.text = datePattern.ReplaceAllString(field.text, "$1")
		case field.namespace == "":
		case isSensorData && fractionPattern.MatchString(field.text):
			field.text = strings.TrimSuffix(strings.TrimRight(field.text, "0"), ".")
		default:
			field.text = canonicalizeTime(field.text)
		}
	}
	if parent.namespace == "" {
		// XML writes an empty element where JSON has null or no member. However, an empty string is a sensor
		// reading, and an empty error declaration must be rejected.
		parent.children = slices.DeleteFunc(parent.children, func(field *node) bool {
			isEmpty := field.namespace == "" && field.text == "" && len(field.children) == 0
			return isEmpty && field.name != "stringValue" && field.name != "errorDeclaration"
		})
	}
}

// canonicalizeSensorValue follows the types that the standard JSON-LD context gives to the sensor fields.
func (r *fieldReader) canonicalizeSensorValue(field *node) string {
	text := strings.Trim(field.text, whitespace)
	switch field.name {
	case "time", "startTime", "endTime":
		return canonicalizeTime(text)
	case "value", "minValue", "maxValue", "meanValue", "sDev", "percRank", "percValue":
		return canonicalizeDouble(text)
	case "booleanValue":
		if value, err := strconv.ParseBool(text); err == nil {
			return strconv.FormatBool(value)
		}
	case "hexBinaryValue":
		return strings.ToUpper(text)
	case "component":
		return sensorComponents.Canonicalize(text)
	case "type", "exception":
		for _, prefix := range webVocabularyPrefixes {
			text, _ = cutPrefixFold(text, prefix)
		}
		return text
	case "deviceID", "deviceMetadata", "rawData", "dataProcessingMethod", "bizRules", "uriValue":
		identifier, _ := CanonicalizeIdentifier(text) // A malformed identifier is returned as written.
		return appendLinkAttributes(identifier, r.recordLinkAttributes(field, text, identifier))
	}
	return field.text
}

func canonicalizeDouble(text string) string {
	value, err := strconv.ParseFloat(text, 64)
	switch {
	case err != nil || !decimalPattern.MatchString(text):
		return text
	case value == 0:
		return "0" // JSON writers drop the sign of a negative zero.
	}
	return strconv.FormatFloat(value, 'g', -1, 64)
}

func canonicalizeTime(text string) string {
	instant, err := time.Parse(time.RFC3339, strings.ToUpper(text))
	if err != nil {
		return text
	}
	return instant.UTC().Format(time.RFC3339Nano)
}
