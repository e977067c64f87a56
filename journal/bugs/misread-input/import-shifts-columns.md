# The import stored a row with shifted columns

**Found by** a model's reading, and reproduced in a unit test.

**How it showed.** Below the header `id,site,note`, the row `B,Basel, CH,` was imported with the site `Basel` and the note ` CH`.

**Cause.** The import ignores empty cells past the header, since some programs end each record with a separator. An unquoted separator pushed an empty last cell there.

**Fix.** A record with more cells than both the header and another record of its file is refused. `--record-lines` imports it.

**Limit.** If every record has the same surplus, the file has the shape of one with trailing separators, and is imported.

**Test.** `TestRecordWithShiftedColumnsIsRefused`.
