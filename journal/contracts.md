# Contracts

Members need their own rules, and a faulty member, or a client with odd arguments, must not be able to stall an executor
or make two executors differ. All figures are from a shared, busy 32-core virtual machine, where the same code ran up to
twice as slowly from one minute to the next. They support ratios and orders of magnitude, not absolute claims.

## The runtime

`experiments/contractruntime` runs one transfer with JSON arguments, two reads and two writes. Ranges are of three runs.

| Runtime | Per call | Code | Compilation | What it leaves open |
|---|---|---|---|---|
| Starlark, its own step limit and `json` module | 14.4-14.7 us | 511 B | | Memory, operators and built-in functions |
| Starlark, rewritten to metered operations (chosen) | 8.7-9.8 us | 511 B | 0.16 ms | |
| WebAssembly from Go on wazero, one instance | 12-14 us | 3.2 MB | 1.3-1.6 s | State survives a call; a loop never ends |
| The same, interruptible | 66-70 us | | | A 20 ms deadline ended one loop after 116,821 to 207,102 iterations |
| The same, 3.4 MB of memory restored per call | 135-152 us | | | A loop never ends |
| The same, a new instance per call | 4.6-6.3 ms | | | A loop never ends |

WebAssembly bounds memory by construction, but wazero has no fuel, so deterministic metering would mean instrumenting the
binary. A guest in Rust or TinyGo would be smaller and restore faster; none was measured. What decided it is that
every member must review what it approves: 15 lines of source, not a binary and a reproducible build.

The guess was that metering would cost something. It is cheaper than the plain interpreter here, because JSON dominates and
the replacement allocates less: 32 objects against 80.

The interpreter's step limit counts only calls and backward jumps. Each of these stays far inside it:

| Contract | Plain: steps, time, allocation | Metered |
|---|---|---|
| `[0] * 30000000` | 20 steps, 0.1-2.2 s, 480 MB | Fails in 8 us |
| An integer squared 23 times | 260 steps, 0.5 s | Fails in 16 us |
| A tuple nested in itself 25 times, as a key | 280 steps, 0.6 s | Fails in 17 us |
| `str` of that tuple | 290 steps, 1.5-2.5 s, 1.5 GB | Fails in 32 ms |
| 10,000 integer keys with equal hashes | 100,030 steps, 2.7-3.4 s | Completes in 19 ms |

Reading the interpreter found more that a wrapper around built-in functions would miss:

| Gap | Remedy |
|---|---|
| Straight-line code, frames and closures are free | Each body charges for its size |
| Short strings and integers hash without a seed, so arguments alone can make a dict quadratic | Its own dict on Go's map. Charging for the worst case would have made ordinary dicts unaffordable |
| `Freeze` follows tuples and closures without a check for cycles, so a recursive closure in a global overflows the stack | A metered traversal first |
| The resolver's spelling suggestions take time in the product of names and uses | Every name is declared, and undefined ones are found afterwards |
| The parser bounds nesting, but not `1+1+1...` | The rewriter bounds the tree's depth |
| Case mapping, quoting, identifiers and the order of a sort's comparisons vary with Go's version | ASCII only, and a merge sort |

`BenchmarkHostileContracts` has 95 such contracts. The slowest took 121 ms, for compilation and a call that each end near a
limit; the next 63 ms. None allocated more than 55 MB, garbage included. One optimization opened a gap: leaving `x < 0` to
the interpreter lets a tiny float be compared as an exact fraction, 104 ms per call until its charge was doubled.
`FuzzContract` ran 2.6 million inputs and `FuzzCallsAndApprovals` 0.9 million, without a finding.
Of four later one-minute runs of `FuzzContract`, one reported a failure as its time ended. It saved no input, and its
message was not kept; the three after it, from the same corpus, passed. See [the probable cause](bugs/library-assumptions/timed-fuzz-run-fails.md).

## Keys and upgrades

Executors plan a block before they have its state, so a call carries its keys. The SDK computes them with the contract's
code, and executors compute them again, which with the decoding of the arguments is 35% of a call.

| Option for a call that races with an upgrade | Why not |
|---|---|
| Run it under the new version if the keys still match | A refusal for other keys would not be final: after a rollback, a replayed copy applies |
| Record the refusal like any other | The repeated call needs another idempotency key, which a second process cannot know |
| Reply from a shard chosen by the arguments, so that the outcome record never moves | Most single-shard calls would become cross-shard |
| Name a version number that only grows, and record nothing (chosen) | |

The last leaves one hole: a call applies under version 1, and a new process repeats it under version 2, whose first key is
on another shard. The SDK closes it by first sending the encodings under recently replaced versions that reply elsewhere.
They cannot apply any more, but they find their outcome records.

An approval takes effect at its own position and not at the next block. Every shard executes it within its slice, so
that needed no extra state.

## The steps of a block

No shard executes a whole cross section, so a budget that is used up in order would differ between slices. Equal shares
agree, but alone they never admit an expensive call under load, and when all calls need more than their share none
completes. A limit declared in the transaction would change its digest on each retry. A retry therefore sets a flag outside
the transaction, and the nth flagged one gets 1/n of the full limit more: the first always completes, and the sum stays
under 21 million.

## The steps of a client

