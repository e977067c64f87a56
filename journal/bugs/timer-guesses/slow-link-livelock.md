# On a slow link, the SDK's own retries prevented every receipt

**Found by** an independent model-run test of the clients, on v0.1.0.

**Symptom.** 48 reads of 256 KiB at 10 Mbit/s got no receipt in 120 s, while 142 MiB of valid replies arrived.

**Cause.** The timeout ignored arriving bytes. Each retry added a copy that slowed the others, until the submission was
signed again and its replies were dropped.

**Fix.** A large submission has no timeout while its connection is transferring a large message. Orderers report the
progress of uploads, which buffers hide from the client. Since a faulty orderer can feign a transfer, the extension ends
at what the bytes take at 64 KiB/s. A window of bytes keeps submissions from expiring in the link's queue.

**Cost.** A burst of large submissions starts with 2 MiB in flight, which doubles with each round trip. A faulty orderer
can hold a large submission for a second per 64 KiB in flight, at most a minute at the first attempt. A paused one is
left up to 1 s later.

**Tests.** `TestLargeValuesCrossSlowLinkOnce`, `TestClientLearnsOfLargeTransferInEitherDirection`, and
`TestLargeRequestsThatAwaitAPositionDoNotFillTheWindow`, which the first version of the window failed. The original
script already passed with format 2's smaller submissions, at 2.6 times the traffic. A copy at 2 Mbit/s got 0 of 48
reads and 7 of 48 puts before the fix. With it, all finish in 53 and 51 s, and the link carries each value once.
