# An erasure was reported beside a damaged store, once the data directory had become a link

**Found by** a model-run test of the erasure report.

**How it showed.** An executor had kept a damaged store in `data.corrupt-TIME`. The operator moved `data` to another disk, and left a symbolic link. The status then reported a later purge as erased, although the damaged store had the value.

**Cause.** The node looked for kept stores only beside and inside the link's target.

**Fix.** It also looks beside the link.

**Cost.** None. If a link gets a new target, whatever the operator leaves at the old one is a copy that the node does not know, like a backup.

**Test.** `TestEarlierStoresIncludeThoseBesideALinkAndItsTarget`.
