# A revoked client could fill the log

**Found by** a model-written review of the journal and the manual of v0.1.0.

**Symptom.** Orderers ordered and stored a revoked client's submissions until its TLS certificate expired, after 20 years.

**Cause.** A revocation is an encrypted transaction that names a signing key. Orderers see only the TLS certificate, and had no list.

**Fix.** The company directory records each certificate's fingerprint, and every update or bundle of an orderer lists the revoked ones.
A certificate of v0.1.0 is identified by its name and second of issue. The orderer's transport rejects such a client's submissions.
After f+1 rejections the SDK reports `unknown` with `unauthorized`, as before. A new profile with the same name still finds the outcome.

**Rejected without a trial:** marking the replies of a revoked client for the orderers. It could send ciphertext that gets no reply.

**Cost.** 16 bytes per revoked client in each orderer's configuration. The SDK of v0.1.0 retries the new rejection until its deadline.

**Second fix.** The log could still grow until that update. The revocation file now has the signed fingerprints, which
`submit-revocation` sends to the orderers. They store them, and send them to each other on every connection. The command therefore
also needs 2f+1 orderers of every cluster.

**Third fix.** A client that the directory had no record of, as after `company recover`, was never listed, and orderers must not see its signing key.
Its TLS key is now an HMAC of that key under the TLS authority's secret, so the directory computes the fingerprint. The same HMAC as a field of the
certificate would have needed a new check in the orderers. With a derived key, those of v0.2.0 enforce the revocation too. A certificate
from v0.2.0 has a random key, so its revocation needs the record or a copy of the profile. Refusing all such certificates would stop clients during a rolling upgrade.

**Tests.** `TestUpdatedOrderersOrderNothingOfRevokedClient`. Without the check, the revoked clients caused 25,005 bytes of batches.
`TestRevokedClientDoesNotGrowTheLogBeforeUpdate`, `TestRevocationNoticeReachesEveryOrdererAndOutlastsRestart`.
