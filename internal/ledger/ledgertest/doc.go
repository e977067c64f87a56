// Package ledgertest builds signed submissions for the tests of roles that decrypt nothing.
package ledgertest
