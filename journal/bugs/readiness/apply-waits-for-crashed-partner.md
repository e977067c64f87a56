# `node apply` failed if a partner crashed during the reload

**Found by** a model-written review of an earlier fix, and then reproduced on real processes.

**How it showed.** `apply` at a voter timed out, also when it was repeated.

**Cause.** A refused connection could also mean that the update had a wrong address, so it never counted as a partner's outage.

**Fix.** A refused or unanswered connection counts as an outage, unless the update changed that peer's address.

**Cost.** `apply` waits for a partner that fails during the same reload that changes its address. It cannot tell that from a wrong address.

**Tests.** `TestPeerThatRefusesConnectionsIsUnresponsive`, `TestReloadWaitsForUnresponsivePartnerOnlyAtNewAddress`. The script passes.
