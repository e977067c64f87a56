package script

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode/utf8"

	"go.starlark.net/resolve"
	"go.starlark.net/starlark"
	"go.starlark.net/syntax"

	"pinegate.example/cordon/internal/channel"
)

// Limits of PROTECTED_PREFIXES.
const (
	MaxProtectedPrefixCount = 32
	MaxProtectedPrefixBytes = 128
)

const (
	// keysSuffix makes the name of the function that declares an entry point's keys.
	keysSuffix        = "_keys"
	prefixesVariable  = "PROTECTED_PREFIXES"
	purgeableVariable = "PURGEABLE_PREFIXES"
	// sourceByteSteps is the charge for parsing and compiling one byte.
	sourceByteSteps = 8
	byteOrderMark   = "\uFEFF"
)

var dialect = &syntax.FileOptions{While: true, Recursion: true}

// Program is a compiled contract. It is immutable.
type Program struct {
	// Functions holds the names of the entry points, sorted.
	Functions []string
	// ProtectedPrefixes holds the key prefixes that only this contract may write, sorted.
	ProtectedPrefixes []string
	// PurgeablePrefixes holds the key prefixes under which a purge overrides the protection.
	PurgeablePrefixes []string
	// PurgeableError describes a malformed declaration of those. Earlier formats may have installed it, so it declares none.
	PurgeableError error
	// Channels holds the declared channels.
	Channels []*channel.End

	fileName    string
	source      string
	entryPoints map[string]entryPoint
	handlers    map[Handler]entryPoint
	// variableNames holds the globals that are not functions, sorted.
	variableNames  []string
	usesSortedSets bool
	directCalls    []directCall
}

// entryPoint may lack discover.
type entryPoint struct{ declareKeys, run, discover *starlark.Function }

// ContainsText reports whether text is a part of the program's source, and so quotes no record or argument.
func (p *Program) ContainsText(text string) bool { return strings.Contains(p.source, text) }

// Compile checks source and runs its top level. fileName appears in errors.
func Compile(fileName string, source []byte, budget *Budget) (*Program, *Error) {
	p := &Program{fileName: fileName, entryPoints: make(map[string]entryPoint), handlers: make(map[Handler]entryPoint)}
	failure := runMachine(budget, MaxModuleBytes, func(m *machine) {
		if len(source) > MaxSourceBytes || !utf8.Valid(source) {
			failf("%s: source must be UTF-8 of at most %d bytes; it has %d", fileName, MaxSourceBytes, len(source))
		}
		m.chargeSteps(len(source) * sourceByteSteps)
		p.source = strings.TrimPrefix(string(source), byteOrderMark)
		m.program = p
		globals := m.loadSource(fileName, p.source)
		for _, name := range globals.Keys() {
			p.addEntryPoint(globals, name)
			if _, isFunction := globals[name].(*starlark.Function); !isFunction {
				p.variableNames = append(p.variableNames, name)
			}
		}
		p.separateHandlers()
		p.Functions = slices.Sorted(maps.Keys(p.entryPoints))
		p.setProtectedPrefixes(globals[prefixesVariable])
		p.PurgeablePrefixes, p.PurgeableError = p.parsePrefixes(purgeableVariable, globals[purgeableVariable])
	})
	if failure != nil {
		return nil, failure
	}
	return p, nil
}

// parseSource returns the rewritten syntax tree of source, and the names that it needs.
func parseSource(fileName, source string, budget *Budget) (*syntax.File, *rewriter, starlark.StringDict) {
	file, err := parseWithFixedLetters(fileName, source)
	failOnError(err)
	r := &rewriter{predeclared: budget.getPredeclared(), contextFields: budget.getContextFields(), allowsLoad: budget.hasCurrentDialect()}
	return file, r, r.rewriteFile(file)
}

// isPredeclared claims every name. That hides the interpreter's own functions, and
// avoids the resolver's spelling suggestions, which take quadratic time.
func isPredeclared(name string) bool { return name != "None" && name != "True" && name != "False" }

func (p *Program) compileSource(fileName, source string, budget *Budget) (*starlark.Program, starlark.StringDict, *rewriter) {
	file, r, environment := parseSource(fileName, source, budget)
	if position, overflows := findLineTableOverflow(file); overflows {
		if !budget.UsesFormat1Dialect {
			failAt(position, "nested expressions span too many lines or columns; split them, or remove whitespace")
		}
		// The resolver formats the positions in its own messages, and modifies the tree.
		failOnFirstError(resolve.File(file, isPredeclared, starlark.Universe.Has))
		file, r, environment = parseSource(fileName, source, budget)
		compactPositions(file)
	}
	if !budget.omitsDirectCalls {
		r.convertDirectCalls(p)
	}
	program, err := starlark.FileProgram(file, isPredeclared)
	failOnFirstError(err)
	for _, identifier := range r.identifiers {
		if binding, _ := identifier.Binding.(*resolve.Binding); binding != nil && binding.Scope == resolve.Predeclared && !r.predeclared.Has(identifier.Name) {
			failAt(identifier.NamePos, "undefined: %s", identifier.Name)
		}
	}
	return program, environment, r
}

