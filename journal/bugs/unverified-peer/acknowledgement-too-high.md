# One wrong acknowledgement ended a stream

**Found by** the promise check and `TestConsortiumToleratesEveryVariant`, which were then changed to restart the node.

**How it showed.** A node that had once acknowledged a block that it lacked got no further block until it reconnected.

**Cause.** The sender took the acknowledgement to cover all future entries below it, and so neither sent nor probed.

**Fix.** An acknowledgement confirms only the entries that the sender had at that time. For a later entry the sender expects another
one, and otherwise probes, which rewinds the stream.

**Cost.** A sender that lags behind its receiver can send one more probe.

**Tests.** `TestStreamRecoversFromAcknowledgementThatIsTooHigh` fails without the fix. `TestConsortiumToleratesEveryVariant` again
requires every node to converge without a restart.
