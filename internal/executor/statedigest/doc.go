// Package statedigest computes the digest of an encoded wire.BlockRecord. Each record holds its parent's
// digest, so the last one commits to a shard's whole history.
//
// In format 1 the digest is the SHA-256 of the record. Since format 2 a record has a salt seed, and
// the digest is the SHA-256 of a label and of the record with each of these replaced by a commitment:
// the data of a write, the data of an event, the seed itself, and the schedule of snapshots. Commitment number i,
// counted from 0 in the order of the encoding, is
//
//	SHA-256(AES(seed, i as 16 big-endian bytes) || data)
//
// A value can therefore be erased from a stored record without changing the digest. The record then holds
// the commitments of that value and of the seed, and the salts of the other values in place of the seed.
// Since format 3, nothing that remains allows a guess of the erased value to be tested. A seed of format 2 may follow from the header.
package statedigest
