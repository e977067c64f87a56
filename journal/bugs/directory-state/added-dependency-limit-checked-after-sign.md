# A company signed a collection that it could not accept

**Found by.** An independent model-run test of the operators' procedures.

**How it showed.** A company's 129th added collection passed `propose` and `sign`. The partner accepted it, the
company's `accept` failed, and the partner's orderer stayed not ready.

**Cause.** Only `Accept` checked the limit of added dependencies.

**Fix.** `Propose` and `Sign` check every signed descriptor against the consortium file: the limit, its members, and
that its dependencies exist.

**Cost.** None measured.

**Tests.** `TestCollectionOverDependencyLimitIsNotProposed`.
