# A second update makes `node apply` report a disconnected orderer as working

**Found by** an independent model-run test of the operator's procedures, on real processes.

**How it showed.** A partner published addresses that it did not use yet, and the first orderer's `apply` timed out, as it should.
The operator wrote another update instead of repeating that command. Its `apply` printed "working again", although the orderer still
lacked the partner. The next orderer's `apply` timed out, with two of four disconnected by then, and a put
to the shared collection got no receipt within 8 s. No data was lost.

**Cause.** `listMovedPeers` compares only the configurations before and after one update, and its result stays in that update's
directory. The second update changes no address, so `reloadTracker.lackedPartners` takes the disconnection for a partner's outage.

**Fix.** A file beside the configuration lists the moved peers until an `apply` has seen the node work.

**Cost.** `apply` cannot see a connection that starts after it has timed out. If the next update then falls into a plain outage of that
partner, it times out too. Its error names the file, which the operator may delete.

**Test.** `TestLaterUpdateAwaitsPeersThatEarlierOneDisconnected`.
