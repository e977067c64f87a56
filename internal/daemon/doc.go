// Package daemon is the process around one node: its configuration, lock, store
// and share of the machine. Outside development mode it starts the node only if
// the machine passes the guards of package separation.
//
// Beside the data directory DATA it creates:
//
//	DATA.lock          locked while the node runs; the kernel names the holder
//	DATA.link-layer    the interfaces with which the machine has passed the link-layer guard
//	DATA.corrupt-TIME  a store that was found corrupt, which the operator may delete
//
// If DATA is a mount point, the second is DATA/store.corrupt-TIME.
//
// A node with a corrupt store continues from an empty one and recovers from its
// peers. Any other storage error stops it, since its data may still be intact.
package daemon
