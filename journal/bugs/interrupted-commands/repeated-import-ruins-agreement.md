# Repeating an import made the agreement impossible

**Found by** a model-run test of the import.

**How it showed.** The first member imported the same file again after its partner had signed. Its new proposal had another secret, and the collection's name was lost.

**Cause.** Any import deleted the company's unsigned offer.

**Fix.** An import with the offer's roots keeps it.

**Cost.** None known.

**Test.** `TestRepeatedImportKeepsTheOffer`.
