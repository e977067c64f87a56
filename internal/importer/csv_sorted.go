package importer

import (
	"bytes"
	"slices"
)

// resemblesRecordIn reports whether cells, a row above the header that passes checkCells, resembles one of the first
// rows of text, which follows the header. Without such rows, a key and one more cell suffice.
func (t *table) resemblesRecordIn(cells [][]byte, text []byte) (isRecord bool) {
	key, hasValue := bytes.ToLower(bytes.TrimSpace(cells[t.keyIndexes[0]])), countNonemptyCells(cells) > 1
	if len(key) == 0 || isLabel(cells[0]) {
		return false
	}
	isEquallyFilled := func(a, b []byte) bool { return (len(bytes.TrimSpace(a)) == 0) == (len(bytes.TrimSpace(b)) == 0) }
	parser := rowParser{separator: t.parser.separator, isPadded: t.parser.isPadded}
	var sample recordSample
	isKeyRepeated := false
	for rowCount := 0; rowCount < 2*maxHeaderLine && len(text) > 0; rowCount++ {
		length, _, err := parser.splitRow(text, true)
		if err != nil {
			return isRecord // The import fails at this row, unless it only exceeds text.
		}
		if text = text[length:]; countNonemptyCells(parser.cells) == 0 || t.checkCells(parser.cells) != nil {
			continue
		}
		if slices.EqualFunc(parser.cells, t.columns, matchesName) {
			if sample.cellCount > 0 {
				return isRecord && !isKeyRepeated // A sorted export has no key on both sides of its header, whereas a title recurs.
			}
			continue
		}
		rowKey := bytes.ToLower(bytes.TrimSpace(parser.cells[t.keyIndexes[0]]))
		isKeyRepeated = isKeyRepeated || !slices.ContainsFunc(t.keyIndexes, func(index int) bool {
			return !matchesName(parser.cells[index], bytes.TrimSpace(cells[index]))
		})
		sample.setRecord(rowKey, parser.cells[0], countNonemptyCells(parser.cells))
		if (hasValue || sample.cellCount == 1) && numberPattern.Match(key) && !yearPattern.Match(key) && sample.hasKeyFormat(key) ||
			hasValue && !sample.hasMoreWords(cells[0]) && slices.EqualFunc(cells, parser.cells, isEquallyFilled) {
			isRecord = isRecord || rowCount < maxHeaderLine
		}
	}
	return isRecord || hasValue && sample.cellCount == 0
}
