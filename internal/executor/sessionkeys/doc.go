// Package sessionkeys derives the sessions of encapsulations together with the other executors of the cluster, none of
// which holds a collection's private key. docs/internals/keys.md describes the protocol.
//
// An executor sends its partial value of each new encapsulation to its peers, and normally combines all 2g+1 values
// without a proof. If a committed block still waits after a short time, the executor requests values with proofs, of
// which g suffice beside its own. Clients announce most encapsulations in earlier blocks, so few blocks wait at all.
//
// Invariants:
//   - A session is a function of the encapsulation and the collection key, whatever g executors send. Whether a
//     ciphertext decrypts is never used to judge a value.
//   - A share is applied only to an encapsulation that the caller passed to Resolve or Prefetch, or has stored with a block, under
//     the same collection and key epoch. No peer can introduce one.
//   - Values go only to the executors of the own cluster.
//   - Memory for what peers send is bounded per peer. Whatever exceeds a bound is dropped and requested again, so no
//     collection waits for another.
//   - The sessions in running jobs are bounded per collection, so one's backlog leaves processors to the others.
//   - The methods run on the event loop, and all curve arithmetic runs in jobs.
package sessionkeys
