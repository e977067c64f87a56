# The CA's expiry ended all monitoring

**Found by** a model-run test with advanced clocks.

**How it showed.** Once the CA was 20 years old, `cordon status --operator` and the audit reached no node, even with new certificates. No command renews a CA.

**Cause.** The design assumed that nothing checks the CA's validity, but `crypto/x509` checks that of a root.

**Fix.** `operator issue` writes a self-signed certificate of the CA's key and name without an end.

**Cost.** None known.

**Test.** `TestOperatorVerifiesNodesAfterAuthorityHasExpired`.
