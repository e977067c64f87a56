// Package seal encrypts requests and replies between clients and executors. Orderers and filters must
// not import it.
//
// A session is one HPKE (RFC 9180) base-mode encapsulation to a collection's public key, with
// DHKEM(X25519, HKDF-SHA256), HKDF-SHA256 and AES-128-GCM. Only the HPKE exporter is used. It yields
// one AES-256-GCM key for requests, one for replies, a key for the replies' nonces and one for salts.
//
// Invariants:
//   - Keys and sessions are safe for concurrent use, and deterministic functions of their
//     inputs, so all executors produce the same reply bytes.
//   - Within a session, a counter must seal only one request. Sealing two plaintexts
//     under one value discloses their XOR and permits forgery.
//   - SessionList.SealReply derives each nonce from the plaintext, so it has no such rule.
//     Session.AppendReply, which only blocks of format 1 use, has it for positions.
//   - No function panics on bad input, and no error contains plaintext.
package seal
