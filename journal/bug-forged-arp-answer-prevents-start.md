# A neighbor's forged ARP answer keeps a node from starting (open)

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

**Test.** `TestKnownBugNeighborsARPAnswerPreventsStart`.
