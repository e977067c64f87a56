# A closed destination never rejected a message whose handler read a closed dependency

**Found by** a model-run test of transfers and closures.

**How it showed.** The relay retried for ever with `dependency_closed`, and the lot stayed in transit. A closed collection cannot install a contract without the read.

**Cause.** A delivery always declared the handler's keys, although a closed destination runs no handler.

**Fix.** If a delivery gets no receipt, the client submits it again with only the message's records. A closed destination then rejects the message.
An open one refuses the transaction for its false keys, which leaves no verdict. Executors are unchanged.

**Cost.** One more transaction for each failed attempt.

**Test.** `TestClosedDestinationRejectsWithoutItsDependency`.
