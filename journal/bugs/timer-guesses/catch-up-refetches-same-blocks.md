# A returning member fetched each block many times

**Found by** an independent model-run test on links of limited bandwidth, on v0.1.0.

**Symptom.** Behind 100 Mbit/s, four orderers had fetched 1,210 MiB of a needed 160 after 112 s, and were still behind.

**Cause.** A response of 4 MiB had 300 ms. Each timeout asked another peer for the same blocks, and a late response did
not count as a success. The backfill likewise discarded late pages, and reset its timeout after each page.

**Fix.** Both double their timeout at each expiry, keep it at three times the recent responses' duration, and continue
from the first useful response. Requests for anchors back off to 8 s instead of 2.

**Cost.** After slow responses, a silent peer can delay a request by up to 16 s. The first request on a slow link is
still sent several times.

**Tests.** `TestReturningMemberFetchesBlocksOverSlowLinkWithFewCopies` and
`TestEmptiedOrdererBackfillsOverSlowLinkWithFewCopies`. The script now needs 209 MiB and about 20 s, and the other
collection's puts take at most 1.6 s meanwhile.
