// Package votelog is the group commit that all collections of an orderer share.
//
// Small records (votes, headers and the locations of bodies) go to a key-value store,
// and bodies to a batchlog. Writes are buffered, and reach the disk off the event loop.
//
// Invariants:
//
//   - Writes become durable in the order in which they were made.
//   - A crash keeps or loses the records of one event together, because a flush starts in an event of its own.
//   - A body is synced before any later record reaches the store, or a copy of it is in the same
//     atomic write, so no record names a lost body.
//   - A read sees every earlier write.
package votelog
