# `propose` discarded a collection that a partner had accepted

**Found by.** An independent model-run test of the operators' procedures.

**How it showed.** A company signed a collection, and proposed another with a file that omitted the first. It could
never accept the first, and its partner's orderers stayed not ready.

**Cause.** `Propose` kept only accepted collections, although a signature already binds the company.

**Fix.** A signed collection keeps its terms and secret while the file omits it, and other members under its name are
refused. The partner can resend its signature.

**Cost.** An abandoned signed collection stays in `company.json`, and its name cannot be used for other terms.

**Tests.** `TestOmittedSignedCollectionCanBeAcceptedLater`.
