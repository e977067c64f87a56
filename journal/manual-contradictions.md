# Contradictions in the manual

## Version 0.1.0

A model-written comparison found 14 pairs of pages that disagreed. An independent model-written review checked each against the
current code and pages. The stronger promise was to hold unless it cannot.

| Subject | Verdict |
|---|---|
| A revoked client in a later collection | The stronger promise holds since [a fix](bugs/directory-state/known-revoked-dev-profile.md). Unscoped profiles of v0.1.0 are a known issue |
| An old copy of an orderer's disk | It [cannot be made safe](bugs/lost-votes/old-disk-votes-twice.md). `consortium.md` now forbids it too |
| Progress, against a limited number of retries | The code broke the promise, and [is fixed](bugs/unbounded-work/sdk-abandons-backlog.md). The limit stays where only an operator removes the cause, and `guarantees.md` says so |
| Finality of `contract_upgraded` | The stronger promise holds since [a fix](bugs/retry-identity/call-both-refused-and-applied.md), and the pages agree |
| A retry after a revocation | A receipt would disclose results to a revoked client. [Its successor](bugs/retry-identity/revoked-client-outcome-unknowable.md) gets it, as `guarantees.md` and `Client.Resolve` now say |
| The outcome of an authorization violation | Both occur. `guarantees.md` now says which is `not_sent` and which `unknown` |
| Publishing the exchange files | The contents are always safe. A later agreement involves only its members, so the file names show them. `deployment.md` now limits its claim to the first |
| What a proof always shows | `transactions.md` was right, and a verifier needs the signed counts. `client.Disclosure` now has the same list |
| `result_too_large` | It is a refusal past a transaction's limit, and a reason for `unknown` past a block's budget. `client.Reason` now says both |
| What a scoped client learns | The stronger promise is broken, as [a known issue](bugs/leaks/scoped-client-sees-dependency-positions.md). `deployment.md` no longer makes it |
| The rate of steps | `contracts.md` was right. The README now names the cross-shard debt |
| A stolen filter key | The stronger promise holds since [a fix](bugs/retired-keys/known-j13-retired-certificate-accepted.md), and the pages agree |
| An orderer's new address | A profile holds the addresses. `operations.md` now requires new profiles too |
| macOS | It is only compiled, as `consortium.md` now says |

## Version 0.3.0

A second model-written comparison found 11 more. A model checked each against the current pages and tests.

| Subject | Verdict |
|---|---|
| How many lost disks a cluster recovers from | The stronger promise holds: f+1 orderers' disks suffice while none lies (`TestRandomLossesOfVotingRecords`). The known issues were mistaken, and `guarantees.md` now states both bounds |
| One order, against separate closures | The stronger promise cannot hold, since a member may close its copy while it is cut off, and no partner has a veto over that. Every write with an earlier receipt agrees. `guarantees.md` now has the limit |
| Whether `not_sent` can reserve a key | The stronger promise holds since [a fix](bugs/retry-identity/not-sent-write-reserves-key.md) |
| Whether a refusal is final | The stronger promise holds from format 4 on, since [a fix](bugs/retry-identity/modified-client-executes-call-again.md). [A limited user's retry](bugs/retry-identity/retry-of-refused-call-unauthorized.md) gets the refusal too |
| Transfers across closures, removals and restores | Goods are no longer doubled or lost by [a removal](bugs/stale-copies/removed-signer-doubles-refunded-goods.md) or [a closure](bugs/stale-copies/closed-source-loses-goods.md). `guarantees.md` now names the messages that stay open, and the restore |
| Whether an audit proves the whole order | `audit.md` was mistaken, since a retention deletes the blocks. It now says where the audit starts |
| Whether a feed resumes at any member | `queries.md` was mistaken, since an added member gets no history. It now says so |
| Whether old shares are erased | Both were right, about different shares. The known issues now name those of earlier key epochs |
| Whether an orderer detects copied files | [Most write-backs are detected](bugs/lost-votes/identity-file-misses-two-copies.md). The rest is a known issue, so `recovery.md` keeps its warning |
| The limit of 256 streams | `gateway.md` was mistaken, and now says per collection and set of shards |
| The requirements, against the manual | One threshold signature proves g+1 replies, and separate ones would leak. Security groups are an option beside physical separation. [The timing channel](bugs/leaks/release-times-carry-data.md) and [the stalls of dependency reads](bugs/stalled-reads/waiting-reads-keep-voters-overloaded.md) were treated as bugs, and the known issues have what remains |
