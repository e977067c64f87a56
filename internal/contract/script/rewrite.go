package script

import (
	"fmt"
	"maps"
	"math/big"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"go.starlark.net/starlark"
	"go.starlark.net/syntax"
)

// Limits of the syntax tree. They keep the resolver and the compiler linear in the source.
const (
	maxSyntaxDepth    = 200
	maxFunctionDepth  = 8
	maxParameterCount = 32
)

// closureBytes is a function value without its captured variables.
const closureBytes = 128

// cost is the most that the interpreter itself spends on one pass through some code.
type cost struct{ steps, bytes int }

// rewriter turns a syntax tree into one whose every operation is metered. It
// rejects each node type that it does not know, so new syntax is never unmetered.
type rewriter struct {
	predeclared   starlark.StringDict
	contextFields []string
	allowsLoad    bool
	// loads and usesSortedSets are outputs.
	loads          []*syntax.LoadStmt
	usesSortedSets bool
	// total grows with each node visited. A body's cost is the growth while it is visited.
	total                cost
	depth, functionDepth int
	temporaryCount       int
	// identifiers holds the uses of names, in the order of their visits.
	identifiers []*syntax.Ident
	// hasMachineVariable is set within a def, except in a lambda. trackedCalls and isBoundName serve convertDirectCalls.
	hasMachineVariable bool
	trackedCalls       []*syntax.ParenExpr
	isBoundName        map[string]bool
	// inserted holds the functions whose calls were inserted, by name.
	inserted starlark.StringDict
}

func failAt(position syntax.Position, format string, arguments ...any) {
	failf("%s: %s", formatPosition(position), fmt.Sprintf(format, arguments...))
}

// enterNode charges for a node. The caller must defer leaveNode.
func (r *rewriter) enterNode(node syntax.Node) {
	r.total.steps++
	if r.depth++; r.depth > maxSyntaxDepth {
		failAt(syntax.Start(node), "code is nested more than %d levels deep", maxSyntaxDepth)
	}
}

func (r *rewriter) leaveNode() { r.depth-- }

func (r *rewriter) buildCall(position syntax.Position, name string, operands ...syntax.Expr) syntax.Expr {
	return r.trackCall(r.buildPlainCall(position, name, operands))
}

func (r *rewriter) buildPlainCall(position syntax.Position, name string, operands []syntax.Expr) *syntax.CallExpr {
	if r.total.steps += callSteps; r.inserted[name] == nil {
		r.inserted[name] = r.predeclared[name]
	}
	return &syntax.CallExpr{Fn: &syntax.Ident{NamePos: position, Name: globalPrefix + name}, Lparen: position, Args: operands, Rparen: position}
}

// buildCharge returns a call that charges for the nodes visited since start. Its result is a callSelector, which is true.
func (r *rewriter) buildCharge(position syntax.Position, start cost) *syntax.CallExpr {
	body := cost{r.total.steps - start.steps + callSteps, r.total.bytes - start.bytes}
	name := fmt.Sprint(operatorPrefix, body)
	r.inserted[name] = newBodyCharge(body)
	return r.buildPlainCall(position, name, nil)
}

// rewriteFile returns the names that the rewritten file needs. It copies each inserted
// function to a global first, which the interpreter reads by index instead of by name.
func (r *rewriter) rewriteFile(file *syntax.File) starlark.StringDict {
	position := syntax.MakePosition(&file.Path, 1, 1)
	r.inserted, r.isBoundName = make(starlark.StringDict), map[string]bool{}
	body := r.rewriteBody(position, cost{}, file.Stmts)
	file.Stmts = nil
	for _, name := range r.inserted.Keys() {
		file.Stmts = append(file.Stmts, &syntax.AssignStmt{
			OpPos: position, Op: syntax.EQ, LHS: &syntax.Ident{NamePos: position, Name: globalPrefix + name}, RHS: &syntax.Ident{NamePos: position, Name: name},
		})
	}
	file.Stmts = append(file.Stmts, body...)
	maps.Copy(r.inserted, r.predeclared)
	return r.inserted
}

// rewriteBody rewrites statements that can run many times, and makes them charge first.
func (r *rewriter) rewriteBody(position syntax.Position, start cost, body []syntax.Stmt) []syntax.Stmt {
	body = r.rewriteStatements(body)
	return slices.Insert(body, 0, syntax.Stmt(&syntax.ExprStmt{X: r.trackCall(r.buildCharge(position, start))}))
}

