# Many empty rows were refused as an unclosed quote

**Found by** an independent model-run test of the import.

**Symptom.** A CSV file with a million empty rows failed with `no row ends within 4194304 bytes`.

**Cause.** The count of bytes in a row was reset only after a record.

**Fix.** The row scanner that came with format 2 (`scanRows`) bounds each row by itself.

**Cost.** None.

**Test.** `empty-rows.csv` of `TestOrdinaryFilesImportExactly`, which was added after the fix. The original script
passes.
