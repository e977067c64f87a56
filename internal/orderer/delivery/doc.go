// Package delivery turns committed blocks into delivered ones, in every cluster of a company.
//
// Each voter signs an attestation once a block is committed and on its disk, and sends it
// to other orderers of its company. f+1 attestations deliver the block, so later nodes check only
// those, whatever the size of the committee. An orderer outside the voting cluster is a
// follower: it receives the header and its own sections from a voter, and commits them
// once it has the attestations and all bodies of its shard. In a private collection, a block's
// finalization usually replaces both the sync and the attestations; see finalization.go.
package delivery
