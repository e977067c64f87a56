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
		{"Prefixes: a grant is for one collection", permissions, "(g.Collection == 0 || g.Collection == uint64(collection))", "true"},
		{"Prefixes: a query needs its grant", permissions, "return c.checkQuery(transaction.Query)", "return nil"},
		{"Prefixes: a message needs a right to write", permissions, "key.IsMessage && c.hasGrant(0, (*wire.Grant).GetAllowsWrites)", "key.IsMessage"},
		disable("Prefixes: an outcome omits values", "internal/executor/release/query.go", "slices.ContainsFunc(outcome.ReadCollections, isLimited)"),
		{"Purge: no user", permissions, "!c.isUser && ", ""},
		disable("Purge: no later write of the key", "internal/contract/parse.go", "t.Keys[index].IsPurged && key.IsWritten && !key.IsPurged"),
		disable("Purge: only the role purger", "internal/submission/credential.go", "transaction.HasPurge"),
		disable("Purge: only an approved company", "internal/executor/apply/transaction.go", "!r.canPurge(t)"),
	}...)
}
