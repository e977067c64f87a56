# Threshold decryption

## The problem

The timing channel was measured at about 200 bit/s, and every executor held every collection secret of its company. One
faulty node per tier could therefore leak 32 bytes and read a whole collection, past and future. Narrowing the channel only
delays that. [docs/internals/keys.md](../docs/internals/keys.md) has the construction that replaced it, and its current figures.

## Decisions

| Question | Chosen | Alternative, and why not |
|---|---|---|
| When to prove a partial value | Only when the 2g+1 values are incomplete or disagree | Always proving is the "one down" column: 273 µs against 90 per lone session (medians) |
| How to check that values agree | Finite differences, with additions only | Lagrange interpolation needs full-size scalar multiplications |
| Where the polynomial comes from | HKDF of the collection secret and the cluster | Random coefficients would have to be stored in the company directory, since executors can be bundled one at a time |
| Form of the commitments | The verification keys themselves | Feldman's coefficient commitments would need a second check. One function now checks dealings, configurations and partial values |
| Switching after a resharing | Survivors use both shares until their update | With one share each, the replacement could not decrypt, and so not catch up, before a survivor had switched |
| How a restarted executor knows what came through the firewall | It stores each block's encapsulations | With memory only, a power loss deadlocks a cluster whose honest executors stopped at different heights while the third is silent |

## What it costs by itself

At 25,000 tx/s, three alternating runs gave 2.7, 3.0 and 2.1 µs per transaction with shares, and 2.6, 3.1 and 1.8 with whole
keys. With one executor down they gave 4.2, 4.7 and 4.7, against 3.1, 2.6 and 2.9. Each profile had only 22 to 59 samples in
that code. A session of `one-company.json` carried 34 transactions. Nearly all of the fault-free cost is thus the price of
16 KiB sessions, and splitting the key adds about 20 µs per session.

A second comparison, `experiments/wholekeys`, counts an executor's whole processor time, and so the messages too. Its medians were
24.9 µs against 23.8, and 26.7 against 24.3 with an executor down. A lone command took 72 ms in five of six runs and 32 ms in one run
with whole keys. That step of 40 ms occurred in both variants, and is not explained.

We looked for a cheaper derivation and found none that needs no new primitive. In a profile, the library's one constant-time
multiplication takes 33 µs of a session, and the rest is mostly the field inversions and square roots of its encodings, and HPKE.

## Wrong guesses

- **"A connected peer is worth waiting for."** While an emptied executor caught up on virtual machines, each block with a new session
  cost the other two the timeout and a round trip for proofs. Their preparation took 4.1 ms instead of 0.3. An executor now treats a
  peer as down after three derivations without its values. That is tested in virtual time, and has not been timed on machines.
- **"2 ms is enough to wait for unanimity."** On an overloaded machine, 597 of an executor's 1,080 sessions missed it while the
  exchange still started at the commit. The first version then asked both peers. In three alternating runs with about 9,850
  sessions over 12 executors, that caused 2,104, 2,377 and 2,576 requests, and 1,332, 1,506 and 1,623 proofs. Asking at first only the
  peers whose values had arrived gave 954, 1,032 and 874 of each. An executor that is catching up now waits 20 ms for its first answers.
- That change opened a stall: a faulty peer could restart the short timeout forever with invalid proofs, so that the honest
  peer was never asked. A lease now asks everybody from its fifth timeout on.
- **"32 bytes per session are negligible in a block record."** A query reserves room for its page, and so has over a hundred
  encapsulations. Listing them beside the stored query grew a record with two queries to 14 KB, and a test of that size failed.
- **"Every attested block reaches all honest executors."** Retired orderer keys can attest a block that only one executor
  gets. The check that drops such a block ran after decryption, which would never have finished. It now runs before, too.
- **"One job per peer at a time bounds the serving."** A model-written review pointed out that this is half of a 2-core
  machine. Requests now have a budget. It counts estimated times, because measured ones grow with load and would throttle live traffic.
- The same review refuted the claim that every query of the static Diffie-Hellman oracle must first leave through the timing
  channel. A faulty filter of the last row can stream any encapsulation. The argument now rests on the factors of ℓ±1.
