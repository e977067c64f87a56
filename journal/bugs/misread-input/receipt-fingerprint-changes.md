# The fingerprint of `receipt keys` changed with every replacement

**Found by.** An independent model-run test of the operators' procedures.

**How it showed.** Three valid profiles of one company printed three fingerprints.

**Cause.** The fingerprint covered the orderers' keys and the share keys, which verify no receipt.

**Fix.** It covers the parameters, the company's identity and each cluster's release key.

**Cost.** The fingerprint of every key file changes once. The files stay valid.

**Tests.** `TestFingerprintSurvivesNodeReplacement`.
