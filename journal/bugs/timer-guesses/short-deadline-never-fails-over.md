# A client with short deadlines never left a disconnected orderer

- **Found by:** an independent model-run test of the clients.
- **Symptom:** After a latency spike had raised the retry timeout to 8 s, every put of a gateway with `--timeout 5s` went to one
  orderer that was cut off from its peers.
- **Cause:** The callers abandoned each request before its timeout, so none was recorded, and only an answer lowers the timeout.
- **Fix:** An orderer's silence adds up over abandoned requests of any size, and counts as a timeout from 300 ms on.
- **Cost:** A cancelled request on an otherwise silent route can move the client to another orderer for 30 s or more.
- **Test:** `TestSilentOrdererIsAvoidedAlthoughEveryDeadlinePrecedesTheTimeout`.
