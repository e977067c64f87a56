# A new client did not say that the nodes still ran v0.1.0

**Found by** a model-written review, and reproduced on real processes.

**How it showed.** `cordon put` ended as unknown with `invalid receipt`, after the old nodes had ordered each of its retries.

**Cause.** The client accepted the protocol `cordon/1`, but sends only format 2.

**Fix.** It closes such a connection. The transaction is `not sent`, and the error says `still runs v0.1.0`. `audit` and `status` still work.

**Cost.** None.

**Not fixable.** The released `receipt verify` rejects a receipt of format 2. The upgrade page now says that third parties need the new program.

**Test.** `TestClientNamesOrdererWithProtocolOfFormat1`.
