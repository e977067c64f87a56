package testrunner

import (
	"fmt"
	"slices"
	"strings"

	"pinegate.example/cordon/internal/contract/script"
)

// checkDependency returns an error if the names alone show that call cannot read the collection named source. A company's private
// collection has its name, and the default name of a shared one joins its members with "+". Another name shows nothing.
func checkDependency(call *script.Call, source string) error {
	members, sourceMembers := strings.Split(call.Collection, "+"), strings.Split(source, "+")
	if len(members) == 1 {
		members = nil
	}
	if company := call.Caller.Company; company != defaultCompany && company != "" && !slices.Contains(members, company) {
		members = append(members, company)
	}
	isMissing := func(member string) bool { return !slices.Contains(sourceMembers, member) }
	if slices.Contains(members, source) || len(sourceMembers) > 1 && (len(sourceMembers) <= len(members) || slices.ContainsFunc(members, isMissing)) {
		return fmt.Errorf("collection %q, whose members include %s, cannot read %q: a contract reads only collections with all of its members and more",
			call.Collection, strings.Join(members, ", "), source)
	}
	return nil
}
