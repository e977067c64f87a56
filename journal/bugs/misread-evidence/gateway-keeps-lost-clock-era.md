# A running client kept a clock era that a restore had lost

- **Found by** a model-run test of restores.
- **Symptom:** Every submission ended as `expired` until the client was restarted.
- **Cause:** The client only ever raised its era.
- **Fix:** It takes the era of the reply with the highest position.
- **Tests:** `TestClientFollowsClockEraOfLatestReply`.
