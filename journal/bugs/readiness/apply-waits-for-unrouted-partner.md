# `node apply` timed out if the route to a partner was lost during the reload

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** An orderer's update timed out, also when repeated, if a router lost its route to a partner just before the reload.
- **Cause:** A dial that failed with `ENETUNREACH` did not mark the peer as unresponsive, so the update could have caused the outage.
- **Fix:** That error is treated like `EHOSTUNREACH`. So are `EACCES` and `EINVAL`, which a local prohibit or blackhole route gives.
  Those two were not run on real routes.
- **Cost:** Such a peer is redialed without a growing backoff, as an unreachable host is.
- **Elsewhere:** A reset during the handshake was [another bug](apply-waits-after-handshake-reset.md).
- **Test:** `TestDialWithoutRouteIsUnreachable`. The original script passes.
