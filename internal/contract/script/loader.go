package script

import (
	"slices"

	"go.starlark.net/starlark"
	"go.starlark.net/syntax"
)

// loader runs the top level of each file of a source once, after those of the libraries that the file loads.
type loader struct {
	machine *machine
	files   []sourceFile
	// globals is aligned with files. hasStarted without globals marks a file that is being loaded.
	globals    []starlark.StringDict
	hasStarted []bool
}

// loadSource returns the frozen globals of the contract's own file.
func (m *machine) loadSource(fileName, source string) starlark.StringDict {
	files := []sourceFile{{fileName, source}}
	if m.budget.hasCurrentDialect() {
		files = splitSource(fileName, source)
	}
	l := &loader{m, files, make([]starlark.StringDict, len(files)), make([]bool, len(files))}
	defer func() { m.thread.Load = nil }()
	l.loadFile(0)
	if index := slices.Index(l.hasStarted, false); index >= 0 {
		failf("%s: the source has the library %s twice, or no file loads it", fileName, quoteText(files[index].name))
	}
	return l.globals[0]
}

func (l *loader) loadFile(index int) {
	m, file, loaderName := l.machine, l.files[index], ""
	if l.hasStarted[index] = true; index > 0 {
		loaderName = file.name
	}
	compiled, environment, r := m.program.compileSource(file.name, file.text, &m.budget)
	m.program.usesSortedSets = m.program.usesSortedSets || r.usesSortedSets
	libraries := map[string]starlark.StringDict{}
	for _, load := range r.loads {
		libraries[load.ModuleName()] = l.loadLibrary(load, resolveLibrary(loaderName, load.ModuleName()))
	}
	m.thread.Load = func(_ *starlark.Thread, module string) (starlark.StringDict, error) { return libraries[module], nil }
	globals, err := compiled.Init(&m.thread, environment)
	failOnError(err)
	for _, name := range globals.Keys() {
		m.freezeGlobal(file.name, name, globals[name])
	}
	l.globals[index] = globals
}

// loadLibrary returns the globals of the library with name, which has all that load binds.
func (l *loader) loadLibrary(load *syntax.LoadStmt, name string) starlark.StringDict {
	index := 1 + slices.IndexFunc(l.files[1:], func(file sourceFile) bool { return file.name == name })
	switch {
	case index == 0:
		failAt(load.Load, "the source lacks the library %s; approve the contract together with its libraries", quoteText(name))
	case !l.hasStarted[index]:
		l.loadFile(index)
	case l.globals[index] == nil:
		failAt(load.Load, "the library %s loads itself, directly or through others", quoteText(name))
	}
	globals := l.globals[index]
	for _, identifier := range load.From {
		if !globals.Has(identifier.Name) {
			failAt(identifier.NamePos, "the library %s does not define %s", quoteText(name), identifier.Name)
		}
	}
	// Neither would protect anything: a loaded name is no global of the contract.
	for _, variable := range []string{prefixesVariable, purgeableVariable} {
		if globals.Has(variable) || slices.ContainsFunc(load.To, func(identifier *syntax.Ident) bool { return identifier.Name == variable }) {
			failAt(load.Load, "%s has an effect only if the contract's own file assigns it", variable)
		}
	}
	return globals
}
