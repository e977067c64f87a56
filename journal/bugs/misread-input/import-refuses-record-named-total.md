# The import refuses a table with a record named Total in its middle

- **Found by:** an independent model-run test of the clients. No release has the refusal.
- **Symptom:** `Total,FR,Paris,Luc` is refused as a final total if only rows such as `Valero Energy,US,San Antonio,` follow it.
- **Cause:** A row with fewer cells than the earlier records and another key format counts as a note below the total.
- **Failed attempt:** Counting only rows of one or two cells as notes below a complete row imported that table. It would also
  silently import a true total above `Checked by,Ann,Friday,`, which has the same structure. That is worse than a refusal, so it was undone.
- **Still open:** The error names the remedy, which is to move the record up or to a JSON Lines file.
- **Test:** `TestKnownBugRecordNamedTotalAboveSparseRecordsIsRefused` is an expected failure.
