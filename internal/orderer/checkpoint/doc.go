// Package checkpoint agrees on a collection's stable checkpoint among a cluster's orderers,
// and keeps the window of blocks past it that may enter the firewall.
//
// Filters drop the releases through a stable checkpoint and never pass one
// outward, so the orderers must be able to form it again. An orderer therefore
// syncs its vote before it sends it, and repeats it, also after a restart, with
// the threshold signature that lets the others vote.
package checkpoint
