// Package fetch transfers the data that a node lacks from its peers. docs/internals/catch-up.md describes the protocol.
//
// A node has one Fetcher for all collections. A caller passes it a Request: a query, the peers that may
// answer it, and a function that verifies the response. The Fetcher selects the peer, and pulls a large response
// in chunks. It can therefore tell a slow link from a silent peer, and can abandon a transfer at little cost.
//
//	fetcher.go    the API, and the dispatch of messages
//	transfer.go   one request: when to ask which peer
//	attempt.go    one request at one peer: chunks, and the timeout on lack of progress
//	peer.go       the score of a peer, and the window of a link
//	claims.go     lets one node of a cluster fetch for all of them
//	server.go     answers queries, at a bounded rate and with bounded memory
//
// Invariants:
//
//   - All chunks of a response come from one peer, so a response that fails verification identifies a faulty peer.
//   - A server sends only the chunks that were requested, and at most about twice the response's size.
//   - A faulty peer can delay a request by one timeout, or by a fixed multiple of the time that another peer needs.
//     It is then avoided for scoreFactor times that delay.
//   - No safety property depends on this package: the callers verify everything that it delivers.
package fetch
