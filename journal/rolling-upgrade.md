# Upgrading one node at a time

## Problem

The upgrade from v0.1.0 stopped every node of every company at once, and could not be undone. A second one would have
been worse: two conditions compared a log's format with the program's newest, so raising that constant made three orderer
tests fail with `not_ready`. Version 0.2.0 also reports every unknown message, and every approval of an unknown format, as
misbehavior, and drops the rest of such an offer.

## Design

**Rules.** `ledger.Rules` has one field for each behavior that depends on the format, and one value per format. The header
selects it. It is passed as a pointer, so that code which forgets it panics in its first test instead of executing format 1.

**Wire version.** The TLS handshake negotiates `cordon/3` or `cordon/2` with ALPN. The greeting has a fixed size and no
version, so v0.2.0 leaves no other choice. A link's queue ends with its connection, so a message that was built for
version 3 cannot reach a peer that has been rolled back. Before its first connection a link counts as version 2.

**Format change.** A `Change` with only `format_version = 3` raises the format by one. It needs every member's signature,
like a key rotation, and is proposed only once 2f+1 orderers of each cluster of each member offer it. It is offered only on
links of version 3. A company signs it only when all of its nodes run the new program, so no honest node of v0.2.0 receives a
block of format 3.

- The block of the change is empty. Some checks of a batch use the parent's header and others the block's own, and an empty
  block makes the two agree for every batch. It is also a checkpoint.
- A key rotation keeps `format_version = 2` in every format, and the header takes the maximum. Members must sign equal
  bytes, and a rotation may be open while one of them upgrades.
- A header of format 3 states the log time of the change, so that an executor knows from the header alone whether an outcome
  of format 2 can still exist.

**Clients.** An envelope for format 3 names that format, and a block of format 3 answers any other with the signed,
non-final reason `client_too_old`. That is exact at the position of the change, also for a submission that was admitted
before it. The SDK names format 3 once the descriptor, f+1 key checks or such a reply show it, so no node of v0.2.0 gets the field.
A transaction that is in flight at the change is repeated at once. The SDK of v0.2.0 prints an unknown reason as its number, and no
message, so the number is 426, as in HTTP.

**Disks.** Before it runs a configuration with format 3 in a descriptor or an approval, a node syncs a second marker file, which
v0.2.0 refuses. Backups carry it. A layout that v0.2.0 cannot read may be written only after that.

**A node that stays behind.** An executor of v0.2.0 that was started after the switch, without the update, fetched records of format 3 from its
peers, took them for corruption and moved its store aside. A node that has the approval therefore refuses wire version 2 from its own company's nodes.
It cannot refuse a partner's, since it does not know whether that partner has approved.

## Rejected

- *An orderer's rejection of an old client.* That SDK repeats an unknown rejection until its deadline, and a known one names a wrong cause.
- *A refusal with a message*, which that SDK would print. A refusal is final, and would be wrong for the retry of a write that has applied.
- *A new field in `Header`.* Version 0.2.0 skips unknown fields, so a faulty leader can commit a header of format 2 with any
  wire type under any unused number. A decoder that knows the number fails on the wrong wire type, and could not read that log.
  `HeaderExtension` decodes from the same bytes, and only in format 3. The same holds for every message inside a block.
- *A key rotation for each format*, as for format 2. It needs a message from the first member to each other one, in turns,
  and format 3 changes nothing about keys.

## Review

An independent model-written review of the format change found no fault, and ran a key rotation across both programs.
Another one traced reason 426 through the SDK of v0.2.0, and found no path to a definite answer. It noted that the marker follows
the configuration: a node that misses the update stores blocks of format 3 without it. Version 0.2.0 would take such a store for
corrupt and move it aside, instead of refusing it. The manual forbids a rollback after the approval.

## Evidence

`TestOperationsRollingUpgrade` runs the real program of v0.2.0. The simulator cannot, so it restricts links to wire version 2, and compares each
message on them with that release's field numbers. It does not look inside encoded bytes, other than approvals.

To learn what the golden logs detect, each field of `Rules` was inverted in turn. The first recording missed the shares of steps and queries in format 2,
so the logs now have blocks that exhaust those budgets. They still miss the ordering rules, which executors do not check, and these execution rules:
`LoadsFairly`, `ExemptsSubmittedBytes`, `PrunesAllContracts`, `CountsContractsPerCompany`, `ReleasesEmptyBundles` and `RefusesUnreachedPositions`,
and in format 1 also `HasOutcomeCopies` and `PlansOnlyAdmitted`. In an earlier recording one syntax error made nearly every contract call end as
`contract_not_found`, and it replayed without a difference. The recorder therefore prints a count of each reason and message.

Before the fetcher, declared reads and the block budget, the longest gaps were 396, 584 and 524 ms, and the slowest transactions took 1,050, 1,096 and 788 ms.
The figures in [the earlier runs](earlier-runs.md#operations) are of 1931243, on a contended host. Its slowest transactions took longer, and the two commits were not alternated.
