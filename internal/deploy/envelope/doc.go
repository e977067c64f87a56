// Package envelope signs a node's update with its company's authority key, and encrypts it to that node.
//
// An update is a directory with the file FileName and, for an executor, the imported records of new collections.
//
// Invariants: Open returns only content that the authority in the node's configuration has signed for that node.
// Whoever carries an encrypted update learns its node, its revision, its size, its certificate's period of validity
// and the IDs of the collections with imported records, and nothing else.
package envelope
