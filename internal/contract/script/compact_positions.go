package script

import (
	"encoding/binary"
	"fmt"
	"reflect"
	"strings"

	"go.starlark.net/syntax"
)

// Format 1 accepted sources whose line table takes hundreds of megabytes. Such a source is compiled with compact
// positions, which number its distinct positions in rows of compactColumnCount. Their file name is the original one,
// then tableSeparator, then the original line and column of each number, so that formatPosition needs no other state.
const (
	compactColumnCount = 512
	tableSeparator     = "\x00"
	tableEntryBytes    = 8
)

// compactPositions replaces every position in file.
func compactPositions(file *syntax.File) {
	// The name stays empty during the walk, which marks the positions of a node that has two parents.
	var name string
	table, numbers := []byte(file.Path+tableSeparator), map[[2]int32]int32{}
	syntax.Walk(file, func(node syntax.Node) bool {
		if node == nil {
			return true
		}
		fields := reflect.ValueOf(node).Elem()
		for index := range fields.NumField() {
			if fields.Field(index).Type() != reflect.TypeFor[syntax.Position]() {
				continue
			}
			position, _ := reflect.TypeAssert[*syntax.Position](fields.Field(index).Addr())
			if position.Line == 0 || position.Filename() == "" {
				continue
			}
			original := [2]int32{position.Line, position.Col}
			number, found := numbers[original]
			if !found {
				number = int32(len(numbers))
				numbers[original] = number
				table = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(table, uint32(position.Line)), uint32(position.Col))
			}
			*position = syntax.MakePosition(&name, 1+number/compactColumnCount, 1+number%compactColumnCount)
		}
		return true
	})
	name = string(table)
}

// formatPosition returns the file name, line and column in the source, also of a compact position.
func formatPosition(position syntax.Position) string {
	name, table, isCompact := strings.Cut(position.Filename(), tableSeparator)
	if !isCompact {
		return fmt.Sprintf("%s:%d:%d", name, position.Line, position.Col)
	}
	number := (position.Line-1)*compactColumnCount + position.Col - 1
	entry := []byte(table[number*tableEntryBytes:][:tableEntryBytes])
	return fmt.Sprintf("%s:%d:%d", name, binary.BigEndian.Uint32(entry), binary.BigEndian.Uint32(entry[4:]))
}
