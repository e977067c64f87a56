# g+1 shares from before a resharing still sign receipts

**Superseded** by [a new release key at each replacement](../../release-key-replacement.md). The test named here was replaced.

**Found by.** The model-written design of the [resharing](../../resharing.md).

**How it shows.** g+1 old shares, such as a stolen one and a survivor's backup, combine to a signature that every client accepts.

**Cause.** They interpolate to the release secret, which a resharing keeps. A BLS signature is unique, so theirs has the same bytes as
the cluster's own.

**Why it stays open.** No check of the signature can tell the two apart. A new release key per resharing was considered on paper. Receipts from
before it must still verify offline, so the old key stays trusted, and its holder can sign any statement that claims to be old. A client
whose profile has only the old key cannot tell a forged current receipt from one of a cluster that never reshared. Only verifiers with
a reissued profile would gain, and only for later positions, while every existing profile would stop working at each replacement.

The authority could certify a new key, and replies could carry that certificate, so that profiles keep working. A verifier that has seen it would refuse the old key
for later positions. That is not built. The log would have to fix the block at which the key changes: with two valid signatures of one statement, an executor could pass a bit through the firewall.
A forgery that claims an earlier position, or one for a verifier that has seen nothing newer, has no fix.

What can be closed is: filters refuse old shares, executors erase them, and an old backup yields no new share.

**Test.** `TestKnownBugRetiredSharesStillSign`, an expected failure.
