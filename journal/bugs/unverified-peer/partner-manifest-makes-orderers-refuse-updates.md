# A partner's manifest made a company's orderers refuse every update

**Found by** a model-run test of the operator's tools.

**Symptom.** A partner restored an old directory, and replaced an orderer a second time. The company stored the new manifest, and its orderers then refused each update as one from an old copy.

**Cause.** Only one of the three paths that store a manifest checked that it extends the earlier one.

**Fix.** Storing a manifest keeps the earlier keys if it does not extend them, and says so. Its addresses, message key and retired certificates are adopted.
A node no longer takes a partner's manifest for the sign of an old copy if it has something that the node lacks, which frees the directories in which v0.3.0 stored one.

**A further bug.** A model's reading found that a partner which had lost a published replacement could never extend the stored manifest again, since a repetition has another new key.
The company now adopts a manifest that has as many replacements, and trusts none of the keys that the stored one retires.

**Cost.** The company does not learn that partner's later keys until it has recovered, or repeated the replacement.

**Tests.** `TestContradictoryPartnerManifestBlocksNoUpdate`, `TestOrdererAcceptsContradictoryPartnerManifestThatEarlierReleaseStored`.
