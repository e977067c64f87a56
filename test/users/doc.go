// Package users tests prefixes, roles and the users of a gateway on real processes.
package users
