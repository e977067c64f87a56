# A cheaper call

**Problem.** With [parallel calls](parallel-calls.md), `workloads/orders.json` still completed only about 18,000 of 20,000 tx/s on four cores. The call took 63% of the executor's CPU time.
The rewriter turns each operator into a call, and for each call the interpreter copies the arguments to the heap and pushes a frame.

**Decision.** Within a `def`, a call of a built-in function becomes a chain of index expressions on the machine, for which the interpreter does neither. The library still parses, compiles and interprets.
Charges and positions are unchanged, so all formats gain, and there is no new dialect. Small integers, `enumerate` and `elems` also allocate less.
`BenchmarkLoop` fell from 46 to 29 µs, and from 301 to 146 allocations. The fast paths alone had shown no gain in an earlier attempt.

An executor on a shared machine now rounds its share of the processors, which gives it three instead of two here. That alone raised 17,100 tx/s to 18,300 and 19,100, on a busy machine.

[Performance](../docs/performance.md#contracts-and-files) has the resulting rates. An earlier series of three runs on the same kind of machine had a p99 of 182 to 692 ms at 20,000 tx/s, completed 21,000 to 25,600 of 36,000,
and gave 4.7 to 6.7 times the rate of one core with eight. At saturation the four cores spend about 72 µs for each order at the executor, 50 in the generator and 22 at the orderers.

**What stands in the way.** The whole call of the benchmark's order takes 30 µs. The library's dispatch and indexing have a third of that, allocation a fifth, and no function of this package over 7%.

**Equivalence.** `TestDirectCallsChangeNoResultChargeOrPosition` compares random programs with and without the conversion. Once, 300,000 of them were also compared with v0.4.0, a fifth in the dialect of format 1:
values, messages, positions and the steps of compilation and of the call were all equal. 50,265 applied, and the others failed.

**Rejected on paper.** An evaluator of our own might halve the call again, which is about an eighth of all CPU time here. It would have to reproduce the position of every error of the released formats,
some of which depend on the order of the library's bytecode. Native operators on values that are known to be integers would need other charges, and so a second dialect.
