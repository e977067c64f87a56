// Package host runs a node.Machine with real sockets, clocks and goroutines.
//
// One goroutine runs the machine, its timers and all socket I/O. It flushes its
// output once it has handled the events that are ready, so that everything a
// burst of events sends to one peer shares a write. An executor's loop also runs short
// jobs, and moves to another goroutine if one takes too long; see inline_jobs.go.
//
// The administration socket serves HTTP: /status returns a Status as JSON, and
// /debug/pprof/ the runtime's profiles.
package host
