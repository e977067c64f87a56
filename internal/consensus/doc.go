// Package consensus orders the blocks of one collection among its committee.
//
// docs/internals/protocol.md states the protocol and its safety argument. Safety rests on
// two small parts: Rules, which decides what a voter may sign, and
// Committee.IsQuorum. A Replica adds liveness around them: proposals, vote
// relays, catch-up, and the replacement of leaders that stop or are slow. It runs
// one epoch, which an Archive serves once it has ended.
//
// A Replica is deterministic and does no I/O of its own. It sends a vote or a
// report only after Storage has synced the voting record and the block.
package consensus
