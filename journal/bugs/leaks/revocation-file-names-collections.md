# The revocation file named every collection of the company

**Found by.** An independent model-run test of confidentiality.

**How it showed.** The revocation of one maker's client listed the supplier's collection with a rival maker, although
the file is documented as holding no secret.

**Cause.** The file listed the names so that the submitting client could tell whether it had covered all collections.

**Fix.** The file has a salted digest of each collection's genesis hash, padded to a multiple of 128, and a digest of
the whole set. Files of v0.1.0 are still read.

**Cost.** The file has at least 128 digests. A profile that lacks collections reports them as one line, `(others)`.

**Tests.** `TestRevocationFileNamesNoCollection`.
