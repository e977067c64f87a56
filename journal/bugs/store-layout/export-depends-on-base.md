# The export for an added member changed when a base was installed

- **Found by:** a model's reading of everything that uses expiring records.
- **Symptom:** Executors with and without a base exported different records for one join block, so the invitations did not match.
- **Cause:** A base reduces and omits outcomes as of the checkpoint that scheduled it. The export accepted any join block after the base's own position.
- **Fix:** An executor defers a base that precedes an exportable join block and was scheduled after it. One that has fetched such a base refuses the export.
- **Cost:** An addition delays erasure by up to one retention, or 30 days if that is shorter. The status names the export as the cause.
- **Test:** `TestExportIsTheSameThroughoutTheRetention`.
