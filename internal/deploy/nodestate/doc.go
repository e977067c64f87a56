// Package nodestate defines the signed file in which a node reports to its offline company directory.
//
// Invariants: a state has no secret, no record and no free text. Load returns only a state that is signed with the TLS key
// of the node that it describes. A faulty node can still lie about itself, so the directory copies no value of a state
// into a manifest or into another node's update.
package nodestate
