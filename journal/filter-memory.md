# A filter's memory with a thousand collections

**Problem.** A filter reserved 20 MiB of blocks and about 4 MiB of other data for each collection, which is 24 GiB at 1,000 collections.
Only an idle collection got an early checkpoint, so one with a transaction every few seconds kept 256 blocks.

**Decision.** The reserves of each quota have a fixed sum. A checkpoint is due 10 s after a collection has pinned 128 KiB. When the pool is
full, a few preemptible slots each admit one collection through its next checkpoint. `docs/internals/firewall.md` has the rules.

| Option | Result |
|---|---|
| Smaller reserves alone | Rejected on paper: no collection reaches its checkpoint once all have half an interval |
| Slots without preemption | A holder can wait for a dependency, or for a shard whose filters chose other collections. In the simulator, 31 collections behind a stopped shard starve the private one |
| Priority for collections that were never preempted | In that scenario the private collection waited 4 to 7 s for every transaction, since at first none has been preempted. With priority by the latest checkpoint, it waits 1 s once |
| The orderers choose the collections | Rejected on paper: the orderers of all shards would have to agree, and a faulty one could still fill a filter |
| Evict any block, and fetch it again when an executor asks | Rejected: the request is a covert channel |
| Evict any block, and replay each stalled collection on a timer | Rejected on paper: 200 full windows are 12 GiB per round, for as long as the executors are down |
| A checkpoint at multiples of 10 s, which needs one header field instead of two | Rejected on paper: a busy collection would lose a quarter of its window each time |

**Cost.** Up to 8 collections are as isolated as before. Beyond that, stalled collections can fill the pool, and a healthy one then has only its
part of 160 MiB, or waits for slots. The worst case in `docs/internals/firewall.md` is computed, not measured. It omits the statements of releases whose blocks a preemption has dropped,
which are at most about 150 KiB per collection.

An independent model-written review found that a faulty outer neighbor could occupy the slots with forged headers. Only an attested block now requests one.
