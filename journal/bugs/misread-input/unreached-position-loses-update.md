# A condition with an unreached position held for every record

- **Found by:** a model-run test as an application developer.
- **Symptom:** `require-unchanged-since order 20`, with a position from another collection, applied at position 4 and overwrote a partner's change.
- **Cause:** The condition only compared the record's position with the given one.
- **Fix:** Executors of format 3 refuse a position after the state that the transaction reads, with `position_not_reached`. The refusal is
  recorded, so that a retry cannot apply once the collection has advanced. It depends only on the block's header, so all shards agree.
- **Wrong guess:** The executors first named the position in a message. That exceeds the 12 bytes that a write reserves, and the retry
  would have shown the refusal to the orderers. The SDK adds the message.
- **Format 2:** Its results cannot change. The SDK confirms a position that it has not observed with a query, and otherwise sends nothing.
- **Why a dependency's position is confirmed in every format:** A block may read a dependency before a position that another process saw.
  Executors cannot tell that from a false one. The query's receipt raises the client's minimum. `ObservePosition` would save the round trip,
  but one caller's false position would then stall a gateway's other callers.
- **Elsewhere:** An approval ignored a future `ReviewedPosition`, or called it outdated. Queries, feeds and minimum positions already rejected one.
- **Limit:** A position is a number. One from another collection [passes](foreign-position-passes-condition.md) if this collection has reached it too.
- **Review:** An independent model-written review found that a revoked profile's retry ended as not sent instead of unknown. That is fixed.
- **Tests:** `TestUnreachedPositionIsRefusedSinceFormat3` and `TestContracts/unreached_position`.
