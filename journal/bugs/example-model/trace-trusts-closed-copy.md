# A trace denied a recall from a closed copy of `all`

**Found by** a model-run test of the example, after the [fix for closures](trace-fails-after-any-closure.md).

**How it showed.** A removed hospital closed its copy of `all`. The maker then recalled a lot, and sent the event through their pair. The hospital's trace said `the lot is released`, without a warning.

**Cause.** The view read a closed collection as if it were current, and the frozen status refuted the maker's event. A copy that did not answer refuted it likewise.

**Fix.** A closed collection counts as stale, and gets the warning. A stale copy can confirm a recall, but refutes none.

**Cost.** While `all` is stale, a partner's false recall shows as unconfirmed by the maker, instead of refuted.

**Test.** `TestRecallIsAlwaysShown`, with a closure of `all`.
