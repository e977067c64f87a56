# Concatenated exports lost records, or gained false ones

**Found by** two independent model-run tests of the import.

| How it showed | Cause | Fix |
|---|---|---|
| v0.1.0 misread a second export | It recognized only an identical repeated header | The reader of [user-input.md](user-input.md) refuses a header that differs |
| With `--value`, a first export without that column vanished | Any later header with the column made the first one a title | That holds only if no record lies between them. Otherwise the error asks for `--header-line` |
| A second export's two title lines became records | Only a single cell directly above a repeated header counted as a possible title | Any incomplete row counts, as far above the header as the first export has titles |

**Cost.** A file whose first export has titles, and ends with an incomplete record directly above the next header, is now refused
with that line.

**Test.** `TestExportsThatDifferAreRefused` fails without the last two fixes.
