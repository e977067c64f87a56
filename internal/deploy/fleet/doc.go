// Package fleet delivers updates to the nodes of one operator host, and collects their states and key backups.
//
// Invariants: at most one node of a cluster loads an update at a time, and only while that cluster's other nodes
// on this host are ready. The package keeps no state of its own: the directory of updates and the nodes' updaters
// show what remains, so a repetition continues an interrupted call. It sends a node nothing that another has chosen.
package fleet
