# Sorted sets and libraries

## Sorted sets

**Problem.** A contract could not enforce "first expired, first out". It cannot scan, and a list of candidates from the client may omit the earliest lot. One record with all lots grows without bound.

**Decision.** A set is a B+ tree in ordinary records, which a call reaches through its permitted prefixes. Executors gain no scan, and the argument for [at most once](discovered-keys.md) is unchanged.
A set needs no declaration of its own, so its name can depend on records. Moving one member takes 31 µs in a set of 10, 177 µs in one of 1,000 and 306 µs in one of 100,000 (`BenchmarkSortedSet`, one run on a busy machine), nearly all in JSON.

The hard part is contention. An allocation also uses records of each lot, and those keys change when another order takes the first lot. A discovery function could list the next lots, but then the natural code is the slow one.
So the client repeats the call as if its first members were gone, and lists the keys of those runs too. The runs read nothing. For a record that is not cached they substitute the last one that the call read under the same prefix,
so one round trip then fetches the records of all runs. The same substitution prefetches for any call with discovered keys, and `ship(pallet)` no longer needs a discovery function.

`TestSixteenClientsAllocateFirstExpiredFirst`, with 96 orders in simulated time. Orders of one lot, or of parts of lots, took 1.00 attempts in every variant. For orders of one to four lots:

| Variant | Attempts for each order |
|---|---|
| Looking ahead by 24 members, and 24 for each removed one | 1.12 (one run) |
| 48 and 24, with runs that skip the members that an earlier run has covered | 1.03 to 1.09 |
| 64 and 32 | up to 1.22 |
| 64 and 32, with all reads of a discovery at one position | 1.00 (six runs) |

**Wrong guess.** The misses looked like too short a lookahead, but widening it made them worse. Discovery read each record at the latest position, so it read a root and then a page that another order had deleted.

**Round trips.** `BenchmarkApplication` showed three gaps. A transaction of 100 calls took 106 queries, one after another, so the calls now share their first runs. A get of 2,000 keys went in serial parts, and a call read two collections in turn.
With those concurrent, and a prefetch from the first miss, shipping 2,000 units fell from 810 to 207 ms, and allocating one lot from 529 to 191. The machine was less busy in the second run: one get fell from 25 to 20 ms. The changes were not timed separately.

**Costs.** An order takes the client about 10 ms of CPU time, and lists 100 to 400 spare keys. Every change rewrites the root and a leaf, of up to 64 members each.

**Rejected on paper.** Values inside the set would save the lots' records, but a recall in another collection still needs a key for each lot. Merging pages would make a removal use keys beside its path, and so miss more often.

## Libraries

**Problem.** Two contracts of the vaccine example had a copy of one rule.

**Decision.** The client appends each library to the source, and executors compile the parts with their own globals and line numbers. Members approve one digest that covers all code, and the registry, its retention and a new member's copy are unchanged.

**Rejected on paper.** Libraries installed on the ledger would not serve those two contracts, which are in different collections. By name, a library's upgrade would also move the keys of calls without a new version of their contract.
Inlining in the client needs no rule of format 5, but loses the namespaces and the positions of errors.
