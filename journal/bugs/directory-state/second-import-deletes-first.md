# A second import of the same file deleted the first without a message

**Found by** a model-run test of the operator's tools.

**How it showed.** A file was imported for one collection, and then for another with a consortium file that omitted the first. The first import was gone.

**Cause.** The command takes that for a renamed collection, whose old import would block the agreement. It said nothing.

**Fix.** The command says what it has deleted, and what to do if the first collection returns. The records themselves remain, under the second name.

**Cost.** None.

**Test.** `TestRenamedCollectionNeedsItsImportAgain`.
