// Package logqueue keeps a server's progress and life independent of whoever reads its log.
//
// Lines wait in a bounded queue, and one goroutine writes them in order. Lines that do not fit are dropped and counted.
package logqueue
