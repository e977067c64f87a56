# The SDK sent nothing for up to 99 s after an outage

**Found by** an independent model-run test of the clients, on v0.1.0.

**Symptom.** After an outage of 80 s a new process wrote at once, but a running client got no receipt.

**Cause.** A request older than 30 s was signed again behind a congestion window that lost requests had filled.

**Fix.** A renewed request keeps its share of the window. This came with format 2, and needed no further change.

**Test.** `TestRetryIsNotBlockedByWindowOfLostSubmissions` fails if the request returns to the queue. The original script
passes.
