package script

import (
	"strconv"

	"go.starlark.net/syntax"
)

func (r *rewriter) rewriteAssignment(s *syntax.AssignStmt) (statements []syntax.Stmt) {
	if s.Op != syntax.EQ {
		return r.rewriteAugmentedAssignment(s)
	}
	s.LHS, s.RHS = r.rewriteTarget(s.LHS), r.rewriteExpression(s.RHS)
	targets, _ := s.LHS.(*syntax.TupleExpr)
	values, _ := s.RHS.(*syntax.TupleExpr)
	if targets == nil || values == nil || len(targets.List) != len(values.List) || r.functionDepth == 0 {
		return []syntax.Stmt{s}
	}
	// In a, b = x, y, temporaries save the interpreter a tuple and its iterator.
	assignments := make([]syntax.Stmt, len(targets.List))
	for index, target := range targets.List {
		useValue := r.storeTemporary(&statements, s.OpPos, values.List[index])
		assignments[index] = &syntax.AssignStmt{OpPos: s.OpPos, Op: syntax.EQ, LHS: target, RHS: useValue()}
	}
	return append(statements, assignments...)
}

// storeTemporary appends the assignment of value to a new variable. Each call of the result makes one use of it.
func (r *rewriter) storeTemporary(statements *[]syntax.Stmt, position syntax.Position, value syntax.Expr) func() syntax.Expr {
	r.total.steps++
	r.temporaryCount++
	name := operatorPrefix + strconv.Itoa(r.temporaryCount)
	// A use cannot fail, so it needs no position, which would add to the line table in proportion to its distance.
	buildUse := func() syntax.Expr { return &syntax.Ident{Name: name} }
	*statements = append(*statements, &syntax.AssignStmt{OpPos: position, Op: syntax.EQ, LHS: buildUse(), RHS: value})
	return buildUse
}

// rewriteAugmentedAssignment expands x op= y. It evaluates the operands of an indexed x once.
func (r *rewriter) rewriteAugmentedAssignment(s *syntax.AssignStmt) (statements []syntax.Stmt) {
	var current syntax.Expr
	switch target := r.rewriteTarget(s.LHS).(type) {
	case *syntax.Ident:
		current = &syntax.Ident{NamePos: target.NamePos, Name: target.Name}
	case *syntax.IndexExpr:
		read := *target
		useContainer, useIndex := r.storeTemporary(&statements, s.OpPos, target.X), r.storeTemporary(&statements, s.OpPos, target.Y)
		target.X, target.Y, read.X, read.Y = useContainer(), useIndex(), useContainer(), useIndex()
		current, r.total.steps = &read, r.total.steps+2*callSteps
	default:
		failAt(s.OpPos, "the left side of %s must be a name or an indexed value", s.Op)
	}
	name := (s.Op - syntax.PLUS_EQ + syntax.PLUS).String()
	if s.Op == syntax.PLUS_EQ || s.Op == syntax.PIPE_EQ {
		name = s.Op.String()
	}
	s.Op, s.RHS = syntax.EQ, r.buildCall(s.OpPos, operatorPrefix+name, current, r.rewriteExpression(s.RHS))
	return append(statements, s)
}

func (r *rewriter) rewriteTarget(target syntax.Expr) syntax.Expr {
	r.enterNode(target)
	defer r.leaveNode()
	var elements []syntax.Expr
	switch t := target.(type) {
	case *syntax.Ident:
		r.isBoundName[t.Name] = true
		return r.rewriteExpression(t)
	case *syntax.IndexExpr:
		r.total.bytes += entryBytes
		return r.rewriteExpression(t)
	case *syntax.ParenExpr:
		return r.rewriteTarget(t.X)
	case *syntax.TupleExpr:
		elements = t.List
	case *syntax.ListExpr:
		elements = t.List
	default:
		failAt(syntax.Start(target), "only a name or an indexed value can be assigned to")
	}
	r.total.steps += callSteps
	for index, element := range elements {
		elements[index] = r.rewriteTarget(element)
	}
	return target
}
