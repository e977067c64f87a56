package main

// panicGuards names the checks without which the code must panic. Only for these does a panic detect the mutation.
var panicGuards = []string{
	// Pebble panics on its own goroutine, where no test can recover.
	"Store: blob files before a compaction",
	// No values are loaded for a rejected transaction, so executing it can only panic.
	"Rejected transactions do not execute",
	// A dealing without commitments has no first one.
	"Reshare: degree of a dealing",
}
