# Idle connections shut operators out of the operator port

**Found by** an independent model-run test of the operator's tools.

**Symptom.** With 256 idle TCP connections per node, `cordon status` and `cordon audit` reported healthy orderers as
unreachable.

**Cause.** The limit of 64 connections counted those that had not authenticated.

**Fix.** The listener returns a connection only after its handshake. As on the main port, it keeps the newest 1,024
handshakes and ends the oldest.

**Cost.** Up to 1,024 more open sockets per node, each for 10 s.

**Test.** `TestOperatorListenerAcceptsNoIdleConnection`. The original script passes.
