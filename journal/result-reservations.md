# Predicting the size of a result

**Problem.** A submission [reserves](submission-format.md#reservations) the size of its results. The SDK chose that size from one
histogram per kind of result, which knew nothing about the request. A gateway that served small reads therefore needed two
attempts for every read of 256 KiB, which took 52 ms instead of 28. The many pages of one long scan filled the histogram, so the small
scans after it reserved whole pages.

| Option | Result |
|---|---|
| Remember the last four sizes of each key list or query range that had a large result or write (chosen) | The read of 256 KiB takes one attempt: 30 ms through HTTP and 34 through the SDK, in one run without release deadlines |
| Remember only the last size | Not built. The short last page of a scan would make the next scan of that range start with a retry |
| Let a new client reserve 256 KiB for its first read | Not built. Every command would pay for 17 key exchanges per shard, and orderers serve a light client under overload only up to 64 KiB |
| Cut a page to its reservation at the executor | Not built. It saves a discarded page, but no round trip |

The histograms now receive only the results that no remembered size predicted as large, so they describe a subject that is new to the client.
A client's first large read of a subject still takes two round trips. That is a cost of limiting what one session key protects.

## Key exchanges off the critical path

A read of 256 KiB needs 19 key exchanges of about 0.15 ms each. Computed in parallel, they still delayed the submission by 1.4 ms on an idle
machine. A session now derives as many again after each large submission, while the client waits for the reply. That change was not timed by itself.
The executors' part took 2.7 ms, of which 2.3 overlapped ordering for a read. None of it did for a large write, whose body arrived after its commit.
