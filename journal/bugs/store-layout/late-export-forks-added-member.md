# An added member forked if its export followed a base

- **Found by:** a model's reading of everything that uses expiring records, and a model-run test of additions.
- **Symptom:** Executors with and without a base exported different records for one join block. If all had the base, the added member
  lacked outcomes, and executed a retry a second time.
- **Cause:** A base reduces and omits outcomes as of the checkpoint that scheduled it. The export accepted any join block after the base's own position.
- **Fix:** An executor defers a base that precedes an exportable join block and was scheduled after it. One that has fetched such a base refuses the export.
- **Cost:** An addition delays erasure by up to one retention, or 30 days if that is shorter. The status names the export as the cause.
- **Test:** `TestExportIsTheSameThroughoutTheRetention`.
