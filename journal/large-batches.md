# One copy of a large batch in the firewall

**Problem.** With [staged values](staged-values.md) and four shards, the nodes of two companies received 49 bytes for each submitted one. Every filter sent every batch to each inner neighbor,
and a filter of row 0 got blocks of up to 64 KiB from all orderers.

**Choice.** [One fixed filter](../docs/internals/firewall.md#rules) sends a node the batches whose submissions average 4 KiB or more. The others omit them until the node needs a repetition. The senders decide alone, and receivers of
the previous release already ask for a repetition, so no message changed.

| Option | Why not |
|---|---|
| Inner nodes select one source, as row 0 does | A slow source would also delay the small batches, and a filter that sends headers first and no bodies would keep winning the selection |
| Every repetition makes the other filter a sender for 250 ms | On a loaded machine single late copies are common. Now only two in a row count |
| A limit of 16 KiB | It misses the 7 KB of a staged transaction, which go to every shard |
| Every batch of 4 KiB, whatever its submissions | Ordinary load has such batches. In [the model](full-size-model.md) at 40,000 tx/s, a private transaction took 81 / 181 ms instead of 78 / 164, and with a stalling filter in each cluster 107 / 202 instead of 101 / 195, in one run each |
