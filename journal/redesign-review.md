# Review of the format-2 redesign

This is a model-written review, by a model that wrote none of the code. It covers threshold decryption, the submission
format, digest ordering and the firewall as of commit b447192, and the release deadlines just before they were merged. It read
each manual page first, and then the code against it. It records what was wrong then;
[the last section](#state-of-the-findings) has the fixes.

Z is a Byzantine node, and f = g = h = 1. A *demonstrated* finding had a failing test against the production package. None of
those tests ran a whole consortium, so the consequences beyond that package are inferred.

## Findings

### High

**1. One orderer could stop its shard's private transactions** (demonstrated, with a control). A voter keeps 8,192 availability
votes per signer, and removed expired ones only at every 64th block. A shard pool frees an origin's quota at every block. Origin
Z gives two honest peers 2,048 batches that expire with the next block, four times. Both honest signers have then used their
quota, and an honest batch was still not orderable after a minute. No voter has a certificate to complain about, and without
other traffic the 64th block never comes.

**2. Honest executors could produce different replies** (demonstrated). Format 2 checks the certification before the expiry,
and that check looked up the credential's company in the executor's directory. Directories differ during the update that adds
a partner. An expired submission under that partner's credential was `unauthorized` before the update and `expired` after it.
With the third executor silent, that bundle cannot be certified.

**3. Omitted bodies were a channel past the release deadlines** (demonstrated, with a control). A filter accepted a copy without
a body below the highest height that it had ever declined. Orderer Z can raise that height permanently, by being the first to
answer after the filter's start. Filter Z of row 1 then omits bodies according to a secret. The honest row drops the complete
copy and requests the body only at the deadline, so the release leaves later and counts as no miss. All 80 of 80 bits decoded,
one per release. By reading, Z also decides whether a declined body is cached, which the latency of a request reveals.

**4. One orderer could have honest leaders replaced** (demonstrated at the leader's pool, with the long job suspended). All
batches of a message were verified in one job. Z sends the leader a small batch together with 188,416 other signatures, and
the voters only the small batch. Their forwarded copies waited for that job, which would take an estimated several seconds.
The leader timeout can be as short as 300 ms.

### Medium

**5. A sender's fan-out flag was trusted** (demonstrated). If Z marks a small batch as fanned out and sends it only to the
leader, the leader sends that body to nobody, and every voter waits 20 ms before it fetches. A relay also forwarded before any
quota or duplicate check: 1,000 repetitions of one batch produced 3,000 copies.

**6. An executor's quota of streamed batches leaked** (demonstrated at the receiver, with a control). A delivery removed its
batches without the expiry callback, and otherwise only an adopting block freed their charge. A forged delivery, or a slow honest
filter's late copy, therefore kept it for good. Once the quota is full, no batch is prepared before its commit.

**7. Requests for partial values had no rate limit** (by reading). Executor Z can keep one job running at every honest
executor of its cluster without a report. It can also modulate that load for the timing channel.

### Statements of the manual that were false (by reading)

| Statement | Counterexample |
|---|---|
| An orderer with an old disk counts against f until one later block has committed | It sends no recovery batch, so its forgotten availability votes stay valid for 1,024 blocks. Leader Z can order a batch whose copies were rolled back one at a time |
| A forged submission needs the votes of a quorum | Executors accept f+1 attestations of any one cluster of their company. That many orderers and a leaked certification suffice at that company. This is outside the fault model, but a smaller margin than stated |
| Each query of the static Diffie-Hellman oracle must first pass the timing channel | A faulty filter of row h can stream any encapsulation. No practical attack followed: the known ones need a large divisor of ℓ−1 or ℓ+1, whose prime factors below 2²⁴ multiply to only 132 and 7,210 |
| Uncommitted batches use at most one job | The exchange of partial values starts one job per 64 encapsulations |

Findings 1, 4 and 6 have one shape. Each component bounds its own state correctly, but two components free or share that state
by different rules, and no test connected them.

## What was checked without a finding

| Subject | Checked against |
|---|---|
| Clamping, the division by 64, torsion and both interpolations | RFC 7748's scalar decoding, and `crypto/ecdh` on 2,550 valid of 5,000 random u-coordinates, with 1 to 15 holders. Refusing noncanonical and twist points differs from the RFC, depends on no secret, and is documented |
| Point decoding | `SetMontgomery` and `IsCanonicalVartime` in curve25519-voi |
| The external key exchange and the check for a zero result | `decap` in Go's `crypto/hpke`, and RFC 9180, section 7.1.4 |
| The batched proof | `GenerateProof` and `ComputeCompositesFast` of RFC 9497. The statement digest covers every input of the weights, the nonce and the challenge |
| Single and batch signature verification | ZIP-215, and the options and batch verifier of curve25519-voi |
| Resharing | The four steps of `docs/internals/keys.md` |
| Paths for an unsigned submission | Admission, both pools, proposals, fetched bodies, recovery batches, the format change and the adoption of streamed batches. Within the fault model, each has an honest verifier |
| The 16 KiB bound | Allocation, reservations, reply segments and replayed reads and writes |
| Repeated batches, recovery after an empty disk, catch-up and block time | The rules and arguments of `docs/internals/protocol.md` |
| The bytes that a filter sends outward | Source selection, block quotas and acknowledgements take no input from inner nodes, apart from certified releases |

The RFCs were read as excerpts in public copies and drafts, and not in full.

## What was not checked

- No proof was formalized, and no side channel of the arithmetic was measured.
- Provisioning's erasure of secrets, backups, the BLS half of resharing, and the SDK's use of sessions.
- Query pages under the 16 KiB bound, execution, state transfer, storage and the migration.
- The voting rules, which have their own exhaustive search, attestation delivery and the orderers' release verification.
- The thresholds of leader speed under real latencies, the precise timer, and the timing channel between real processes.

## State of the findings

Another model, which wrote none of the fixes, read them and ran the reviews' reproducers at commit 8f44f97.

| Finding | State | Evidence |
|---|---|---|
| 1 | Fixed: the quota is per signer and origin | The original test passes |
| 2 | Fixed: a certification counts only for the replying company | The test passes |
| 3 | Fixed: a later copy supplies the body, and a requested body has a deadline | The original test passes, as do three for its siblings |
| 4 | Fixed: each sender has its own verification queue | The original test passes |
| 5 | Fixed. A false flag on a large batch can still cause a fetch every 30 s | Both original tests pass |
| 6 | Fixed: the preparation stage expires its own batches | `TestUncommittedEncapsulationsHaveAQuota`. The original test used a removed callback |
| 7 | Fixed: a peer gets a quarter of a core. It can still modulate that load, and is not reported | Reading |
| The false statements | Corrected. An orderer with an old disk still counts against f for 1,024 blocks | Reading |

Two earlier model-written reviews had looked for siblings of the faults of v0.1.0. The same check covered their findings.

| Finding | State | Evidence |
|---|---|---|
| A stale update gave an orderer without its votes an initial voting record | Fixed | The original test passes |
| After a clock error, a retry skipped a replaced contract version | Fixed | The original test passes |
| Contracts rounded decimals and replaced unpaired surrogates | Fixed in format 2 | The committed tests pass |
| A damaged import made every executor quarantine its store at the upgrade | Fixed. Other collections answer, but `dev up` stops the nodes at its timeout, as `docs/upgrade-v0.1.0.md` now says | Processes |
| `dev up` could not upgrade a deployment that had gained a collection | Fixed | Processes |
| The conversion kept history that was computed from a wrong import | Fixed, for one executor and for all | Processes, and the repaired store's contents |
| A reader of the same keys made a writer fail | Fixed | The original test passes |
| An installation protected a write in the block of an earlier approval | Fixed for the SDK, and so for the command line and the gateway. A raw approval that skips the tentative step still covers its own position, so the original test still fails. Only its own company can sign one | `TestContracts/reviewed_approval` |
| A reissued profile read a format-1 outcome outside its scope | Fixed | Processes |
| With nine format-1 profiles of one name, a retry applied twice | Fixed: `client issue` refuses | Processes |
| A missing first or last `bundles` file is not found at the start | Documented: it is found at its first use | Reading the manual |

`TestNodesSurviveDamageToEveryKindOfFile/deleted` failed once with `address already in use`. `KillNodes` waited only 200 ms after
a process had released its lock. On Linux it now waits for the exit, and the next run passed. The cause is inferred from the code.

### Filters under a limit of 768 MiB

One cluster served 400 sequential reads of 2 MB. Its four filters were then killed and restarted three times under
`prlimit --data`, on a machine with a load average of 120 to 280 on 32 cores. That limit counts untouched mappings, which added
160 to 310 MiB, and the node does not detect it. It is therefore stricter than a container's limit, which was not run.

| Phase | Result | Peak resident MiB |
|---|---|---|
| Each restart | The next read succeeds within 4 s | 51 to 285 |
| 400 more sequential reads | All succeed | 379 to 387 |
| 16 concurrent readers | **One filter ran out of memory**, and returned at the next restart. Five of 160 reads failed, and their errors were not kept | 438 to 466 for the other three |

The term rose from 3 to 31 after the first restart. That was not investigated, and the run preceded commit 897fd97.
