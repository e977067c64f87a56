# A contract's own `@sent` event was reported as a pending message

**Found by** a model-run test of contracts.

**How it showed.** A contract without channels emitted `@sent` with a postal address. The call applied, but ended with exit code 5, and the gateway answered 504 to every retry.

**Cause.** The client took every `@sent` event with an `address` for a message.

**Fix.** It requires the exact encoding that `ctx.send` emits, with an ID and an address of 32 bytes each. An event that imitates even this has no outbox record, and so is
[never pending](settled-transfer-reported-pending.md).

**Rejected.** Reserving the name in `ctx.emit` would break installed contracts.

**Test.** `TestOnlyTheEventOfSendIsAMessage`.
