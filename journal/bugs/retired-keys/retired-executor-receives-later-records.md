# A replaced executor received later plaintext

**Found by.** An independent model-run test of the operators' procedures.

**How it showed.** A replaced executor ran at its address while its replacement was stopped, and received the values of a
later cross-shard transaction. Executors of another shard had never seen the new certificate.

**Cause.** The exchange between shards and state transfer trust the TLS identity, whose retirement was not stored.

**Fix.** See [journal/bugs/retired-keys/known-j13-retired-certificate-accepted.md](known-j13-retired-certificate-accepted.md). The executors
of all shards get the retirement from `finish-reshare`, so the old machine has no link for either.

**Cost.** None beyond that.

**Tests.** `TestReplacementRetiresCertificateInPeerConfiguration`. The reproducer waits for the old refusal's log line,
and was ported to accept the new one too.
