# The SQL mirror

- **Progress is a row of the same database.** Each SQL transaction first updates that row from its expected value to the next. A kill therefore loses or repeats nothing, and of two mirrors one fails without a lock or a lease.
- **The snapshot is resumable.** It is a scan at one position, and the row holds its cursor.
- **Keys and values are text where they can be**, so that `LIKE` and the JSON operators need no casts. PostgreSQL's text holds neither zero bytes nor invalid UTF-8, hence `binary_value` and the `\x` form of keys.
- **SQLite comes from modernc.org/sqlite**, which needs no C compiler, so `cordon` still builds as one static program.
