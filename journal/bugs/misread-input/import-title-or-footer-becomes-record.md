# The import takes a later export's title, or a footer, for a record

- **Found by:** an independent model-run test of the import (the footer), and a model-written reading of its fix (the title).
- **Symptom:** `Lyon Staff,` between the record `Ada King,1` and a repeated header became a record, as did a last row `Confidential,`.
- **Cause:** A row counted as a title only if it had more words than the previous record's first cell.
- **Fix, in part:** A byte-order mark shows where an export starts. A row that has one, and precedes that export's header by
  fewer than 100 lines, is now refused unless it repeats a title of the first export.
- **Cost:** A short export with a mark and no header is refused if one with a header and no mark follows it.
- **Why the rest has no fix:** The file `id,value`, `A,1`, `Confidential,` is byte for byte the export of a table with the key
  `Confidential` and an empty value. The import sees only those bytes, so it gives both the same result. Skipping the row loses
  a record, and refusing it refuses a valid file. Refusing only rows with empty cells would refuse ordinary tables
  with an optional column, and still import `Approved by,Ann`. The same holds for a title above a repeated header without a mark:
  `Lyon Staff,` may be a person. An earlier version refused that row, and [so refused valid files](import-refuses-record-that-names-columns.md)
  that v0.1.0 imports.
- **Tests:** `TestTitleAfterByteOrderMarkIsRefused`. `TestKnownBugUnrecognizedFooterBecomesRecord` and
  `TestKnownBugTitleOfLaterExportBecomesRecord` are expected failures.
