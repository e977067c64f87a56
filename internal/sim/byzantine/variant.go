package byzantine

import (
	"fmt"
	"slices"

	"pinegate.example/cordon/internal/ledger"
)

// Variant is one kind of misbehavior.
type Variant struct {
	// Name is unique among the variants of a role.
	Name string
	// Install sets the node's Hooks. It runs each time the variant becomes active.
	Install func(*Node)
}

// Honest is the variant that changes nothing.
var Honest = Variant{"honest", func(*Node) {}}

// ListVariants returns every variant for nodes of role.
func ListVariants(role ledger.Role) []Variant {
	return slices.Concat(map[ledger.Role][]Variant{
		ledger.RoleOrderer:  slices.Concat(leaderVariants, ordererVariants, availabilityVariants, laneVariants, inwardVariants),
		ledger.RoleFilter:   slices.Concat(filterVariants, inwardVariants, outwardVariants),
		ledger.RoleExecutor: slices.Concat(executorVariants, outwardVariants, partialValueVariants),
	}[role], linkVariants)
}

// FindVariants returns the named variants of role.
func FindVariants(role ledger.Role, names ...string) ([]Variant, error) {
	all := ListVariants(role)
	var found []Variant
	for _, name := range names {
		index := slices.IndexFunc(all, func(v Variant) bool { return v.Name == name })
		if index < 0 {
			return nil, fmt.Errorf("role %s has no variant %q", role, name)
		}
		found = append(found, all[index])
	}
	return found, nil
}
