# Shorter procedures

## The problem

With `fleet push`, an update needed no visit to a node, but the manual had only moved text to the reference: `deployment.md` had 985 words against 951 in v0.4.0,
and `replacement.md` 1,070 against 826. A model that followed the manual needed corrections in five procedures.

## What the commands now do

| Change | What it removes |
|---|---|
| `node install` | 13 shell commands on each machine, the choice between starting and not starting, and the copying of units |
| `company init` creates the recovery key. A bundle has its public part, and its first key backup | One command, and a copy and a `backup-keys` on each machine |
| `operator issue` writes every host's files, from the saved inventory | 3 of 4 commands, or 17 of 18 with eight shards |
| `confirm` lists the open steps, and `push` names the next tier | A `status` after each confirmation, and the manual's lists of what to do next |
| The updates of a replacement mark its node | `--skip`, a `fleet states` for a new filter, and the choice of hosts after a resharing |
| The update after a confirmed retirement ends the rotation, and writes the manifest | A second `retire-authority`, and a `company manifest` |
| `client reissue` takes many profiles, and checks the adoption | One command for each profile, and a warning |

Rejected:

- **A push that also confirms.** The company directory is offline, so the states must travel.
- **Operator files inside the updates.** Every tier's host would get the others' keys.
- **Resharing through the operator host.** It would save six visits, but the host would pass one executor's output to another, and the new executor has no updater yet.
- **One marker of the replaced node beside the update directories.** Scripts for v0.4.0 take every entry there for a node, so each update directory has a copy.
- **A rotation without `retire-authority`.** Only the operator knows that the new profiles are in use.

## Counts

Each cell has v0.4.0's figure and then today's, for one company with one shard (11 nodes, 4 operator hosts), two partners and three profiles.

- A *step* is a numbered heading or list item, or an unnumbered paragraph with its own command.
- A *command* is one program that the operator starts, also within a shell line. A linked procedure counts in full, so an update includes its key backups. A wait counts as one, and a resharing as six.
- A *visit* is a stay at a node's machine, or at an operator host, between two stays elsewhere.
- *Words* are those of the procedure's own section, by `wc -w`, with its commands and their output.

| Procedure | Steps | Commands | Visits to nodes | Visits to operator hosts | Words |
|---|---|---|---|---|---|
| Deploy, with key backups and operator files (the page) | 10 → 9 | 194 → 47 | 22 → 22 | 4 → 4 | 951 → 886 |
| Update the nodes, which now includes a confirmation | 3 → 3 | 23 → 6 | 11 → 0 | 0 → 4 | 197 → 199 |
| Confirm the states | 1 → 1 | 13 → 5 | 11 → 0 | 0 → 4 | 109 → 38 |
| Replace an orderer | 7 → 5 | 64 → 18 | 22 → 1 | 0 → 9 | 214 → 161 |
| Replace a filter (the same section) | 3 → 3 | 36 → 8 | 11 → 1 | 0 → 4 | 214 → 161 |
| Replace an executor | 7 → 5 | 56 → 23 | 26 → 7 | 0 → 8 | 267 → 234 |
| Rotate collection keys, at one member | 4 → 3 | 30 → 11 | 14 → 0 | 0 → 5 | 186 → 165 |
| Create a collection, at one member | 2 → 2 | 30 → 10 | 11 → 0 | 0 → 4 | 87 → 97 |
| Upgrade (the page) | 9 → 8 | 79 → 75 | 33 → 11 | 8 → 16 | 811 → 630 |
| Recover the directory, without `recover` | 3 → 3 | 13 → 7 | 11 → 0 | 0 → 4 | 84 → 130 |
| Rotate the company's keys (new) | 5 | 26 | 0 | 17 | 169 |

The six pages had 5,314 words, from 5,690. `replacement.md` was then still longer than in v0.4.0 (888 against 826), by less than its new procedure.
Three procedures have more words, each by facts that v0.4.0 did not have: the passphrase, supplements, and states on separate media.
The smaller word counts of the upgrade and of a site's restore (672 → 522) come mostly from text that moved to the reference.

## What has run

A script followed the deployment, both replacements and the rotation with real nodes, by each command's output. It found one misleading step, which asked for a push to the new orderer.

The nodes ran with the units' user, file modes and capabilities, through `setpriv`. One node and one updater of each role ran under `strace`, in development mode: all system calls (69 and 75 in two runs) were in `@system-service`, the updaters opened only Unix sockets,
and no mapping was both writable and executable. With systemd 252, the package was installed, enabled and upgraded under a temporary root, where `systemd-analyze verify` reports nothing.
Nothing has run under systemd itself, so its mount restrictions, the restart in `postinst`, and the system commands of `node install` are untested.

## A new operator's run

Another model followed the manual and the commands' messages, without the source. It ran three companies (33 nodes) in network namespaces, without `--development`, as an unprivileged user, with `node install --root` and the units' commands in place of systemd.
Two gateways sent about 8 writes per second.

| Procedure | From the manual alone | What it had to guess or correct |
|---|---|---|
| Deploy; renew certificates; replace an orderer and a filter; revoke a client; rotate collection keys | Yes | An operator host's address and segment |
| Admit a company, and create a collection for an existing profile and a running gateway | Yes | Nothing said that an update cannot be skipped. The nodes' refusal did |
| Replace an executor | **No** | `confirm` refused all copies, because one row of filters had no update and so no state |
| Rotate the company's keys | Yes | `operator issue` needs a new directory. Which manifest is the new one, and what partners do with it |
| Add a member | With one error message | `export-state` must run as the node's user |
| Back up; restore a site | Yes | The restore ends with a confirmation, which the manual omitted |
| Recover the directory | Yes | Where the `NODE.keys` files are, and one `--from` for each |

Of 6,249 confirmed writes, every member had all but 7. Those were private writes after the last backup of a destroyed site, whose loss the restore had named.
After the skipped update, the run gave the orderers a new collection before the executors. That stalled the private collection, which reads the new one, until the executors had it. Only the manual's order prevents that.

It then read the changes, and found:

- `node install` deleted its own result if the bundle's files were in `/var/lib/cordon`, and all of `/etc` if they were in `/`.
- A repeated addition kept the authority epoch of the first approval, and skipped the check for format 5. In format 5 the log adopted the new key after the join, so only that interval trusted the old one.
- A last update of a rotation that failed, such as for an existing output, lost its instructions.
- A repeated `finish-reshare` did not mark the new executor.

These combinations worked: a site restore before a retirement; emptied disks after an addition and two rotations; and, beside a member on v0.4.0 in format 4, an executor's replacement, an addition and a site restore (1,299 confirmed writes, none missing).

The run cut `replacement.md` to 764 words, mostly by moving reasons to the reference.
