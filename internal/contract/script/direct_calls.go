package script

import (
	"go.starlark.net/starlark"
	"go.starlark.net/syntax"
)

// For each call, the interpreter copies the arguments to the heap and pushes a frame, which takes longer than most operators.
// Indexing does neither. Within a def, f(x, y) of a built-in function f therefore becomes $0[ID][x][y], where the local
// variable $0 is the machine and ID selects f. The last index runs f. Results, charges and the positions of errors stay
// the same, so this is no rule of execution. See journal/cheaper-calls.md.

const (
	// machineVariable holds the result of a def's first charge. The rewriter's temporaries begin at $1.
	machineVariable = operatorPrefix + "0"
	// maxDirectOperands bounds the nesting of the index expressions.
	maxDirectOperands = 8
)

// builtin is a function or a method of this package.
type builtin interface {
	callBuiltin(m *machine, positional starlark.Tuple, named []starlark.Tuple) (starlark.Value, error)
}

// directCall is a call site. While its operands are evaluated, a copy is in machineState.pendingCalls.
type directCall struct {
	callee                     builtin
	operandCount, missingCount int32
}

// trackCall returns an expression for call that convertDirectCalls can replace in place.
func (r *rewriter) trackCall(call *syntax.CallExpr) syntax.Expr {
	callee, isName := call.Fn.(*syntax.Ident)
	if !r.hasMachineVariable || !isName || len(call.Args) > maxDirectOperands {
		return call
	}
	for _, argument := range call.Args {
		if named, isBinary := argument.(*syntax.BinaryExpr); isBinary && named.Op == syntax.EQ {
			return call
		}
	}
	r.trackedCalls = append(r.trackedCalls, &syntax.ParenExpr{Lparen: callee.NamePos, X: call})
	return r.trackedCalls[len(r.trackedCalls)-1]
}

// convertDirectCalls follows the checks of the rewritten tree, which are rules of execution. It adds the call sites to program.
func (r *rewriter) convertDirectCalls(program *Program) {
	for _, tracked := range r.trackedCalls {
		call := tracked.X.(*syntax.CallExpr)
		name := call.Fn.(*syntax.Ident)
		value := r.inserted[name.Name]
		if name.Name[0] == globalPrefix[0] {
			value = r.inserted[name.Name[len(globalPrefix):]]
		}
		// The frame of sorted counts toward the call depth of its key function.
		callee, isBuiltin := value.(builtin)
		if !isBuiltin || r.isBoundName[name.Name] || name.Name == "sorted" {
			continue
		}
		id := &syntax.Literal{Token: syntax.INT, Value: int64(len(program.directCalls))}
		program.directCalls = append(program.directCalls, directCall{callee, int32(len(call.Args)), int32(len(call.Args))})
		// An instruction without a position has that of the previous one, so only the first and the last get one, as in a call.
		indexed := &syntax.IndexExpr{X: &syntax.Ident{NamePos: name.NamePos, Name: machineVariable}, Y: id}
		for _, argument := range call.Args {
			indexed = &syntax.IndexExpr{X: indexed, Y: argument}
		}
		indexed.Lbrack, tracked.X = call.Lparen, indexed
	}
}

// callSelector is the value of machineVariable.
type callSelector machine

func (*callSelector) Type() string { return "machine" }

// Get starts the direct call with an ID.
func (s *callSelector) Get(id starlark.Value) (starlark.Value, bool, error) {
	index, _ := id.(starlark.Int).Int64()
	call := &s.program.directCalls[index]
	if call.operandCount == 0 {
		result, err := call.callee.callBuiltin((*machine)(s), nil, nil)
		return result, true, err
	}
	s.pendingCalls = append(s.pendingCalls, *call)
	return (*operandCollector)(s), true, nil
}

// operandCollector stands for the innermost pending call.
type operandCollector machine

func (*operandCollector) Type() string { return "machine" }

// Get adds an operand, and returns the result of the call after the last one.
func (c *operandCollector) Get(operand starlark.Value) (starlark.Value, bool, error) {
	c.operands = append(c.operands, operand)
	call := &c.pendingCalls[len(c.pendingCalls)-1]
	if call.missingCount--; call.missingCount > 0 {
		return c, true, nil
	}
	// No built-in function retains its arguments, and none but sorted runs code of the contract.
	start := len(c.operands) - int(call.operandCount)
	result, err := call.callee.callBuiltin((*machine)(c), c.operands[start:], nil)
	c.operands, c.pendingCalls = c.operands[:start], c.pendingCalls[:len(c.pendingCalls)-1]
	return result, true, err
}
