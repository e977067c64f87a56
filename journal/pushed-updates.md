# Signed updates, pushed by operator hosts

## The problem

Every change reached a node as a plaintext file that someone carried to its machine and applied as root. By the manual of v0.4.0, a new collection
between two companies of four shards took 88 visits, and an upgrade of 352 machines about 700. The file had a TLS key, key shares and imported records.
A node only compared the company's public key in it with its own, so no host could be trusted to deliver it.

## Which key encrypts an update

| Option | Verdict |
|---|---|
| Derive each node's key from the authority seed | Needs no state, but every copy of the company directory would decrypt the executors' shares. Rejected |
| The executors' update key, for all roles | It changes in a resharing, and an executor with older keys must read the update that repairs it. v0.4.0 refuses the state of an orderer that has one, which would break a rollback. Rejected |
| The node's current TLS key | It changes with each update, so a lost update would lock the node out. Rejected |
| A random key, delivered in one last plaintext update | That update is the approval of the format, so it would cost one more visit to every machine. Rejected |
| **A key derived from a permanent seed on the node** | Chosen. A node of v0.4.0 has it before any update, so the states that the upgrade needs anyway bring it to the directory |

Filters and executors store the seed in `signing_seed`, which v0.4.0 ignores for them. A deployment of 22 nodes went from v0.4.0 to this program, took a pushed update,
went back to v0.4.0, took a plaintext update, and was upgraded again, without any repair.

At first, a new bundle also derived its seed from its TLS key until the first update. A test that replaces that key showed that a damaged one, which an update used to repair,
then locked the node out. Bundles now store the seed.

| If the directory lacks a node's key | Verdict |
|---|---|
| Write that update signed but not encrypted, with a warning | The first version. A TLS key, shares and the key of imported records then travel in plaintext by default. Rejected |
| Write no update at all | One dead node would block every update after an upgrade or a recovery, and its replacement needs an update first if a collection is unissued. Rejected |
| **Withhold that node's update, which counts as lost** | Chosen. If a cluster would have no update for any orderer or any executor, nothing is written, since that is a forgotten confirmation |

The upgrade from v0.1.0 is the exception. Such a configuration has no checksum, and its node can write a state only after its first update, so withholding would end that upgrade.
Those updates are signed but not encrypted until the node's first confirmed state, and `fleet push` refuses them.

Imported records are encrypted with age, which streams. They need no signature, because the descriptor has their root.

## Who applies it

The unit keeps a node from modifying its configuration, and that should stay. The first idea was a spool directory that the node fills and a root service watches.
Root would then work in a directory that a faulty node controls, and the node would have to bound the upload without being able to authenticate it first.
The node instead forwards requests to the root service's Unix socket, and that service verifies the envelope before it accepts a byte of records.

A reload closes the node's listeners, so the result cannot come back on the request that started it. The push polls, and the phase follows from the files that `apply`
leaves. Neither side keeps a log of its own, so either may be killed.

Key backups were a second visit after each update. The updater returns one, encrypted to a key on the machine. A key named by the caller would have given the operator host every secret.

## When is a peer ready

Waiting for `ready` alone deadlocks: a filter or an executor with a new collection is not ready until the orderers have their updates, which come last.
The push therefore excuses a collection that waits at the same height at every node that has it, if all of those are not ready.

That was not enough. While a partner is down, an idle orderer stays ready, and one that has reloaded waits for a quorum. The push then stopped after the first orderer,
so it could not remove the member that was down. It now also excuses a collection whose partners all voters lack, or that the company is closing, unless a peer has a later block.

## Review

A model-written review followed the manual on real processes, with three companies of 11 nodes and an updater for each. It pushed the replacements of a filter, an orderer and an executor,
the update after the recovery of a directory from before all three, the removal of a stopped member, a closure `--alone`, and the update after a restore from the collected key backups. It did not use systemd.
It found the stop above, and two gaps in the manual: a new filter's state stayed unconfirmed, and `push` fails on a host whose tier has no update of a resharing.

## Measurements

One company of two shards (22 nodes) on loopback addresses, idle, with 3 cores that another test shared. Nodes ran as an unprivileged user, and the updaters with the unit's capabilities.
One run each, in seconds for the whole tier.

| Update | 6 executors | 4 filters of row 1 | 4 filters of row 0 | 8 orderers |
|---|---|---|---|---|
| New certificates | 2.5 | 2.5 | 2.4 | 4.1 |
| Approval of a format | 3.5 | 1.9 | 2.4 | 6.8 |
| New collection, with 50 MiB of records per executor | 28.1 | 2.0 | 2.2 | 7.3 |
| New certificates, while a partner has not started that collection | 3.5 | 2.1 | 2.3 | 52.0 |

In the last row, each orderer is not ready for 15 s after its reload (`startTimeout`), while its peers are, and the push waits for that.

A company of four shards has 10 operator hosts, so a new collection between two takes 20 visits instead of 88. Relaying updates inward from one host would make that 2, and is not built.
