# A partner's manifest disabled the status, panicked commands, or made the company directory unreadable

**Found by** a model-run test of partners' manifests.

**How it showed.** Certificate generations that named another company's orderers made that company's operator host refuse them, for good. A null among them panicked `company update`. A list of 850,000 made `company.json` exceed the limit of its own reader.

**Cause.** The manifest was stored after only its signature and keys were checked.

**Fix.** A manifest has at most 2 MiB, no nulls, and one generation for each of its own nodes. The readers ignore the foreign entries that v0.3.0 stored, so a corrected manifest replaces them. No file is written that its reader would refuse.

**Cost.** None. A directory that is already too large needs its backup.

**Tests.** `TestMalformedPartnerManifestIsRefused`, `TestCorrectedManifestReplacesMalformedOneThatEarlierReleaseStored`, `TestPartnerCannotRetireCertificateOfAnotherCompanysNode`.
