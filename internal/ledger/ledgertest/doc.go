// Package ledgertest builds signed submissions for the tests of roles that decrypt nothing, and runs a test in several formats.
package ledgertest
