# Agreement instead of signature checks

Of what follows, only the unanimous shares and the orderers' check remain. The grace period and the agreement of filters were
removed: they ran only on shared machines, so the process tests exercised a protocol that production did not.

**Problem.** With 352 processes on 32 cores, filters spent half of their CPU time on pairings and an eighth on attestations
([one-machine.md](one-machine.md)). Batches were too small to help: each filter sees about 20 releases per second. Yet every
copy arrives from several neighbors, and enough equal copies prove as much as a signature. [docs/internals/firewall.md](../docs/internals/firewall.md)
has the remaining rules and their safety argument.

## Each change by itself

`pinegate` with records x0.001 and a 15 s peak, single runs. The first two rows are from a shared, busy machine.

| Change | Measure | Before | After |
|---|---|---|---|
| Unanimous releases, with a grace period | Filters' cores at 10,000 tx/s | 6.9 | 4.5 |
| Masked share signing | Microseconds per share, three alternating runs | 592-628 | 360-378 |
| Agreement on blocks, and sections checked by digest | Filters' cores at 14,000 tx/s, on an otherwise idle machine | 5.9 | 4.8 |

The last pair is from two instances of the virtual machine. The profile before it had 1.04 cores in attestations and 0.18 in
decoding batches. Combining three unanimous shares takes 75 µs, where combining two takes 55 and a pairing 700 more.

## Options

| Option | Decision |
|---|---|
| Wait for the last copy on every machine, until just before the tick | Rejected on paper. The third share would decide between two ticks, which gives a faulty executor one bit per release with all executors up |
| Certify a unanimous release on the event loop | Rejected on paper: 32 of them would delay a tick's write by 2 ms, which a faulty executor controls |
| Trust a unanimous inner row on every machine | Built, then limited to shared machines. It is safe within the fault bound, but verifying in every row also survives a wholly faulty row, and a filter with its own machine has the CPU time |
| Executors trust a unanimous last row | Rejected. It would save 0.7 cores of 32, but the ledger's integrity would then depend on the filters' fault bound |
| Require byte-identical attestations | Rejected on paper: each orderer of a seat collects its own pair. Hence the union of unverified signatures |
| A follower takes the header from f+1 orderers of the seat | Not built. It would save 0.9 cores of checks, for one more message per follower and block, estimated at 0.4 |
| Uncompressed shares | Not built. It would save three square roots per release and filter, about 0.2 cores, for a second signature format |
| Votes from all to all at k=1 | Not built. It saves one hop of five, since the leader's attestation already travels with the finalization, and doubles the votes' messages |
| Sign with gnark-crypto and no mask | Rejected: its time depends on the share |

## The subgroup

Equal differences do not suffice at g=2. Modulo 3, the evaluation points 2 to 6 fall into classes of 2, 2 and 1, so a
polynomial of degree 2 can be non-zero at just two of them. Two executors can thus add a point of order 3 to the result.
`TestCombineUnanimousReturnsOnlyTheValidSignature` finds that case if the subgroup check is removed.

## The timing channel

`BenchmarkSimulated`, one seed, filters on machines of their own, before and after, in bit/s at a 4 ms tick: all executors up,
0 to 48 and 0 to 57; one down, 130 to 205 and 107 to 129. A unanimous batch finishes sooner, which the simulator does not model.
Real processes and the cost of faulty filters were not measured again.

## Changed tests

`TestHonestClusterVerifiesEachReleaseOnce` required one verification per release, which an honest cluster no longer needs.
`TestEachReleaseIsVerifiedOnceWithoutUnanimity` keeps its limits with one silent neighbor per row, and
`TestHonestClusterNeedsFewPairings` covers the honest cluster. With a grace period, the filter tests accept a block that has
further attestations beside the valid ones.
