# Evaluating a call in the client

**Problem.** A collection of two or three members stops while one is down, and so did every read-only call in it. A scanner could read records with `--via`, but had to reimplement the contract's rule.
A failed call also hid the interpreter's error, and nothing previewed a call's writes.

**Decision.** The SDK runs the function on verified reads of one position. In format 5 a get may read the manifest and the sources, with the position and the dependency of any query.
A new process therefore obtains the version that belongs to the records, through its own company alone. With a cached program, the records are read beside the manifest, and both
hold at the lower of their two positions unless one was written in between, so a repeated evaluation takes one round trip.

**Rejected on paper.**

- A cache of sources on disk needs no new format. But it misses an upgrade that precedes the outage, is empty on a new machine, and cannot tell which version ran at a position older than the manifest's 48 hours.
- An `Inspection` as a fallback in format 4 would be a second path that contacts the partners although the caller passed `--via`. A company can approve format 5 for its private collection alone.
- Taking the client's clock for a past position would give a wrong expiry silently. No query returns the time of an arbitrary position, so such a call needs `--time`.

**Review (model-written).** The first version let every profile that may read a dependency's records read its sources and pending proposals, which only that collection's own clients could before.
A submission has one credential, so the get now carries the signer's credential for the dependency, at the cost of one signature check. A flag in the first credential would have needed every profile to be reissued.