func (r *rewriter) rewriteStatements(statements []syntax.Stmt) (rewritten []syntax.Stmt) {
	for _, statement := range statements {
		rewritten = append(rewritten, r.rewriteStatement(statement)...)
	}
	return rewritten
}

func (r *rewriter) rewriteStatement(statement syntax.Stmt) []syntax.Stmt {
	start := r.total
	r.enterNode(statement)
	defer r.leaveNode()
	switch s := statement.(type) {
	case *syntax.BranchStmt:
	case *syntax.ExprStmt:
		s.X = r.rewriteExpression(s.X)
	case *syntax.ReturnStmt:
		s.Result = r.rewriteExpression(s.Result)
	case *syntax.AssignStmt:
		return r.rewriteAssignment(s)
	case *syntax.IfStmt:
		s.Cond, s.True, s.False = r.rewriteExpression(s.Cond), r.rewriteStatements(s.True), r.rewriteStatements(s.False)
	case *syntax.ForStmt:
		r.total.steps += callSteps
		s.X = r.rewriteExpression(s.X)
		start = r.total
		s.Vars = r.rewriteTarget(s.Vars)
		s.Body = r.rewriteBody(s.For, start, s.Body)
	case *syntax.WhileStmt:
		s.Cond = r.rewriteExpression(s.Cond)
		s.Body = r.rewriteBody(s.While, start, s.Body)
	case *syntax.DefStmt:
		r.rewriteExpression(s.Name)
		r.isBoundName[s.Name.Name] = true
		r.rewriteFunction(s.Def, s.Params, func(start cost) {
			r.hasMachineVariable = true
			body := r.rewriteStatements(s.Body)
			s.Body = slices.Insert(body, 0, syntax.Stmt(&syntax.AssignStmt{Op: syntax.EQ, LHS: &syntax.Ident{Name: machineVariable}, RHS: r.buildCharge(s.Def, start)}))
		})
	default:
		load, isLoad := statement.(*syntax.LoadStmt)
		if !isLoad || !r.allowsLoad {
			failAt(syntax.Start(statement), "this statement is not supported; a contract is one file without load")
		}
		for _, identifier := range slices.Concat(load.From, load.To) {
			// The parser takes any string as a name, and so could reach those that the rewriter inserts.
			if checkIdentifier(identifier); !identifierPattern.MatchString(identifier.Name) {
				failAt(identifier.NamePos, "%s is not a name", quoteText(identifier.Name))
			}
		}
		for _, identifier := range load.To {
			r.isBoundName[identifier.Name] = true
		}
		r.loads = append(r.loads, load)
	}
	return []syntax.Stmt{statement}
}

// rewriteFunction also charges for creating the function, which captures at most one variable per name in it.
func (r *rewriter) rewriteFunction(position syntax.Position, parameters []syntax.Expr, rewriteBody func(start cost)) {
	if len(parameters) > maxParameterCount {
		failAt(position, "function has more than %d parameters", maxParameterCount)
	}
	if r.functionDepth++; r.functionDepth > maxFunctionDepth {
		failAt(position, "functions are nested more than %d levels deep", maxFunctionDepth)
	}
	identifierCount := len(r.identifiers)
	r.rewriteArguments(parameters)
	for _, parameter := range parameters {
		if named, hasDefault := parameter.(*syntax.BinaryExpr); hasDefault {
			parameter = named.X
		}
		r.isBoundName[parameter.(*syntax.Ident).Name] = true
	}
	start, hadMachineVariable := r.total, r.hasMachineVariable
	r.total.steps, r.hasMachineVariable = r.total.steps+len(parameters), false
	rewriteBody(start)
	r.hasMachineVariable = hadMachineVariable
	r.total.bytes = start.bytes + closureBytes + (len(parameters)+len(r.identifiers)-identifierCount)*elementBytes
	r.functionDepth--
}

// rewriteArguments rewrites the arguments of a call or the parameters of a function.
func (r *rewriter) rewriteArguments(list []syntax.Expr) {
	for index, argument := range list {
		if named, isBinary := argument.(*syntax.BinaryExpr); isBinary && named.Op == syntax.EQ {
			r.total.steps += 2 * callSteps
			checkIdentifier(named.X.(*syntax.Ident))
			named.Y = r.rewriteExpression(named.Y)
		} else {
			list[index] = r.rewriteExpression(argument)
		}
	}
}

