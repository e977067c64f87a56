package testrunner

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"go.starlark.net/starlark"

	"pinegate.example/cordon/internal/contract/script"
)

func (f *fixture) setMembers(_ *starlark.Thread, _ *starlark.Builtin, positional starlark.Tuple, named []starlark.Tuple) (starlark.Value, error) {
	var names []string
	for _, value := range positional {
		if name, isString := starlark.AsString(value); isString {
			names = append(names, name)
		}
	}
	if len(names) < max(2, len(positional)) || len(named) > 0 {
		return nil, errors.New("set_members: expected a collection and each of its members, as strings")
	}
	f.declaredMembers[names[0]] = slices.Compact(slices.Sorted(slices.Values(names[1:])))
	return starlark.None, nil
}

// listMembers returns the declared members of collection, or else those that its default name joins with "+", or else nil.
func (f *fixture) listMembers(collection string) []string {
	if members, isDeclared := f.declaredMembers[collection]; isDeclared || !strings.Contains(collection, "+") {
		return slices.Clone(members)
	}
	return strings.Split(collection, "+")
}

// checkDependency returns an error if the known members show that call cannot read the collection named source. A company's private collection has its name.
func (f *fixture) checkDependency(call *script.Call, source string) error {
	members, sourceMembers := f.listMembers(call.Collection), f.listMembers(source)
	if company := call.Caller.Company; company != defaultCompany && company != "" && !slices.Contains(members, company) {
		members = append(members, company)
	}
	isMissing := func(member string) bool { return !slices.Contains(sourceMembers, member) }
	if slices.Contains(members, source) || sourceMembers != nil && (len(sourceMembers) <= len(members) || slices.ContainsFunc(members, isMissing)) {
		return fmt.Errorf("collection %q, whose members include %s, cannot read %q: a contract reads only collections with all of its members and more; "+
			"if their members have changed, declare them with t.set_members", call.Collection, strings.Join(members, ", "), source)
	}
	return nil
}
