# Concatenated exports lost records, or gained false ones

**Found by** two independent model-run tests of the import.

| How it showed | Cause | Fix |
|---|---|---|
| v0.1.0 misread a second export | It recognized only an identical repeated header | The reader of [user-input.md](../../user-input.md) refuses a header that differs |
| With `--value`, a first export without that column vanished | Any later header with the column made the first one a title | That holds only if no record lies between them. Otherwise the error asks for `--header-line` |
| A second export's two title lines became records | Only a single cell directly above a repeated header counted as a possible title | A row with one cell, or with the first cell or the empty cells of a known title, counts as far above the header as the first export has titles |

**Failed attempt.** The first rule suspected every row with an empty cell. A further independent test showed that it refused valid
paginated reports, and still missed a `Date:` title that fills both of two columns (`TestRecordWithEmptyCellMayEndAPage`). The second
compared only unquoted labels, and a third test showed that it missed quoted and changed ones.

**Cost.** A record that resembles a title, just above a repeated header of a file with titles, is refused with its line.

**Test.** `TestExportsThatDifferAreRefused` fails without the last two fixes.
