// Package timing holds the arithmetic on durations that every role needs:
// exponential backoff, latency estimation and intervals on a clock that may jump.
//
// Nothing here reads a clock, draws a random number or is safe for concurrent use.
package timing
