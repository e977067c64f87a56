# Where client signatures are verified

**Problem.** Executors set the maximum throughput, and client signatures were about a quarter of their time per transaction.

**Decision.** Orderers verify them, under a short-lived key that a certification inside the ciphertext binds to the client.
[docs/internals/encryption.md](../docs/internals/encryption.md#authentication) has the construction and what it trusts.

## The alternative: larger batches at the executors

`go test ./experiments/signatures -run '^$' -bench . -cpu 1`, on an idle AMD EPYC virtual machine, with 250 keys. The table has
the range of three runs, in µs per signature.

| Batch size | Library batch | Terms of equal keys summed |
|---|---|---|
| 1 | 28.9 to 35.9 | 44.5 to 45.7 |
| 4 | 22.4 to 24.3 | 24.2 to 24.7 |
| 16 | 17.3 to 17.5 | 18.5 to 19.2 |
| 64 | 16.1 to 16.2 | 16.6 to 17.2 |
| 256 | 13.8 to 13.9 | 13.8 to 14.1 |
| 1,024 | 11.8 to 12.1 | 10.7 to 10.8 |
| 4,096 | 11.3 to 11.4 | 9.0 to 9.2 |

An executor at 40,000 tx/s needs 25 ms to collect 1,024 signatures, and would still spend 11 of its 25 µs on them. Summing equal
keys was expected to halve the cost. It gains nothing until each key recurs several times in a batch, since every signature still
needs a point decompression and a term of its own.

With the chosen design, opening a submission costs an executor 1.7 to 1.9 µs, parsing and the cached certification included.

## Both on a whole cluster

`experiments/signatures/executors.patch` moves the check into the executors' preparation jobs, and removes it from the orderers.
`experiments/signatures/run.sh` offers steps of 3 s to one cluster, with 2,000 clients and each node pinned to 2 of 32 cores. The
builds ran alternately, three times each, and every history passed. Latencies are p50 / p99 in ms.

| Verified by | 10,000 tx/s | 25,000 | 40,000 | 48,000 | 56,000 | Cores per executor / orderer at 48,000 |
|---|---|---|---|---|---|---|
| Orderers | 37 / 52 | 65 / 124 | 140 / 241 | 222 / 524 | 301 / 417 | 1.28 / 1.10 |
| | 34 / 43 | 59 / 87 | 108 / 202 | 150 / 251 | 290 / 463 | 1.22 / 1.11 |
| | 31 / 37 | 49 / 61 | 80 / 106 | 101 / 193 | 160 / 260 | 1.12 / 1.01 |
| Executors | 34 / 40 | 51 / 62 | 88 / 135 | 136 / 351 | 293 / 505 | 1.80 / 0.32 |
| | 31 / 38 | 46 / 57 | 92 / 130 | 218 / 272 | 255 / 361 | 1.82 / 0.31 |
| | 30 / 34 | 49 / 60 | 90 / 123 | 193 / 268 | 250 / 316 | 1.83 / 0.32 |

Past saturation, waiting transactions of one client share a signature, so the last step ranks nothing.

**The orderers were expected to win clearly, and did not.** Up to 40,000 tx/s the executors' build has the lower median p99, and it uses
less CPU time in total. Executors verify while the committee votes, whereas orderers verify before they vote. At 48,000 tx/s its executors
are nearly saturated, and the orderers' build is better in two runs of three.

In an earlier set of runs the orderers' build had a p99 of 393 to 1,192 ms at 40,000 tx/s, against 141 to 851. Other tenants took up
to 116 s of CPU time from those runs. They still led to a change: each peer verified a busy origin's batches on one core, and now splits large jobs
over two. Its gain was not measured by itself.

The check stays at the orderers, because it leaves every role at least 0.7 cores on average at 48,000 tx/s, where the other build leaves
executors 0.2. These runs have no real network and no shared collections, which executors also pay for at the full topology. That
is an inference: the two builds were not compared on separate machines.

## What it costs elsewhere

- Four orderers verify instead of three executors, and in a shared collection every voter does. The total CPU time rises, so a
  deployment on one machine gains nothing.
- A submission grows by about 110 bytes: the key, a second signature and the certification's expiry.
- Orderers can link one client's submissions to a collection for 10 minutes.

## Details

- **The short-lived key is derived, not random.** Successive commands with one profile then hit the nodes' caches, and the
  simulator needs no randomness for it. Each credential has its own offset, so that clients do not all change keys in one second.
- **The certification is checked before any transaction is decoded.** A limit on fields per transaction was not enough: 256
  transactions just under it still allocate many times their size.
- The first mutation run showed that no test shared the certification cache between collections, as executors do.
- A model-written audit found that the verdict on a certification depended on whether the executor's directory already had the
  credential's company. A certification now counts only if that company is the replying one.

## Repeated keys at the orderers

Verification then took 55% of an orderer's time, so the orderer was made to sum the terms of equal keys. With 2 keys, a microbenchmark
showed about 30% less time from 16 signatures on, and no gain at 4, in one run on a busy machine. That was expected to help a gateway or
another busy identity. It did not, and the code, which is in commit 05810a6, was removed.

The SDK packs one identity's transactions into about one submission per millisecond, so a busier client does not sign more often. A
temporary build verified each batch of a real cluster in both ways, and measured the thread's CPU time. One client offered puts for 8 s,
on a busy machine. The table has the range over four orderers and three runs, and includes the orderers' own signatures.

| Offered tx/s | Signatures per batch | Library, in ms | Saved by summing, in ms |
|---|---|---|---|
| 5,000 | 1.2 to 1.3 | 286 to 372 | 5 to 16 |
| 30,000 | 1.3 to 1.6 | 68 to 119 | 1 to 11 |

That is at most 0.2% of a core, which does not justify a verification equation outside the library. The equation itself was right: it
agreed with single verification on all pairs of the 14 small-order encodings and of 8 points with each torsion component.

Giving all identities of a process one short-lived key was built and removed again. It would have made a load generator cheaper for the
orderers than the clients that it stands for.
