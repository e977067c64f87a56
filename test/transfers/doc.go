// Package transfers tests messages between collections on real processes.
package transfers
