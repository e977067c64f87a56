// Package install turns a machine with systemd into the node of a bundle.
//
// Invariants: a machine that has a configuration never gets a bundle's data, and the bundle's copy of that data
// is deleted before the node starts. An orderer's initial voting state therefore serves at most once.
package install
