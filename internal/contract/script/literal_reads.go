package script

import (
	"go.starlark.net/resolve"
	"go.starlark.net/starlark"
	"go.starlark.net/syntax"
)

// LiteralRead is a call of read or read_under whose collection is a string literal.
type LiteralRead struct{ Position, Collection string }

// ListLiteralReads takes a source that compiles.
func ListLiteralReads(fileName string, source []byte) (reads []LiteralRead) {
	for _, file := range splitSource(fileName, string(source)) {
		reads = append(reads, listFileReads(file)...)
	}
	return reads
}

func listFileReads(source sourceFile) (reads []LiteralRead) {
	file, err := parseWithFixedLetters(source.name, source.text)
	if err != nil || resolve.File(file, isPredeclared, starlark.Universe.Has) != nil {
		return nil
	}
	syntax.Walk(file, func(node syntax.Node) bool {
		call, _ := node.(*syntax.CallExpr)
		if call == nil || len(call.Args) != 2 {
			return true
		}
		callee, _ := call.Fn.(*syntax.Ident)
		if callee == nil || callee.Name != "read" && callee.Name != "read_under" || callee.Binding.(*resolve.Binding).Scope != resolve.Predeclared {
			return true
		}
		argument := call.Args[1]
		if named, _ := argument.(*syntax.BinaryExpr); named != nil && named.Op == syntax.EQ && named.X.(*syntax.Ident).Name == "collection" {
			argument = named.Y
		}
		if literal, _ := argument.(*syntax.Literal); literal != nil && literal.Token == syntax.STRING {
			reads = append(reads, LiteralRead{formatPosition(literal.TokenPos), literal.Value.(string)})
		}
		return true
	})
	return reads
}
