# Bounding a filter's memory

**Problem.** A filter kept every released bundle until the next stable checkpoint. Checkpoints follow the size of the *requests*,
so 256 small reads could pin 256 replies of 2 MiB in each collection, and a restarted filter fetched all of them again.

## Options

Only the last one was built.

| Option | Decision |
|---|---|
| Sign a checkpoint after so many reply bytes | Changes the format, and still allows one interval and one 17 MiB bundle per collection |
| Drop a release once all outer neighbors have acknowledged it | One silent orderer pins everything |
| Drop it once f+1 orderers have signed an acknowledgement | The watermark must survive a power loss, or row 0 waits for bodies that row 1 has dropped. That is a second checkpoint protocol |
| One byte limit over all collections, with backpressure | Deadlocks when two executors run ahead in different collections |
| **Keep statements and signatures, and treat bodies as a cache** | Certification needs no body, so it never waits for memory. A miss is served from the inner side, which opens no way out |

Blocks cannot be a cache, because their misses come from inside. They have a reserve of one interval per collection instead of a
window of four, and share a pool for the rest.

## Result

`go test ./test/measure -run '^$' -bench LargeReplies -v`, one run each on a busy machine. Peak resident MiB of the largest node:

| Phase | Filter before | Filter after | Executor before | Executor after |
|---|---|---|---|---|
| 400 reads of 2 MiB in turn | 957 | 386 | 304 | 453 |
| 320 more from 32 goroutines | 1,372 | 495 | 670 | 620 |
| After a restart of every filter | 934 | 164 | | |

The executors' figures include their new store. The collector roughly doubles the live heap.

## Wrong guesses

- A request for a body was first a message of its own. Its answer could overtake the stream, which the byte-exact test rejected.
  It is now a field of the acknowledgement, and can name only acknowledged releases.
- We took care that the cache's contents never change an outward *byte*, and overlooked that they change *times*. A model-written
  review decoded 80 of 80 bits: a faulty filter omitted bodies, and each such release left one fetch later. Hence the rules that a
  declined body is always dropped, that only accepted blocks can be declined, and that a fetched body has a deadline. A fetch now
  takes 80 ms at h=1 instead of a few hops, so one request covers up to 16 evicted bodies.
