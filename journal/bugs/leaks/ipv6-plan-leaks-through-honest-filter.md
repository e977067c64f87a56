# With IPv6 subnets, data passed an honest filter

**Found by** a model-run test of the network separation.

**How it showed.** An executor sent a datagram to a row 1 filter under a row 0 filter's address, and the kernel quoted it to row 0 in an ICMPv6 error. `net verify` printed `ok` with 0 examined.

**Cause.** Linux has no `rp_filter` for IPv6, and the check skipped such interfaces.

**Fix.** The plan refuses IPv6 on every segment but the consortium's. On a machine that v0.3.0 provisioned, it is a finding of `reverse-path`, which is also a startup guard. A check that examined nothing prints `skip`.

**Rejected.** An nftables rule could validate the source, but the separation must not depend on rules on the hosts, and `link-layer` would still see nothing.

**Cost.** Such a deployment must renumber its inner segments before it upgrades.

**Tests.** `TestIPv6IsAFindingExceptOnTheConsortiumSegment`, and a case of `TestMistakesHaveLineAndCause`.
