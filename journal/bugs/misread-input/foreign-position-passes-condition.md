# `require-unchanged-since` accepts a position that was read in another collection

**Found by** a model-run test as an application developer, as the remainder of [the unreached position](unreached-position-loses-update.md). **It is not fixed.** The argument below shows that no check can detect it.

**Symptom.** A caller reads `order` at position 2 of one collection, and a partner overwrites it at position 3. The caller passes position 4, which it has from another collection. Its write applies, and the partner's is lost.

**Cause.** A position is a number, and the condition means that the record was not written after it.

## Why no check can detect it

The condition's input is a collection, a key and a number, in the SDK, the commands, the gateway and the log. Take a second caller, which has read `order` in a query at position 4 of the right collection, and so has seen the partner's write.
It sends the same bytes, and its transaction must apply. The read may have been in another process or under another profile, so neither the SDK nor an executor has anything else to go by.

| Design | Why not |
|---|---|
| Accept only the exact position of the record's last write | Refuses the second caller, and every condition with a query's or a transaction's position. A foreign number can still be equal |
| Require a position that names its collection | Breaks every existing caller of all three interfaces. As an option, it leaves the bare number as it is |
| Give each collection its own range of positions from format 4 on | The earlier positions stay valid for ever, and overlap. Dependency vectors, IDs and cursors would all grow |

## Boundary

A foreign position is refused if the collection has not reached it, or if it precedes the record's last write. It passes only where a read at that position of the right collection would have returned the current value.
`require-equals` compares the value instead, and needs no position.

**Test.** `TestPositionCountsInTheCollectionOfItsCondition`.
