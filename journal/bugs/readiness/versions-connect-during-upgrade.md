# Orderers of v0.1.0 connected to upgraded partners

**Found by** an independent model-run test.

**How it showed.** They reported the partners as misbehaving, although the manual says that the two versions do not talk to
each other.

**Cause.** Both versions negotiated the TLS application protocol `cordon/1`.

**Fix.** A link between nodes requires `cordon/2`. The upgraded node names the peer that still runs v0.1.0. Connections of
clients are [another bug](new-client-times-out-at-old-nodes.md).

**Cost.** None.

**Tests.** `TestNodeWithProtocolOfFormat1IsRefused`.
