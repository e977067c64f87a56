// Package bodies fetches the batches of one collection by digest.
//
// An offer, a proposal and a committed block can name the same batch. Each is a Demand on the collection's Table,
// which runs one transfer for the batch, from the sources of all of them, and cancels it if the batch is pushed first.
// The digest is the only check: a demand gets exactly the bytes that it named, whose signatures may be unverified.
package bodies
