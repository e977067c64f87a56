# The import skipped the records above a sorted header if another export followed

- **Found by:** an independent model-run test of the import.
- **Symptom:** An export that was sorted with its header, and a second export after it, gave 5 of their 8 records. The import exited with 0.
- **Cause:** A repeated header ended the [check for sparse records](import-skips-sparse-sorted-records.md), since a similar row could be that export's title.
- **Fix:** The row counts as a title only if its key cell recurs before the repeated header, which a sorted export excludes.
- **Cost:** Titles of two exports that have several cells and differ in the key column may be refused. The error names `--header-line`.
- **Tests:** A case of `TestSparseRecordAboveSortedHeaderIsRefused` fails without the fix.
