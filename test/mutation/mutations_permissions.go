package main

func init() {
	const permissions = "internal/submission/permissions.go"
	mutations = append(mutations, []mutation{
		disable("Users: only under a delegation", permissions, "!permissions.ServesUsers"),
		disable("Users: only the credential's roles", permissions, "foreignIndex >= 0"),
		{"Users: the credential's prefixes still apply", permissions, "append(c.limits, user.Grants)", "append(c.limits[:0], user.Grants)"},
		disable("Users: no permissions in format 2", "internal/submission/opened.go", "!header.GetRules().HasPermissions"),
		{"Prefixes: a write needs its right", permissions, "(grant.AllowsWrites || !isWrite)", "true"},
		disable("Prefixes: messages need all keys", permissions, "transaction.UsesMessages"),
		{"Prefixes: a feed omits events", "internal/executor/release/query.go", "record.Events = nil", ""},
	}...)
}
