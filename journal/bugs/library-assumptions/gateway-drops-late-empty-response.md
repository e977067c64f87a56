# The gateway dropped a response that ended after 30 s without data

- **Found by:** an independent model-run test of the clients.
- **Symptom:** After a stall of 33 s, an empty scan and a finished feed got a closed connection.
- **Cause:** Only a header with a length, or data, renewed the write deadline.
- **Fix:** The end of every handler renews it.
- **Cost:** None measured.
- **Test:** `TestResponseCanEndAfterASilenceLongerThanTheWriteTimeout`.
