# The SQL mirror

- **Progress is a row of the same database.** Each SQL transaction first updates that row from its expected value to the next. A kill therefore loses or repeats nothing, and of two mirrors one fails without a lock or a lease.
- **The snapshot is resumable.** It is a scan at one position, and the row holds its cursor.
- **Keys and values are text where they can be**, so that `LIKE` and the JSON operators need no casts. PostgreSQL's text holds neither zero bytes nor invalid UTF-8, hence `binary_value` and the `\x` form of keys.
- **SQLite comes from modernc.org/sqlite**, which needs no C compiler, so `cordon` still builds as one static program.

## Speed

`BenchmarkMirror` ran two shards, the mirror and the database on 8 cores, on a development build before 13784cc. The figures are medians of three runs.

| | SQLite | PostgreSQL |
|---|---|---|
| Records of a snapshot of 500,000, per second | 94,000 | 50,000 |
| Changes of 100 bytes in a backlog of 200,000, per second | 36,000 | 27,000 |
| The whole command for 10 changes, at most | 73 ms | 153 ms |
