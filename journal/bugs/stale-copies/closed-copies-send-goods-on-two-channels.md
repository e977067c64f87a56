# Two copies of a closed source sent the same goods on different channels

**Found by** a model-written review of a closed copy's approvals and forwarded verdicts, before their release, and independently by a model-run test of a deployment.

**How it showed.** `on_verdict` chose between two channels by a record or by the position. Each channel had one signer, and both signed the rejected message. Each signer's copy chose that signer's channel, so both destinations could accept the goods.

**Cause.** A closed copy restricted a handler's reads only if its message had several signers. Two channels with one signer each also depend on two copies.

**Fix.** A handler that has read a record, the time or the position sends only if one company signs all channels of the collection. Every message that arrives is then in that company's copy, which conserves the goods.
Otherwise the verdict stays open, and the refusal says to approve a version that sends without reading.

**Rejected.** Looking only at the channels that one handler declares misses two verdicts that each send the rest of one stock, on different channels.

**Also found.** A closed copy's new version needed only the addresses of its channels, so it could change their signers or salts, and then settle nothing. It now needs the same declarations.
The check of a handler's reads also ran after a delivery that only added a signer. It took the message's own record for a sent one, and the reads of an earlier transaction for the handler's. It now follows only a handler.

**Cost.** A closed collection between two different signers needs one more approval to return goods from a handler that reads a record.

Signers that approved different versions could still [send the goods twice](versions-of-closed-copies-send-goods-twice.md).

**Tests.** `TestClosedCopiesSendNoGoodsOnTwoChannels`, `TestVersionOfClosedCopyKeepsTheSignersOfItsChannels`.
