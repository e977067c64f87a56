# Profiles that learn collections

## The problem

A credential names one collection, because a later collection's log would lack the client's revocation. Every new collection therefore needed a new profile
for each client, carried from the offline directory, and a restart of each application.

## The design and its review

Both are model-written, by different models. The design had the directory sign a whole new profile for each client into every update, encrypted to that client.
The review required that no earlier or scoped profile gains rights, that one-shot commands learn without write access, that a merged profile never overwrites a renewed one,
that no refresh delays a call or can be flooded, that revocations cover learned collections, and that updates stay bounded at 10,000 clients and 1,000 collections.

| Option | Verdict |
|---|---|
| A whole encrypted profile for each client | 10 million credentials of about 170 bytes at that size, and as many collection IDs in certificates (computed). Rejected |
| One credential for all later collections, with each collection admitting a Merkle tree of clients | Linear in clients plus collections, and so the way past today's limit. It changes what every member's executors verify, and adds about 450 bytes to each submission. Not built |
| **Only the signatures of the missing credentials** | Chosen. The client rebuilds a credential from its own and a shared list of scopes. An orderer learns no name or key, so nothing needs encryption |

| Collections that each of 10,000 clients lacks, of 1,000 | `company update` for one cluster | An orderer's update |
|---|---|---|
| 0 | 2.5 s | 1.4 MB |
| 1 | 3.0 s | 4.2 MB |
| 25, the limit | 7.1 s | 31.5 MB |
| 999, so that all but 250 clients are omitted with a warning | 6.4 s | 31.2 MB |

Each figure is one run of `BenchmarkUpdateWithFollowers` on three cores of a busy machine.

## Simplifications

- The supplements are a field of the orderer's configuration, so reloads, moves and key backups carry them without further code. The field appears only after the approval of format 5, since v0.4.0 refuses it.
- The design announced a counter at the handshake. An orderer's certificate already names its revision, with the CA's signature.
- The client stores the supplement beside its profile. Comparing and then replacing the profile would leave a race with a renewal, make the gateway reload, and break a v0.4.0 program that shares the file.
- The certificate says until when its client follows, so no update needs a new one. Widening the scope by the supplement instead would have cut off running clients after each recovery.

## Wrong guesses

- The first version stopped a profile from following once another had its name. A model-written reading pointed out that several gateways may share a name, and would lose their collections.
- The design withheld credentials after `company recover`. A revocation changes no revision, so a backup can lack one without needing a recovery. Any copy of the directory now withholds them until `resume-clients`.
- The first version replaced an orderer's address. A company publishes a move before the machine makes it, so clients left orderers that still worked, as `TestPushedUpdatesUnderLoad` showed. They now dial both addresses.
