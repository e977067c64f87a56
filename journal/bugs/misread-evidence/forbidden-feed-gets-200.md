# A feed of a forbidden prefix got status 200

- **Found by** a model-run test of the gateway.
- **Symptom:** The refusal came as an event, so an EventSource reconnected without end.
- **Cause:** The gateway tested the start with a query that has no prefix.
- **Fix:** It also reads one position of the feed before it sends the status.
- **Cost:** One more round of queries for each connection.
- **Tests:** `TestFeedThatCannotStartGetsErrorStatus`.
