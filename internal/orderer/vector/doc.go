// Package vector holds the rules for dependency vectors: which one a leader chooses, and which
// ones a voter accepts. docs/internals/dependencies.md lists them. The rules use only the Frontiers of this orderer.
// An Announcer learns those of other orderers, from which a ReadGate decides when a read is ordered.
//
// A delivered block is usable if its own vector names only usable blocks. The last
// usable blocks of all dependencies therefore form a closed vector.
package vector
