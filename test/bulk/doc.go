// Package bulk tests loads and files, through the SDK and the commands, on real processes.
package bulk
