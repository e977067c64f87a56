package script

import (
	"slices"
	"strings"

	"go.starlark.net/starlark"
)

// opaqueValue implements starlark.Value, except Type, for values without contents.
type opaqueValue struct{}

func (opaqueValue) String() string        { return "<value>" }
func (opaqueValue) Freeze()               {}
func (opaqueValue) Truth() starlark.Bool  { return true }
func (opaqueValue) Hash() (uint32, error) { return 0, stableError("unhashable value") }

// arguments holds a function's arguments by position. An omitted one is nil or past the end.
type arguments []starlark.Value

// has reports whether the argument at index is given and not None.
func (a arguments) has(index int) bool {
	return a.isGiven(index) && a[index] != starlark.None
}

func (a arguments) isGiven(index int) bool { return index < len(a) && a[index] != nil }

func (a arguments) getOptional(index int) starlark.Value {
	if a.has(index) {
		return a[index]
	}
	return starlark.None
}

func (a arguments) getString(index int) string {
	return string(convertValue[starlark.String](a[index], "string"))
}

func (a arguments) getInteger(index int) int {
	value, isSmall := getSmallInteger(convertValue[starlark.Int](a[index], "int"))
	if !isSmall {
		failf("integer %s is outside the 32-bit range", a[index])
	}
	return int(value)
}

func convertValue[T starlark.Value](value starlark.Value, expectedType string) T {
	converted, isExpected := value.(T)
	if !isExpected {
		failf("expected %s, got %s", expectedType, value.Type())
	}
	return converted
}

type implementation func(m *machine, a arguments) starlark.Value

// function is a metered built-in function, method or operator.
type function struct {
	opaqueValue
	// name is empty in an operator, whose errors need no prefix.
	name          string
	parameters    []string
	requiredCount int
	isVariadic    bool
	run           implementation
}

// newFunction parses a signature such as "string.split(separator, limit?)". A final "..."
// accepts more arguments. A method, whose name has a dot, gets its receiver as argument 0.
func newFunction(signature string, run implementation) *function {
	name, list, _ := strings.Cut(strings.TrimSuffix(signature, ")"), "(")
	f := &function{name: name, run: run}
	if strings.Contains(name, ".") {
		list = "receiver " + list
	}
	for parameter := range strings.FieldsSeq(strings.ReplaceAll(list, ",", " ")) {
		if parameter == "..." {
			f.isVariadic = true
			break
		}
		parameter, isOptional := strings.CutSuffix(parameter, "?")
		if f.parameters = append(f.parameters, parameter); !isOptional {
			f.requiredCount++
		}
	}
	return f
}

func (f *function) Name() string { return f.name }
func (f *function) Type() string { return "function" }

// CallInternal implements starlark.Callable.
func (f *function) CallInternal(thread *starlark.Thread, positional starlark.Tuple, named []starlark.Tuple) (starlark.Value, error) {
	return f.callBuiltin(getMachine(thread), positional, named)
}

func (f *function) callBuiltin(m *machine, positional starlark.Tuple, named []starlark.Tuple) (result starlark.Value, err error) {
	defer func() {
		if result == nil {
			err = f.convertPanic(recover())
		}
	}()
	bound := arguments(positional)
	if len(named) > 0 || len(bound) < f.requiredCount || len(bound) > len(f.parameters) && !f.isVariadic {
		bound = f.bindArguments(positional, named)
	}
	return f.run(m, bound), nil
}

func (f *function) convertPanic(recovered any) error {
	switch cause := recovered.(type) {
	case *starlark.EvalError:
		return cause
	case *Error:
		if cause.Kind == KindFailure && f.name != "" {
			cause = cause.addPrefix(f.name + ": ")
		}
		return cause
	default:
		panic(cause)
	}
}

// callBack calls a function of the contract from a built-in one, and keeps an error's call stack.
func (m *machine) callBack(callee, argument starlark.Value) starlark.Value {
	convertValue[starlark.Callable](callee, "function")
	m.chargeSteps(callSteps)
	result, err := starlark.Call(&m.thread, callee, starlark.Tuple{argument}, nil)
	if err != nil {
		panic(err)
	}
	return result
}

