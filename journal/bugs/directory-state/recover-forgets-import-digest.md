# After `company recover`, imported records could not be supplied again

**Found by.** An independent model-run test of the operators' procedures.

**How it showed.** `cordon import` refused a collection's original file, so a cluster that had lost its disks could not
be rebuilt. If the backup still had the imported records, every `company update` failed.

**Cause.** `company recover` dropped each collection's genesis roots, with which the directory compares imported
records.

**Fix.** It keeps the roots if the backup has the same descriptor, and deletes the backup's imports of issued
collections. Otherwise the roots are unknown, since verifying them against the descriptor takes the collection's key,
and the directory accepts the import.

**Cost.** For a collection that was signed after the backup, wrong records are refused only by `node apply` and the
executors.

**Tests.** `TestRecoveredDirectorySuppliesImportedRecordsAgain`.
