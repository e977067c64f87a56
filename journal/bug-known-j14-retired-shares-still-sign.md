# g+1 shares from before a resharing still sign receipts

**Found by.** The model-written design of the [resharing](resharing.md).

**How it shows.** g+1 old shares, such as a stolen one and a survivor's backup, combine to a signature that every client accepts.

**Cause.** They interpolate to the release secret, which a resharing keeps. A BLS signature is unique, so theirs has the same bytes as
the cluster's own.

**Why it stays open.** No check of the signature can tell the two apart. A new release key per resharing was considered on paper. Receipts from
before it must still verify offline, so the old key stays trusted, and its holder can sign any statement that claims to be old. A client
whose profile has only the old key cannot tell a forged current receipt from one of a cluster that never reshared. Only verifiers with
a reissued profile would gain, and only for later positions, while every existing profile would stop working at each replacement.

What can be closed is: filters refuse old shares, executors erase them, and an old backup yields no new share.

**Test.** `TestKnownBugRetiredSharesStillSign`, an expected failure.