func (f *function) bindArguments(positional starlark.Tuple, named []starlark.Tuple) arguments {
	if len(positional) > len(f.parameters) && !f.isVariadic {
		failf("too many arguments")
	}
	bound := make(arguments, max(len(f.parameters), len(positional)))
	copy(bound, positional)
	for _, pair := range named {
		name := arguments(pair).getString(0)
		index := slices.Index(f.parameters, name)
		if index < 0 || bound[index] != nil {
			failf("unexpected or repeated argument %s", name)
		}
		bound[index] = pair[1]
	}
	if index := slices.Index(bound[:f.requiredCount], nil); index >= 0 {
		failf("missing argument %s", f.parameters[index])
	}
	return bound
}

// method dispatches to the functions of one name by the type of its first argument.
type method struct {
	opaqueValue
	name          string
	receiverTypes []string
	functions     []*function
}

func (m *method) Name() string { return m.name }
func (m *method) Type() string { return "function" }

// CallInternal implements starlark.Callable.
func (m *method) CallInternal(thread *starlark.Thread, positional starlark.Tuple, named []starlark.Tuple) (starlark.Value, error) {
	return m.callBuiltin(getMachine(thread), positional, named)
}

func (m *method) callBuiltin(caller *machine, positional starlark.Tuple, named []starlark.Tuple) (starlark.Value, error) {
	index := slices.Index(m.receiverTypes, positional[0].Type())
	if index < 0 {
		return nil, newStableError("%s has no method %s", positional[0].Type(), m.name)
	}
	return m.functions[index].callBuiltin(caller, positional, named)
}

// These begin the names that only the rewriter can produce, since they are not identifiers.
const (
	methodPrefix   = "."
	operatorPrefix = "$"
	globalPrefix   = "#"
)

// predeclared is the whole environment of a contract, besides None, True and False.
var predeclared = buildPredeclared(slices.Concat(correctFunctions(listFormat1Functions()), listMessageFunctions(), listDiscoveryFunctions(), listSortedSetFunctions()))

// format4Predeclared is that of an approval in formats 3 and 4. A source that compiles with it behaves the same with predeclared.
var format4Predeclared = buildPredeclared(append(correctFunctions(listFormat1Functions()), listMessageFunctions()...))

// format2Predeclared is that of an approval in format 2. A source that compiles with it behaves the same with predeclared.
var format2Predeclared = buildPredeclared(correctFunctions(listFormat1Functions()))

// format1Predeclared is that of a version that a block of format 1 installed.
var format1Predeclared = buildPredeclared(listFormat1Functions())

func (b *Budget) getPredeclared() starlark.StringDict {
	switch {
	case b.UsesFormat1Dialect:
		return format1Predeclared
	case b.UsesFormat2Dialect:
		return format2Predeclared
	case b.UsesFormat4Dialect:
		return format4Predeclared
	default:
		return predeclared
	}
}

func listFormat1Functions() []*function {
	return slices.Concat(listLedgerFunctions(), listScalarFunctions(), listStringMethods(), listSequenceFunctions(), listDictFunctions())
}

func buildPredeclared(functions []*function) starlark.StringDict {
	names := starlark.StringDict{"json": jsonModule{}}
	for name, run := range listOperators() {
		names[operatorPrefix+name] = &function{isVariadic: true, run: run}
	}
	for _, f := range functions {
		receiverType, name, isMethod := strings.Cut(f.name, ".")
		if !isMethod {
			names[f.name] = f
			continue
		}
		entry, found := names[methodPrefix+name].(*method)
		if !found {
			entry = &method{name: name}
			names[methodPrefix+name] = entry
		}
		entry.receiverTypes, entry.functions = append(entry.receiverTypes, receiverType), append(entry.functions, f)
	}
	return names
}
