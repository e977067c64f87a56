# One format change, as a key rotation

The second data path changes submissions, replies, outcomes, block time and the state digest. Nodes stop at different heights,
so an executor that runs the new program may still have to execute old blocks, and must reach its peers' digests.

| Option | Decision |
|---|---|
| Drain every log, convert everything offline, and keep no old rules | Rejected. A deployment that crashed could not be upgraded, and an executor with an empty disk could not verify its history |
| A separate kind of configuration change | Rejected. The change has to rotate the collection key anyway, since every executor holds the old one whole |
| A key rotation that names a format | Built. Approval, readiness, the checkpoint after the block and the key notice for old profiles already existed, and a key epoch has one format |

The new program creates no format-1 content, so a collection accepts no transactions until its change has committed. That costs a
coordinated stop, and saves a second submission path in the SDK and the orderers.

## The interrupted fixture

The released fixture was stopped cleanly, so it never made the new program execute an old block. The second one leaves one executor of
each cluster at height 0. Its test keeps the most advanced executor down, so a checkpoint becomes stable only if the old program's
digests equal the new one's.

## What went wrong

- `dev up` was canceled by SIGPIPE when a reloading node closed its administration socket. It had subscribed to that signal to
  survive a closed standard output, and Go then reports it for every descriptor.
- A deployment that had added a shared collection could not be upgraded. Each agreement replaces a company's message key, and the upgrade
  used the partners' stale manifests. An independent model-written check found it. The fix was checked with the v0.1.0 program, and has no committed test.
- The same replacement makes real companies take turns in the upgrade. Keeping the previous message key until its messages are
  accepted would remove that.
