# The import stored a footer as a record

**Found by** a model-run test of the import.

**How it showed.** Below the keys `L-7`, `L-8` and `L-9`, the line `Approved by,Ann` became a fourth record.

**Cause.** [The rules by shape](../../import-row-shape.md) looked only at the number of cells and at sums.

**Fix.** A last row whose key has no digit is ambiguous if the keys of all rows above it have one, and there are at least two of those.
So is one of two cells whose key alone has a space. A model-written review added that case, with `Page 1 of 1`.

**Failed attempt.** The first version counted such rows as captions. In a list sorted by name that began with `3M` and `7-Eleven`, their run then grew too long for a footer, and hid a real one.
A model-run test of the change found that. The two rules now count their rows separately.

**Limit.** `Approved by,Ann` below `New York,Bob` differs from a record only in the meaning of its words. Two files with the same bytes can then mean different things,
so the only rule that never imports it asks about every file. `TestFooterWithShapeOfRecordsIsRecord` has that boundary.

**Cost.** A table whose only keys without a digit, or with a space, are its last ones needs `--record-lines`.

**Test.** `TestLastKeyWithoutDigitBelowNumberedKeysIsAmbiguous`.
