// Package poller lets one goroutine serve many non-blocking sockets.
//
// Readiness is level-triggered. Wake may be called from any goroutine; every
// other method belongs to the goroutine that calls Wait.
//
// On Linux the poller is an epoll instance that the Go runtime itself polls, and
// all I/O uses raw system calls, so that a message wakes one thread: the usual
// entry into a system call would also wake the runtime's monitor thread. Deadlines use a timerfd.
// Other systems get poll(2), which the build tag portable_poller selects on Linux too.
package poller
