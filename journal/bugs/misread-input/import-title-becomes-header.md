# A title became the header if the real header had a digit

- **Found by:** an independent model-run test of the clients.
- **Symptom:** Below `Sorted by:,Lot`, the header `Lot,Stock 2027` was a record, and every key came from the wrong column.
- **Cause:** A row with a digit and the key's name in another column always counted as a record.
- **Fix:** Such a row is the header if it is wider. It is ambiguous after an empty row, below a header with a label, and as
  a first row that starts with the key's name.
- **Cost:** A record of these forms needs `--header-line`.
- **Tests:** `TestExportsThatDifferAreRefused` and `TestTitlesWithLabelsAreSkipped`.
