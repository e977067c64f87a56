# Contradictions in the manual of v0.1.0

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
