# A second update makes `node apply` report a disconnected orderer as working (open)

**Found by** an independent model-run test of the operator's procedures, on real processes.

**How it showed.** A partner published addresses that it did not use yet, and the first orderer's `apply` timed out, as it should.
The operator wrote another update instead of repeating that command. Its `apply` printed "working again", although the orderer still
lacked the partner. The next orderer's `apply` timed out, with two of four disconnected by then, and a put
to the shared collection got no receipt within 8 s. No data was lost.

**Cause.** `listMovedPeers` compares only the configurations before and after one update, and its result stays in that update's
directory. The second update changes no address, so `reloadTracker.lackedPartners` takes the disconnection for a partner's outage.

**No fix.** These were considered, and none was implemented:

- Store the moved peers beside the configuration until they connect. `apply` cannot see a connection that starts after it has timed out,
  so the stale list would block an update during a later, plain outage of that partner.
- Let the node track the peers that have not connected since their address changed. That takes new state across reloads and restarts.
  It also takes an override, since a second update is what lets `apply` succeed on a running orderer if the partner fails during its move.

**Test.** `TestKnownBugSecondUpdateHidesDisconnectedOrderer`, an expected failure. It gives `reloadTracker` the statuses of both
updates, so a fix must also pass its new state there.