var identifierPattern = regexp.MustCompile(`^[A-Za-z_]\w*$`)

func checkIdentifier(identifier *syntax.Ident) {
	// Which other characters are letters depends on Go's version, and some look alike to a reviewer.
	if len(identifier.Name) > MaxNameBytes || strings.ContainsFunc(identifier.Name, func(c rune) bool { return c >= utf8.RuneSelf }) {
		failAt(identifier.NamePos, "name is longer than %d bytes or not ASCII", MaxNameBytes)
	}
}

func (r *rewriter) rewriteElements(elements []syntax.Expr) {
	r.total.bytes += headerBytes + len(elements)*elementBytes
	for index, element := range elements {
		elements[index] = r.rewriteExpression(element)
	}
}

func (r *rewriter) rewriteExpression(expression syntax.Expr) syntax.Expr {
	if expression == nil {
		return nil
	}
	r.enterNode(expression)
	defer r.leaveNode()
	switch e := expression.(type) {
	case *syntax.Ident:
		checkIdentifier(e)
		r.identifiers = append(r.identifiers, e)
	case *syntax.Literal:
		if value, isBig := e.Value.(*big.Int); e.Token == syntax.BYTES || isBig && value.BitLen() > MaxIntegerBits {
			failAt(e.TokenPos, "bytes literals and integers of more than %d bits are not supported", MaxIntegerBits)
		}
	case *syntax.ParenExpr:
		e.X = r.rewriteExpression(e.X)
	case *syntax.ListExpr:
		r.rewriteElements(e.List)
	case *syntax.TupleExpr:
		r.rewriteElements(e.List)
	case *syntax.DictExpr:
		keysAndValues := &syntax.ListExpr{Lbrack: e.Lbrace, Rbrack: e.Rbrace}
		for _, item := range e.List {
			entry := item.(*syntax.DictEntry)
			keysAndValues.List = append(keysAndValues.List, r.rewriteExpression(entry.Key), r.rewriteExpression(entry.Value))
		}
		return r.buildCall(e.Lbrace, operatorPrefix+"dict", keysAndValues)
	case *syntax.CondExpr:
		e.Cond, e.True, e.False = r.rewriteExpression(e.Cond), r.rewriteExpression(e.True), r.rewriteExpression(e.False)
	case *syntax.IndexExpr:
		// Indexing takes bounded time, since the length of a dict's key is bounded.
		r.total.steps += callSteps
		e.X, e.Y = r.rewriteExpression(e.X), r.rewriteExpression(e.Y)
	case *syntax.SliceExpr:
		e.X, e.Lo, e.Hi, e.Step = r.rewriteExpression(e.X), r.rewriteExpression(e.Lo), r.rewriteExpression(e.Hi), r.rewriteExpression(e.Step)
		// The interpreter reports a failed slice at the last position before it, so this call, which cannot fail, has none.
		e.X = r.buildCall(syntax.Position{}, operatorPrefix+"slice", e.X)
		r.total.steps -= callSteps // The two calls are charged as one.
		return r.buildCall(e.Lbrack, operatorPrefix+"slice", e)
	case *syntax.UnaryExpr:
		return r.rewriteUnary(e)
	case *syntax.BinaryExpr:
		e.X, e.Y = r.rewriteExpression(e.X), r.rewriteExpression(e.Y)
		if isComparisonWithLiteral(e) {
			// A float is compared with an int as an exact fraction.
			r.total.steps += 2 * bigIntegerSteps
		} else if e.Op != syntax.AND && e.Op != syntax.OR {
			return r.buildCall(e.OpPos, operatorPrefix+e.Op.String(), e.X, e.Y)
		}
	case *syntax.DotExpr:
		// No type of the interpreter has an attribute with one of these names.
		if !slices.Contains(r.contextFields, e.Name.Name) {
			failAt(e.Name.NamePos, ".%s is not a field of ctx; call a method, or index a dict with [\"%[1]s\"]", e.Name.Name)
		}
		r.total.steps += callSteps
		r.total.bytes += bigIntegerBytes
		e.X = r.rewriteExpression(e.X)
	case *syntax.CallExpr:
		return r.rewriteCall(e)
	case *syntax.LambdaExpr:
		r.rewriteFunction(e.Lambda, e.Params, func(start cost) {
			body := r.rewriteExpression(e.Body)
			e.Body = &syntax.BinaryExpr{X: r.buildCharge(e.Lambda, start), OpPos: e.Lambda, Op: syntax.AND, Y: body}
		})
	case *syntax.Comprehension:
		return r.rewriteComprehension(e)
	default:
		failAt(syntax.Start(expression), "this expression is not supported")
	}
	return expression
}

