# A neighbor's forged ARP answer keeps a node from starting

**Found by** a model-written review of the journal and the manual of v0.1.0.

**Symptom.** A filter that takes an orderer's address makes an executor's `link-layer` guard refuse the start.

**Cause.** The guard takes an ARP answer for proof that a forbidden machine is on the switch.

**Why no change in the node fixes it.** A miswired machine's only sign is its kernel's ARP answer, since its node need not run.
Without port binding, a neighbor can send the same bytes from any hardware address. The guard therefore either refuses both cases
or starts in both, and starting beside a real cable around the firewall is worse. That neighbor can also answer for the node's
peers, which cuts off a node that has started.

| Design, rejected without a trial | Reason |
|---|---|
| Ignore answers from the hardware address of a planned neighbor | It would pass the test, but a forger only has to choose another address |
| Require a signed answer | It misses a miswired machine whose node is not running, as at the first start |
| List the forbidden machines' hardware addresses | They are not secret: a filter sees those of both adjacent tiers |

**Fix.** The node cannot tell the two cases apart, so it changed when it asks. The check must pass once for the machine's interfaces, and later findings
are warnings. After a common power loss, one faulty filter can no longer keep all adjacent executors down. The cost is that a cable that is
added later stops no restart. The record omits the forbidden addresses, since a partner's new manifest would otherwise rearm the check. Only port
binding keeps the neighbor from preventing a first start, or from cutting off a running node.

**Review.** An independent model-written review noted that a pass proves nothing about machines that are off or not yet cabled, and is now permanent.
The manual's `net verify` on each machine, once all are up, covers that. It also found that root trusted a record that the node could write, which is fixed.

**Test.** `TestNeighborsARPAnswerPreventsNoRestart`.
