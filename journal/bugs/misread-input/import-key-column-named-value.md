# An import with `--key Value` lost the other column

**Found by** an independent model-run test of the import.

**Symptom.** `Value,Description` imported each key as its own value, with exit code 0.

**Cause.** The default value column was chosen by the column count, even if it was a key column.

**Fix.** The default applies only if no other column is outside the key, in CSV and in JSON Lines.

**Cost.** Such a file has another digest than in v0.1.0.

**Test.** The `key-named-value` files of `TestOrdinaryFilesImportExactly`. The original script passes.
