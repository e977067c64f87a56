# A running gateway never followed a provider's moved keys

**Found by** a model-run test of the gateway.

**How it showed.** After the provider had changed its `jwks_uri`, every JWT got 503 until the gateway restarted.

**Cause.** The discovery ran once, so its URL and its algorithms were frozen.

**Fix.** Each refresh of the keys repeats the discovery.

**Cost.** One more request to the provider every 10 s.

**Test.** `TestGatewayFollowsMovedProviderKeys`.
