# A scoped client saw the positions of all dependencies

- **Found by:** the model-written promise check of v0.1.0.
- **Symptom:** A client that may read only one collection followed the activity of its dependencies.
- **Failed attempt:** Executors set the entries outside the scope to zero in the reply. In the simulator the client still found
  the exact position, 3: orderers accepted the minimums 1 to 3, and rejected 4 with `MINIMUM_NOT_REACHED`.

A position had four ways to a client.

| Way | Fix |
|---|---|
| The vector in a reply, and its seed, which changed with any entry | In format 3 both cover only the entries that the credential may read |
| The vectors in a feed, a history and an outcome, also those of a dependency | The same filter |
| The admission of a minimum | The client's certificate lists the collections in its scope. An orderer rejects a positive minimum for any other |
| The reply to a submission without a credential, which has its position | The orderer rejects a submission to a collection outside that list |

One transaction therefore has IDs with different entries for different profiles. Its collection and position identify it.

A reply names an entry by its index in the credential, which the client has, and omits the entries that are zero. Its size no longer
grows with the dependencies that the collection has never read. Naming each entry by its 8-byte ID was simpler, and would have added
1.6 KB to each reply of a hub with 200 dependencies. A delta against the client's last vector would need state that all executors agree on.

**Limits.** A faulty orderer can tell a client any position, since it must know them. A certificate of v0.2.0 has no list, so its
profile must be reissued. A read of a stalled dependency is rejected before its scope is checked, which shows the stall.

The independent model-written review found no further way. It noted that a reply's length now depends on its client's scope, and that
`WithProfile` half worked with a wider profile than the connection's. That is now an error.

**Tests.** `TestScopedClientSeesOnlyPositionsOfReadableDependencies`, and `TestSDK` for the orderers' part.
