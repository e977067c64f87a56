// Package boundedfile reads whole files into memory.
//
// Invariant: no function reads more than one byte past its limit, also from a pipe or a device.
package boundedfile
