# An old company directory reverted the certificate lifetime, the wiring and partners' addresses

**Found by** the model that fixed [the same for retentions](old-directory-reverts-retention.md), and reproduced with the directory's commands.

**How it showed.** After an update with `--certificate-lifetime 2400h`, an update from an earlier copy of the directory issued certificates for 20 years again. It also gave the orderers a partner's previous address,
and the previous inventory's wiring. Every node accepted it. `company recover` reverted the lifetime too.

**Cause.** Each update replaces those settings, so an old value leaves no gap by which a node could tell.

**Fix.** Each revision gets a random tag. The serial number of a node's certificate has a hash of it, and an update lists the directory's last 256 tags. A node whose certificate has another tag
knows that the directory is an old copy, and refuses any change to those settings. `company recover` takes the lifetime of the latest signed certificate.

**Rejected.** The revision in which each setting last changed, as for retentions. Only some updates have the wiring, so a node that skipped one would refuse the right value.
A field in `config.json` would keep v0.3.0 from reading it.

**Regression.** The first version also tagged the revision of `finish-reshare`, whose updates have no certificate. A model-run test showed that a node with a certificate of v0.3.0 then took
the only directory for an old copy. Only revisions that renew every certificate now get a tag.

**Limit.** Updates that v0.3.0 writes or applies are not checked, nor is that of `company restore`, which must be able to move nodes.

**Tests.** `TestOldDirectoryCannotRevertLifetimeWiringOrAddresses` and `TestOnlyCompanyDirectoryChangesSettingsAfterAReplacement`.
