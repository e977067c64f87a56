// Package transport carries wire.Message frames over mutual TLS 1.3.
//
// A Network is a node's side. Goroutines dial, accept and shake hands; after
// that one event loop reads and writes every socket, without blocking and
// without a handoff. A ClientConn is a client's side.
//
// The TLS handshake negotiates the wire version with ALPN; see wire_version.go.
// After it, the dialer sends a greeting and the
// acceptor answers with one; see handshake.go. Then both send frames: a 4-byte
// big-endian length and an encoded wire.Message. Between orderers, bulk frames
// are cut into fragments, so that other frames can overtake them; see link_queue.go.
//
// Invariants:
//
//   - A peer's certificate names its NodeID and is signed by the CA of that ID's company.
//   - With a wiring plan, a node is accepted only from its planned address, on the shared segment.
//   - A pair of nodes has at most one connection. Across tiers only the outer side dials.
//   - No message crosses a link to a node whose company is not in its collection.
//   - Send never blocks, and only Flush writes.
//   - A link is read once per Poll, and not at all while it has undelivered
//     frames, so TCP pushes back on a peer that floods.
package transport
