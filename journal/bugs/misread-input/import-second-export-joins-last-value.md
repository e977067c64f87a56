# A second export's title was appended to the first one's last value

- **Found by:** an independent model-run test of the clients.
- **Symptom:** The first export had no final line ending, and its last value gained a byte-order mark and the title.
- **Cause:** The parser recognized that mark only at the start of a row.
- **Fix:** A mark inside an unquoted cell is an error. Without a mark, such a file is indistinguishable from one with that value.
- **Cost:** A value with U+FEFF must be quoted.
- **Test:** `TestExportsThatDifferAreRefused`.
