# Another company's manifest blocked updates and replacements

**Found by.** An independent model-run test of the operators' procedures.

**How it showed.** A peer published an orderer address that one of the company's filters had. Every command with
`--inventory` then failed, including the replacement of a node, even if the two shared no collection.

**Cause.** `BuildPlan` failed on any peer's unusable address, and a stored manifest replaced the only copy of the
earlier ones.

**Fix.** The directory keeps a peer's previous addresses until a plan has taken the new ones. `BuildPlan` falls back to
them with a warning, and omits an unusable peer that shares no collection. `sign` refuses a new partner whose addresses
do not fit the last inventory.

**Cost.** While a partner's manifest is unusable, none of its address changes is adopted.

**Tests.** `TestUnusablePartnerAddressBlocksNoUpdate`, `TestUnusableAddressOfNonPartnerBlocksOnlyItsAgreement`.
