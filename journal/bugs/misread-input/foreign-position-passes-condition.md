# `require-unchanged-since` accepts a position that was read in another collection

**Found by** a model-run test as an application developer, as the remainder of [the unreached position](unreached-position-loses-update.md). **It is not fixed.** The argument below shows that no check can detect it while programs that follow the manual of v0.3.0 keep working.

**Symptom.** A caller reads `order` at position 2 of one collection, and a partner overwrites it at position 3. The caller passes position 4, which it has from another collection. Its write applies, and the partner's is lost.

**Cause.** A position is a number, and the condition means that the record was not written after it.

## Why no compatible check can detect it

The manual of v0.3.0 tells a caller to pass the `position` that a read has shown, as a bare number. That must keep working in the SDK, the commands and the gateway.

Take a second caller, which has read `order` at position 4 of the right collection, and so has seen the partner's write. It follows the manual, and its transaction must apply.
It passes the same collection, key and number as the first caller. Its read may have been in another process or under another profile, so the client's state and the log can be the same too.
Any check therefore decides both cases alike.

That also holds if the second caller may only pass the position of the record's last write: let the partner's write have position 4. Every position of a new write can equal a foreign one.

| Design | Why not |
|---|---|
| Accept only the exact position of the record's last write | Refuses a condition with a query's or a transaction's position, which the SDK's manual allows. A foreign number can still be equal |
| Require a position that names its collection | Fixes the bug, and breaks every existing caller of all three interfaces |
| Also accept a position that names its collection | A new interface, which protects only the callers that adopt it. The bare number stays as it is |
| Check the values that already name a collection | A condition takes none. The commands and the gateway refuse a transaction ID there, and the SDK's type is a number. Where an ID may replace a position, as in `at`, the entry of the right collection is taken |
| Refuse a number that this client has seen only in another collection | The second caller's process may have seen the same, and got its number from another process |
| Give each collection its own range of positions from format 4 on | The earlier positions stay valid for ever, and overlap. Dependency vectors, IDs and cursors would all grow |

## Boundary

A foreign position is refused if the collection has not reached it, or if it precedes the record's last write. It passes only where a read at that position of the right collection would have returned the current value.
`require-equals` compares the value instead, and needs no position.

**Tests.** `TestPositionCountsInTheCollectionOfItsCondition` and `TestConditionRefusesPositionThatNamesACollection` assert the boundary, and `TestKnownBugPositionOfAnotherCollectionLosesUpdate` shows the bug.
