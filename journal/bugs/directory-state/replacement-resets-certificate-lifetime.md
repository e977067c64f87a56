# A replacement reset certificate lifetimes to 20 years

**Found by.** An independent model-run test of the operators' procedures.

**How it showed.** After an update with `--certificate-lifetime 2400h`, `replace-node` gave all nodes certificates for 20
years.

**Cause.** The lifetime was an option of one call.

**Fix.** The company directory stores the last update's lifetime, and uses it for replacements, bundles and operator
certificates.

**Cost.** With a short lifetime, operator certificates must be issued again too.

**Tests.** `TestReplacementKeepsCertificateLifetime`.
