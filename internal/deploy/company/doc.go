// Package company runs the steps of package provision for one company, in its own
// directory, and exchanges only public files with the other companies:
//
//  1. Initialize generates the keys.
//  2. WriteManifest and AddPeer exchange the public keys and orderer addresses.
//  3. Propose, Sign and Accept agree on all collections, in two rounds of messages.
//  4. WriteBundles writes each machine's files, and IssueClient a client's profile.
//  5. For later collections and companies, steps 2 and 3 repeat, and WriteUpdates replaces step 4.
//
// Invariants: a message is signed, encrypted to one recipient and padded, and names
// only collections that the recipient belongs to. A company signs one descriptor per
// collection. A node's key, a collection's secret and an orderer's initial voting state
// are handed out once, and erased from the directory. It keeps each executor's shares only
// encrypted to that executor.
package company