func failOnFirstError(err error) {
	if list := (resolve.ErrorList{}); errors.As(err, &list) {
		err = list[0]
	}
	failOnError(err)
}

// freezeGlobal first charges for a traversal of value, because Freeze follows
// tuples and closures without a bound or a check for cycles.
func (m *machine) freezeGlobal(fileName, name string, value starlark.Value) {
	var chargeTraversal func(value starlark.Value, depth int)
	chargeTraversal = func(value starlark.Value, depth int) {
		if depth > MaxValueDepth {
			failf("%s: global %s contains itself or is nested more than %d levels deep", fileName, name, MaxValueDepth)
		}
		m.chargeSteps(2)
		switch v := value.(type) {
		case starlark.String:
		case starlark.Indexable:
			for index := range v.Len() {
				chargeTraversal(v.Index(index), depth+1)
			}
		case *dict:
			for _, entry := range v.entries {
				chargeTraversal(entry.value, depth+1)
			}
		case *starlark.Function:
			for index := range v.NumParams() {
				chargeTraversal(v.ParamDefault(index), depth+1)
			}
			for index := range v.NumFreeVars() {
				_, captured := v.FreeVar(index)
				chargeTraversal(captured, depth+1)
			}
		}
	}
	chargeTraversal(value, 0)
	value.Freeze()
}

// addEntryPoint adds F if keysName is F_keys and both are functions.
func (p *Program) addEntryPoint(globals starlark.StringDict, keysName string) {
	name, hasSuffix := strings.CutSuffix(keysName, keysSuffix)
	declareKeys, _ := globals[keysName].(*starlark.Function)
	run, _ := globals[name].(*starlark.Function)
	if !hasSuffix || declareKeys == nil || run == nil {
		return
	}
	if declareKeys.NumParams() != 1 {
		failAt(declareKeys.Position(), "%s must have one parameter: args", keysName)
	}
	if run.NumParams() != 2 {
		failAt(run.Position(), "%s must have two parameters: ctx and args", name)
	}
	discover, _ := globals[name+discoverySuffix].(*starlark.Function)
	p.entryPoints[name] = entryPoint{declareKeys, run, discover}
}

// parsePrefixes takes the value of the global name, which may be nil.
func (p *Program) parsePrefixes(name string, value starlark.Value) (prefixes []string, _ error) {
	if value == nil {
		return nil, nil
	}
	list, isList := value.(*starlark.List)
	if !isList || list.Len() > MaxProtectedPrefixCount {
		return nil, fmt.Errorf("%s: %s must be a list of at most %d strings", p.fileName, name, MaxProtectedPrefixCount)
	}
	for element := range list.Elements() {
		prefix, isString := element.(starlark.String)
		if !isString || len(prefix) > MaxProtectedPrefixBytes {
			return nil, fmt.Errorf("%s: each of %s must be a string of at most %d bytes", p.fileName, name, MaxProtectedPrefixBytes)
		}
		prefixes = append(prefixes, string(prefix))
	}
	return prefixes, nil
}

// ProtectsFromPurge reports whether key has a protected prefix, and no purgeable one.
func (p *Program) ProtectsFromPurge(key []byte) bool {
	isPrefix := func(prefix string) bool { return strings.HasPrefix(string(key), prefix) }
	return slices.ContainsFunc(p.ProtectedPrefixes, isPrefix) && !slices.ContainsFunc(p.PurgeablePrefixes, isPrefix)
}

func (p *Program) setProtectedPrefixes(value starlark.Value) {
	var err error
	if p.ProtectedPrefixes, err = p.parsePrefixes(prefixesVariable, value); err != nil {
		failf("%s", err.Error())
	}
	slices.Sort(p.ProtectedPrefixes)
	// Dropping each prefix that a shorter one covers lets the registry use binary search.
	var minimal []string
	for _, prefix := range p.ProtectedPrefixes {
		if len(minimal) == 0 || !strings.HasPrefix(prefix, minimal[len(minimal)-1]) {
			minimal = append(minimal, prefix)
		}
	}
	p.ProtectedPrefixes = minimal
}
