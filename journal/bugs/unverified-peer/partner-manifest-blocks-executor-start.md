# A partner's manifest kept a company's executors from starting

**Found by** a model-run test of the operator's tools.

**Symptom.** In a virtual network, a partner moved an orderer to 127.0.0.2. After the next update, every executor refused to start, because that address was "forbidden but reachable".

**Cause.** The start guard probed addresses that another company had chosen.

**Fix.** In a virtual network, an answer from a partner's address is a warning at a start. `net verify` still reports it. That also frees the configurations that v0.3.0 wrote.
A physical network confines those addresses to the consortium subnet, so its guard is unchanged.

**Rejected.** Refusing loopback addresses: any other address that answers an executor has the same effect.

**Cost.** A virtual network that connects an inner tier only to a partner no longer prevents a start.

**Test.** `TestOnlyPartnerAddressInVirtualNetworkPreventsNoStart`.
