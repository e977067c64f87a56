# The retry of a refused call got 403 after a further upgrade

**Found by** a model-run test of the gateway's users, 28 times in 1,540 retries, and reproduced in the simulator.

**How it showed.** A version refused a limited user's call for good. The next version declared keys outside her prefixes, and her retry then ended as `unknown` with `unauthorized`, instead of with the first receipt.

**Cause.** The client sent the encoding of the installed version, which the nodes reject before it meets the fences of the refusal.

**Fix.** If the client's rights do not cover that encoding, it looks up the key. If every shard has a fence, no version can execute, and it sends the refusal's own encoding, which declares no keys.

**Cost.** An unauthorized call with a chosen key asks every shard once.

**Test.** `TestRetryGetsFinalRefusalAfterUpgradeHasLeftItsPrefixes`, in formats 3 and 4.
