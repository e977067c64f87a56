# Reading users' files and uploads

## CSV

Targeted checks found that the import changed data without an error, and refused ordinary files.

| Option | Result |
|---|---|
| `encoding/csv` with `LazyQuotes` | Rejected without building it. It accepts an inch mark, but an unclosed quote then swallows the following rows. It still changes a quoted CRLF |
| Replace CR with LF before parsing, as before | It needs a guess about the whole file, and changes quoted cells |
| A row parser of our own, about 100 lines | Chosen. Two million rows give the same digest as before |

A title that names the key column cannot always be told from a header: `Lot,2027` may be either. The import decides only if
the later line is wider, and otherwise asks for `--header-line`. Any later row with the key column's name would be too broad
a test, because `lot` is also a unit. In another column, the name therefore counts only in a row without digits.

An unnamed first column of row numbers is skipped. Keeping it would make the digest depend on the order of the rows.

## Contracts

A decimal argument is accepted if its significant digits survive a round trip through a float. Exact binary representability
would refuse 0.1. The SDK checks this, so the results of existing blocks do not change.

A contract's line endings are not normalized, because its digest must stay the SHA-256 of the file that a member reviewed.
Approvers get a hint instead. A test file with a NUL reported "1 passed" for three tests: Starlark's scanner ends the file
there. Approvals and tests now refuse a NUL.

## The gateway's bodies

Reserving a body's declared length let sixteen stalled uploads take all 256 MiB. Charging each chunk on arrival fixes that,
but incomplete bodies can then take everything and wait for each other. A chunk is therefore charged alone only while 32 MiB
stay free, and otherwise the request waits for its whole remainder.

| A body of 15 MB, MiB allocated | Before | First pass over `to` and `arguments` | First pass over all tokens |
|---|---|---|---|
| Five million destinations | 551 | 44 | 44 |
| Arguments with many names | 293 | 44 | 44 |
| An object in place of a string | 250 | 261 | 44 |
| One long field name | 232 | 322 | 58 |

We guessed that only the two unbounded fields mattered. But the decoder also records the names of a value that it skips, and
copies a name into its error. For the first body, the process's peak resident memory fell from 446 MiB to 81 MiB, in one run each.

Reading each chunk into a buffer of its final size, instead of with `io.ReadAll`, then took the 44 MiB to 28 MiB.
