# A killed `--receipt` command left an empty file that blocked its retry

**Found by** an independent model-run test of the clients.

**Symptom.** The transaction applied, and its repetition failed with `file exists`.

**Cause.** The file was created before the transaction was sent.

**Fix.** The path is only checked first. The receipt is written to a temporary file, and linked to its name when
complete. The gateway's token and a node's backup are created in the same way.

**Cost.** A kill during the write leaves a hidden temporary file, which blocks nothing.

**Test.** `TestReceiptFileIsAbsentUntilComplete`. The original script passes.
