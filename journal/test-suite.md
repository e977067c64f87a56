# The process tests on 2 cores

`go test ./...` gives each package 10 minutes, and on 2 cores runs two packages at once. The figures are single runs on
two pinned cores of a 32-core virtual machine whose load average was above 130.

| Arrangement | Result |
|---|---|
| One package for commands, disks and outages, beside the Byzantine tests | 563 s of its 600 s, and 490 s for the Byzantine test |
| Three packages, with the two cores at a raised priority, as in the next row | The Byzantine test took 207 s, and the demo 52 s. The slowest package took 322 s |
| **Also a file lock, so that one deployment runs at a time** | 126 s and 9 s. The slowest package took 231 s, waits included, and all process tests 622 s |

The load is an open loop, so a deployment that gets half the CPU time has more transactions to drain. Waiting for the
lock counts against a package's timeout, but costs less. No rate, timeout or seed changed.

## Two faults of the Byzantine test

`TestConsortiumToleratesEveryVariant` failed in three of its first nine runs on the loaded machine.

- Twice, a follower that had forged acknowledgements had to converge without reconnecting; see
  [promise-check.md](promise-check.md).
- Once, complaints from the previous round replaced the sampled leaders, so no faulty orderer proposed anything. The
  variant now moves to the new leaders until it has acted.

## The race detector

The roles' tests run on one simulated thread, so `-race` finds nothing in them, and takes 128 s for the executor. CI
instead builds the nodes of one outage test with it, and fails on a report in any node's log.

## The fixed seeds on two cores

With queries, contracts and configuration changes, the 500 fixed seeds took over 14 minutes of CPU time on a busy machine,
too much for the default 10 minutes of `go test` on two cores. Running 64 seeds per core passed in 239 s, but weakened a fault
test and skipped its coverage check, so it was reverted. The test command has `-timeout 60m` instead. All 500 seeds have not
been run to their end on two cores.

## Observing a short demo with `ps`

`TestDemoPassesAndCleansUp` once saw no node within 90 s, at a load average above 300, and did not print the demo's output. The demo runs its nodes for about 2 s, and
the test looked for them with `ps -A`, which waits for the memory lock of every starved process. That one call missed the whole demo is the likely cause, and
is not confirmed. A port collision is unlikely, since each deployment has a random loopback address.

The tests of a complete demo now observe no running node. The modification time of the temporary directory shows that the demo used it. The tests of an
interruption look for the nodes' log files, and print the output if the demo exits first.

## The state transfer of the Byzantine test on a starved machine

With three deployments on 8 cores that a whole CI run also used, at a load average near 500, `TestConsortiumToleratesEveryVariant` failed once: its emptied executor was not
ready within 90 s. That was no stall. The log shows a steady 80 chunks per second, past chunk 6,561. The test's checkpoints of 32 KiB make chunks of 512 bytes, and its
open-loop load had built four times the usual state, since each round took 10 to 15 times as long. In CI, such a round takes 8 to 10 s. Neither the test nor the transfer was changed.

`TestOperationsReplaceOrdererAndFilter` failed in the same minutes, on the same cores. Its emptied executor had reached 73 to 79% of the positions after 90 s, under the running load. Both
tests therefore depend on a catch-up having CPU time. That starvation was the only cause follows from the logs, and was not measured separately.

## The order of CI's jobs

On 32 cores that other jobs also used, CI took 1,912 s: 1,260 s for the tests, 268 s for the two special promise checks, and 384 s for the race detector.

| Cause | Change |
|---|---|
| The scenarios started after about five minutes, and took 984 s. 252 of their 329 tests run in turn, most on three cores | They start first, in two processes, and run beside both stages |
| `test/compatibility` (679 s) and `test/operations` (486 s) started late, in alphabetical order | They start first |
| The race detector waited for two promise checks that leave most cores idle | It runs beside them |

At most four packages with real timeouts run at once, as before whenever a simulated package had one of the five slots. A process of simulated tests now runs parallel tests on a quarter of the cores, where it used all. `TestFixedSeeds` has its own workers, and still uses all.
Marking each scenario as parallel was rejected, because every new test would have to do the same.
