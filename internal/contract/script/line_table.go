package script

import "go.starlark.net/syntax"

// The compiler's line table takes an extra entry for each linesPerEntry lines or columnsPerEntry columns between
// consecutive instructions. Nested expressions can cross the same whitespace hundreds of times.
const (
	linesPerEntry       = 15
	columnsPerEntry     = 31
	maxExtraLineEntries = 1 << 17
)

// findLineTableOverflow returns the position at which those entries of a rewritten file exceed maxExtraLineEntries.
// Its estimate counts a node both before and after its operands.
func findLineTableOverflow(file *syntax.File) (last syntax.Position, found bool) {
	var ancestors []syntax.Position
	var entryCount int32
	unpackings := unpackingPositions{}
	syntax.Walk(file, func(node syntax.Node) bool {
		position := findInstructionPosition(node, unpackings)
		if node == nil {
			position, ancestors = ancestors[len(ancestors)-1], ancestors[:len(ancestors)-1]
		} else {
			ancestors = append(ancestors, position)
		}
		if position.Line > 0 && !found {
			lineEntries, columnEntries := (position.Line-last.Line)/linesPerEntry, (position.Col-last.Col)/columnsPerEntry
			entryCount, last = entryCount+max(lineEntries, -lineEntries, columnEntries, -columnEntries), position
			found = entryCount > maxExtraLineEntries
		}
		return true
	})
	return last, found
}

// unpackingPositions maps each tuple or list that is assigned to the position of its "=" or "for".
type unpackingPositions map[syntax.Node]syntax.Position

func (u unpackingPositions) addTargets(position syntax.Position, targets ...syntax.Expr) {
	for _, target := range targets {
		switch t := target.(type) {
		case *syntax.TupleExpr:
			u[t] = position
			u.addTargets(position, t.List...)
		case *syntax.ListExpr:
			u[t] = position
			u.addTargets(position, t.List...)
		}
	}
}

// findInstructionPosition returns the zero Position if the compiler records none. It adds node's targets to unpackings.
func findInstructionPosition(node syntax.Node, unpackings unpackingPositions) syntax.Position {
	switch n := node.(type) {
	case *syntax.Ident:
		return n.NamePos
	case *syntax.CallExpr:
		return n.Lparen
	case *syntax.IndexExpr:
		return n.Lbrack
	case *syntax.DotExpr:
		return n.Dot
	case *syntax.UnaryExpr:
		return n.OpPos
	case *syntax.BinaryExpr:
		return n.OpPos
	case *syntax.TupleExpr, *syntax.ListExpr:
		return unpackings[n]
	case *syntax.AssignStmt:
		unpackings.addTargets(n.OpPos, n.LHS)
	case *syntax.ForStmt:
		unpackings.addTargets(n.For, n.Vars)
		return n.For
	case *syntax.ForClause:
		unpackings.addTargets(n.For, n.Vars)
		return n.For
	}
	return syntax.Position{}
}
