# A paginated report was refused if a page ended in the shape of its title

- **Found by:** an independent model-run test of the clients. No release had the bug.
- **Symptom:** Below the title `Date:,2027-01-07,`, a page that ended with `B,2,` was an error.
- **Cause:** A row resembled a title if the same cells were empty.
- **Fix:** Their first cells must also both be labels, or neither.
- **Cost:** None measured. A title of several cells without a label is still ambiguous with such a record, and gives the error.
- **Test:** `TestTitlesWithLabelsAreSkipped`.
