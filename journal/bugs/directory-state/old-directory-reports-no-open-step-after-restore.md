# A directory from before a restore was not recognized as old

**Found by** a model-run test of the operator's tools.

**How it showed.** `confirm` refused every state, and `status` said that no step was open.

**Cause.** A restore raises all certificate generations, and a state with a higher generation was discarded like one with a retired certificate.

**Fix.** Such a state is still not confirmed, but its signed revision counts as evidence of an old copy.

**Cost.** None known.

**Test.** `TestLaterCertificateGenerationsRevealAnOldDirectory`.
