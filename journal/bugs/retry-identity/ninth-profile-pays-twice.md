# A reissued profile omitted a ninth key from before the format change

**Found by** an independent model-run test, by reading the code.

**How it showed.** This program can issue any number of profiles under one name while the nodes run v0.1.0. A Go test showed
that a later profile listed only the first eight keys, so it would not find an outcome of the ninth. No release had the bug.

**Cause.** A credential has room for eight earlier keys, and the company directory cannot know whether the format change has
committed.

**Fix.** A profile that lists eight keys has the field `needs_upgraded_client`, which v0.1.0 rejects as unknown. Only a
client of v0.1.0 submits in format 1, so the keys that are omitted have no outcome there.

**Cost.** Such a profile works only after the upgrade.

**Tests.** `TestProfileIsListedUnlessFormat1ClientRefusesIt`.