A bound per block is no bound per second: blocks were ordered faster than they executed, and one client with 1,024 endless
calls pending delayed everyone by 11 s ([promise-check.md](promise-check.md)). Each client now has a stored debt that block time repays.
Only the first and the last option below were measured.

| Option | Outcome |
|---|---|
| An eighth of the block's budget | Still 3 s |
| One bucket per collection | The heavy client starves the others' calls |
| In a cross section, charge what is granted, in tiers that retries ask for | Every shard must authenticate those submissions, a large call takes a retry per tier, and a replay of an applied call is charged again |
| The debt as a declared key of every call | One more read per call, and all calls of one client join into one slice |
| The same on the call's home shard | A client's rate grows with the number of shards |
| A declared key on a shard chosen by the client's key, only for retries, approvals and sections of at most 64 (chosen) | Every slice that holds the call authenticates it and knows its real usage. A call may involve one more shard |

The first guess was that a cross section must charge its grants, since no shard sees all executions. A declared key makes
the debt's shard see all that matter. A shard section needs no declaration: a call runs with the free steps, and only if
they do not suffice is the debt read and the call run again.

The free steps were first 2,000. The vaccine example's transactions, a call of up to 1,780 steps with an event of about 1,100, would
have been charged, so they are 4,000. A client below the maximum debt gets all that the block allows and not the
remainder of its bucket, which concurrent large calls would use up without one completing.

`BenchmarkHeavyNeighbor`, medians of three alternating runs. The other load on the machine fell from run to run.

| Light client, and endless calls pending | Before | After |
|---|---|---|
| Writer, none | 327, 196, 57 ms | 219, 251, 32 ms |
| Writer, 64 | 4.1, 2.9, 2.5 s | 331, 531, 155 ms |
| Writer, 1,024 | 9.2, 15.6, 10.2 s | 438, 895, 130 ms |
| Writer, 1,024, p99 | 12.2, 27.6, 19.6 s | 1.0, 1.6, 0.4 s |
| Dependency reader, 1,024 | 9.0, 13.5, 9.5 s | 199, 361, 87 ms |

That heavy client uses the SDK and so backs off. One that did not was not measured.

The cost falls on an honest client that exceeds the rate. One run each, on 2 shards, about half of the calls cross-shard; all applied:

| Calls submitted at once by one client | Before: median, slowest | After |
|---|---|---|
| 32 of 175,000 steps | 320, 322 ms | 303, 313 ms |
| 1,000 of 10,000 steps | 344, 578 ms | 438, 724 ms |
| 4 near the limit, beside its 1,024 pending cheap calls | 702, 794 ms | 499, 848 ms |
| 256 of 175,000 steps | 0.6, 1.2 s | 0.7, 5.4 s |
| 16 near the limit | 1.3, 1.5 s | 1.4, 5.5 s |

Twelve retries last about 8 s, which a larger backlog would outlast, so the SDK retries a shortage of steps 64 times.
`BenchmarkContractTransfer` afterwards had the ratios 0.92, 1.01 and 0.87 with 4,096 clients, and 0.84, 0.67 and 0.88 with one, as before.

## Throughput

`BenchmarkContractTransfer`: one company, 2 shards, 22 processes with 2 processors each, 4,096 pending transfers. The
executors are the limit. With a key per client, a built-in transfer cost all six of them about 250 us of CPU. With one
client, whose transactions share signatures, about 125 us.

| Change | A call, alone | Executor CPU per transfer: 4,096 clients, 1 client |
|---|---|---|
| First version | 39 allocations | Not recorded |
| Small integers decoded without validation or a copy | 37 allocations | 300-320 us, 180-195 us, with the concurrent jobs below |
| Inserted functions read by index, comparisons with literals left to the interpreter, no lookup of the thread's state | 31 allocations; 5.7-7.0 to 5.6-5.7 us | 282-304 us, 152-164 us |
| No tuple in `a, b = x, y` or for an entry point's arguments | 25 allocations; within the noise | 309-321 us, 171-230 us, in a run whose built-in took 269-277 us and 129-196 us |

That last run had the throughput ratios 0.75, 0.92 and 0.87 with 4,096 clients, and 0.68, 0.81 and 0.84 with one. A repetition
gave 0.75, 0.88 and 0.85, and 0.81, 0.77 and 0.65. With one client the target of 0.8 is therefore missed as often as met: a
call adds about a quarter to the executors' CPU time.

The guess was that the serial path mattered most: a contract nearly doubled it. So independent calls of a section ran in up
to eight concurrent jobs. Median ratios of contract to built-in throughput, with 4,096 clients and with one:

| Processors per node | Concurrent | In order |
|---|---|---|
| 2 | 0.79, 0.99 | 0.90, 0.78 |
| 8 | 0.85, 0.73 | 0.97, 0.79 |

Single rounds ranged from 0.63 to 1.14, so this shows no gain, and it cost two handoffs per section. It was removed again; the
commit "Run a section's independent calls on several cores" has it. It may pay for expensive contracts on idle cores.

## Tests

Of 13 mutations of the new checks, the tests first missed one: keeping the cached contracts after a state transfer. The
fault test replaced disks, which also restarts the process. `TestStateTransferInstallsAMissedUpgrade` now covers it.
