// Package simnet runs many node.Machine values on one goroutine, in virtual
// time, connected by a simulated network. A run is a function of its seed.
//
// A Network owns the event queue. A Host is one computer: it builds a new
// machine on each start, so only what the build function captures survives a
// crash. Several hosts with one identity are twins, and each receives that
// identity's messages.
//
// Links behave like the real transport's. Adjacent tiers connect at start and
// other peers on the first Send, which is queued until the dial ends. A broken
// link reconnects once both hosts run and no partition separates them. Redials
// are not events, so a network of idle machines is quiescent. Bandwidth is
// unlimited, except on the links that pass through a Bottleneck.
// Events take no time, except on a host with a CPU.
package simnet