// isComparisonWithLiteral reports whether the interpreter evaluates e in bounded time
// for any left operand: it compares contents only if that is a number or a string.
func isComparisonWithLiteral(e *syntax.BinaryExpr) bool {
	literal, isLiteral := e.Y.(*syntax.Literal)
	if !isLiteral || !slices.Contains([]syntax.Token{syntax.EQL, syntax.NEQ, syntax.LT, syntax.LE, syntax.GT, syntax.GE}, e.Op) {
		return false
	}
	text, isString := literal.Value.(string)
	return isString && len(text) <= MaxNameBytes || literal.Value == int64(0)
}

func (r *rewriter) rewriteUnary(e *syntax.UnaryExpr) syntax.Expr {
	if e.Op == syntax.STAR || e.Op == syntax.STARSTAR {
		failAt(e.OpPos, "*args and **kwargs are not supported")
	}
	if e.X = r.rewriteExpression(e.X); e.Op == syntax.NOT {
		return e
	}
	return r.buildCall(e.OpPos, operatorPrefix+"unary"+e.Op.String(), e.X)
}

// rewriteCall turns x.name(y) into a call of the method with x and y, so that a
// contract can never hold one of the interpreter's own methods.
func (r *rewriter) rewriteCall(e *syntax.CallExpr) syntax.Expr {
	selector, isMethod := e.Fn.(*syntax.DotExpr)
	if !isMethod {
		r.total.steps += callSteps
		e.Fn = r.rewriteExpression(e.Fn)
		r.rewriteArguments(e.Args)
		return r.trackCall(e)
	}
	if !r.predeclared.Has(methodPrefix + selector.Name.Name) {
		failAt(selector.Name.NamePos, "no type has a method %s", selector.Name.Name)
	}
	r.usesSortedSets = r.usesSortedSets || selector.Name.Name == sortedSetMethod
	operands := slices.Insert(e.Args, 0, selector.X)
	r.rewriteArguments(operands)
	return r.buildCall(e.Lparen, methodPrefix+selector.Name.Name, operands...)
}

// rewriteComprehension makes each iteration of each for clause charge for the whole comprehension.
func (r *rewriter) rewriteComprehension(e *syntax.Comprehension) syntax.Expr {
	if len(e.Clauses) > maxFunctionDepth {
		failAt(e.Lbrack, "comprehension has more than %d clauses", maxFunctionDepth)
	}
	r.total.bytes += headerBytes
	first := e.Clauses[0].(*syntax.ForClause)
	first.X = r.rewriteExpression(first.X)
	start := r.total
	r.total.bytes += elementBytes
	entry, isDict := e.Body.(*syntax.DictEntry)
	if isDict {
		e.Curly, e.Body = false, &syntax.TupleExpr{List: []syntax.Expr{entry.Key, entry.Value}}
	}
	e.Body = r.rewriteExpression(e.Body)
	for _, clause := range e.Clauses {
		switch c := clause.(type) {
		case *syntax.ForClause:
			if c.Vars = r.rewriteTarget(c.Vars); c != first {
				c.X = r.rewriteExpression(c.X)
			}
		case *syntax.IfClause:
			c.Cond = r.rewriteExpression(c.Cond)
		}
	}
	var clauses []syntax.Node
	for _, clause := range e.Clauses {
		clauses = append(clauses, clause)
		if loop, isLoop := clause.(*syntax.ForClause); isLoop {
			clauses = append(clauses, &syntax.IfClause{If: loop.For, Cond: r.trackCall(r.buildCharge(loop.For, start))})
		}
	}
	if e.Clauses = clauses; isDict {
		return r.buildCall(e.Lbrack, operatorPrefix+"pairs", e)
	}
	return e
}
