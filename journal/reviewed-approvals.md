# Approving a contract together with its records

## Problem

A contract trusts the records under its protected prefixes, and anyone could write them until the last approval. The last
approver could therefore give itself a credit. `TestInstallationProtectsNoWriteAfterAnEarlierApproval` failed in all 20 variants.

## Options

| Option | Result |
|---|---|
| Freeze the prefixes at the first approval | Not built. One member could stop all writes by proposing the empty prefix |
| Scan the prefixes at installation | Not built. The work is unbounded, and every shard would wait for it |
| Require empty prefixes | Not built. It rules out imported records and adopting existing ones |
| A write outdates the earlier approvals | Chosen. A member gains no new power, since it could already withhold its approval |

Only the writing shard sees a write. Each shard therefore keeps one marker per proposal, and an approval declares the markers of
all shards as keys. Within the approval's own section, declared writes count, because no shard knows all results there.

## The first version was incomplete

It let an approval cover the records up to its own position. A model-written review showed that a member's executors can read
an approval before it is ordered, and that a shard section precedes the cross section of the same block. A write could thus be
placed just before the approval. Markers cannot cover that time, since no proposal exists yet. The SDK now sends a tentative
approval, reads the change feed from the reviewed position up to it, and then confirms.

The default reviewed position is the start of the command. A default of the genesis would also close the time between a manual
review and the command, but would refuse every approval over records that were written on purpose.
