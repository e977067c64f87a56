// Package thresholddh evaluates the X25519 function with a private key that is split among 2g+1 holders, of whom any
// g+1 suffice. All group and scalar arithmetic is that of curve25519-voi. docs/internals/keys.md has the construction and its
// security argument, with the notation that the comments here use.
//
// Invariants:
//   - A combined result equals X25519(privateKey, encapsulation) if at most g holders lie.
//   - Whether an encapsulation is valid depends only on its bytes.
//   - Every point from another party is multiplied by the cofactor, or checked to be in the prime-order subgroup.
//   - Shares and proof nonces are used only in constant-time operations.
//   - All values are immutable, and safe for concurrent use.
package thresholddh
