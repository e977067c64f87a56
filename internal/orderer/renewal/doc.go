// Package renewal replaces stored attestations by refused keys, when a peer needs their block or checkpoint.
//
// An orderer attests again only what it has delivered or holds as a checkpoint, so f+1
// renewed attestations prove that it is committed or stable. Stored blocks are not rewritten.
// The cluster also confirms the chain of a voter that catches up through an epoch with a refused key.
package renewal
