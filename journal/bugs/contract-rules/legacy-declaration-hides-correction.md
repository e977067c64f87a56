# An error declaration that v0.1.0 stored also retracted the correction

**Found by** an independent model-run test of the vaccine example.

**How it showed.** After the upgrade the corrective event was stored, and the trace showed no event.

**Cause.** Such a declaration retracted the ID without link attributes, which is the ID of the correction.

**Fix.** A declaration that has an exact match does not use the legacy ID.

**Cost.** None measured.

**Tests.** `TestDeclarationRetractsCopiesButNoCorrection`.
