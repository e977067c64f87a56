# A later export with a changed header was read under the first header

- **Found by:** an independent model-run test of the clients.
- **Symptom:** After `lot,qty,price`, the rows below `lot,price,quantity` had their prices as quantities.
- **Cause:** With `--value` or `--header-line`, a row that lacked a column's name was never taken for a header. Nor was one
  that renamed the key column.
- **Fix:** A row is refused if it names the key column and another, all of several other columns, or any column after a byte-order mark.
- **Cost:** A record that mentions such names is refused too. `--header-line` accepts it, unless its key is the key column's name.
- **Tests:** `TestExportsThatDifferAreRefused` and `TestHeaderLineAcceptsNoChangedHeader`.
