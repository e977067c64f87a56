// Package vector holds the rules for dependency vectors: which one a leader chooses, and which
// ones a voter accepts. docs/protocol.md lists them. Nothing here reads a clock or sends a message.
//
// A delivered block is usable if its own vector names only usable blocks. The last
// usable blocks of all dependencies therefore form a closed vector.
package vector
