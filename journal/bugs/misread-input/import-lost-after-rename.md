# Renaming a collection dropped its import

**Found by.** An independent model-run test of the import.

**How it showed.** After `import`, the members renamed the collection and proposed again. It started empty, and no command
said so.

**Cause.** An import is stored under a hash of the name, and a missing directory meant an empty genesis.

**Fix.** `propose` refuses while the directory holds records of a collection that the consortium file no longer has.
Importing the same records under the new name deletes them.

**Cost.** An import that is abandoned on purpose must be deleted before the next `propose`.

**Tests.** `TestRenamedCollectionNeedsItsImportAgain`.
