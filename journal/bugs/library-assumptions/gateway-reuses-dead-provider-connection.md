# One dead connection to the identity provider made every JWT fail for minutes

**Found by** a model-run test of the gateway's JWTs.

**How it showed.** A firewall dropped the packets of the gateway's one HTTP/2 connection to the provider, while new connections worked. About 50 s later every valid JWT got 503.

**Cause.** On a timeout, `net/http` resets only the stream and keeps the connection in its pool. Its health check is off by default. The keys then exceeded their age of 45 s, a bound that came with [an earlier fix](../withdrawn-access/withdrawn-jwt-key-accepted.md).

**Fix.** Each request to the provider has its own connection.

**Rejected.** Closing idle connections after a failure races with the stream's reset. Pings would need two more timeouts, for one request in five seconds.

**Cost.** Two TLS handshakes per fetch, normally every 10 s.

**Test.** `TestProviderRequestsReuseNoConnection`.
