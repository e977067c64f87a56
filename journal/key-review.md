# Review of the keys, the firewall and the SDK

This is an independent model-written review of the changes after cc35e6f. It found no forged or wrongly accepted receipt, no reused
nonce and no reference into a reused buffer.

| Finding | Evidence | Outcome |
|---|---|---|
| The signing mask of 64 bits was weaker than the uniform one | The library's source; see `share-signing.md` | Reverted |
| The envelope's reservation gave a result's exact size, which the padding of replies hides | 1,171 sizes between 8 and 16 KiB had 1,171 reservations | Rounded to size classes: at most 17. Rounding before the margin reserved too much for small values |
| One slow collection throttled all others through the virtual queue | With one block of 250 ms per second, a collection that needs 2 ms waited 658 ms. With 900 ms, it waited 2 s | A collection queues only after a miss of its own. It waits 148 ms, because the costs remain shared. The rate of eight collections at the largest delay rose from 4.6 to 5.2 bit/s per filter |
| The budget does not hold beyond the largest delay | `BenchmarkNoiselessSender`. Pauses of 10 s reset the queue without spending the reserve | Not fixed, since that reset restores the throughput after an overload. The guarantees state the rates |
| The meter counts 1 bit for a further late collection, which can still choose how many releases leave | 120 bit/s counted and 210 sent, with eight collections and delays up to 5 s | Not fixed. The count is still far above the alert's threshold |

The changed tests of the filters and the SDK are as strict as before, given the new rules. `countShifts` counts a run of equally
moved releases twice, where the old test counted each release. That is looser in form, and bounds the same information.

## Encryption to a release share, and the update secrets

A second independent model-written review, of `internal/crypto/share_encryption.go`, its two callers and the
[update keys](../docs/internals/keys.md#update-keys). It rests on reading them and circl 1.6.5, and is no proof. It found no way to decrypt
without a documented secret.

| Question | Result |
|---|---|
| The constant nonce | Safe: each encryption draws a new scalar from 64 random bytes, and the key depends on its public key |
| Invalid points | circl checks the curve and the subgroup, and the code refuses the identity. The multiplication uses fixed windows and conditional moves |
| Malleability | The key derivation covers the ephemeral key as sent. It omits the recipient's key, which HPKE includes; the shared point still depends on it |
| One share both signs and decrypts | Signatures are in G1 and the shared point in G2, so neither operation computes the other. A signature share does let a pairing recognize the shared point, so secrecy needs the gap Diffie-Hellman assumption, with HKDF as a random oracle |
| Who else decrypts | Any g+1 release shares of that generation, and a directory from before the bundling. `saveIssuedKeys` therefore passes only whole keys of format 1 to this scheme, and no update secret |
| The sender | Neither this scheme nor HPKE's base mode authenticates it, or binds a revision. An update is trusted as a whole. An issued key never replaces one that the executor holds |
| Forward secrecy | None within a share generation, by design. `keys.md` said that a resharing generates the update key, which a survivor derives, and did not say what an old `config.json` yields. It now does |
| The chain of update secrets | **One bug**, of availability: [a failed update hid the later keys](bugs/interrupted-commands/failed-update-hides-issued-keys.md) |
| Tests | The scheme had no test of its own. It now has `TestOnlyItsShareDecryptsAnUnchangedCiphertext` and `TestShareCipherRefusesIdentityAndPointsOutsideG2` |
