# The import decides by a row's shape

**Problem.** Lists of footer words, key formats and a sample of 100 records decided which CSV rows were data. They dropped
the complete record in `Ada,7`, an empty line and the header, imported the footer `Confidential,`, knew only English, and
refused a company named Total. Each refusal asked the user to edit the file.

**Decision.** A row that fits the header is a record inside a table. At the edge, a row of another shape is refused with
`--record-lines` and `--skip-lines`, so that a false refusal costs one flag. Every skipped row is reported.
[The manual](../docs/import.md#csv) has the cases.

| Option | Why not |
|---|---|
| The header is line 1, and `--records N` is required | Every ordinary file needs a flag |
| Refuse any last row that leaves a usually filled column empty | It refuses `Valero Energy,7,8,`, and most tables with an optional column. A caption has one or two cells |
| Refuse every padded title, since it is a record with only a key | Spreadsheets pad every title. Sorting moves no record across an empty row, so a title that is set apart is skipped, unless the table has records of that shape |
| Count cells alone | It imports the complete row `Total,5`, which the word list refused. A column's sum finds it in any language |
| Any sum is a total | It refuses `a,1`, `b,1` and `a,1`, `b,2`, `c,3`, which is how people write a first test file |

**Limit.** `Approved by,Ann` in a table of two columns, and the total of a single record, have the shape of records and are
imported (`TestFooterWithShapeOfRecordsIsRecord`). The word list refused the second.

**Wrong guess.** Looking only at the next row for a wider header took the title `Lot` for a header of one column, and
imported `Lot;Qty` as a key. An existing test found it. Such a row is now ambiguous.
