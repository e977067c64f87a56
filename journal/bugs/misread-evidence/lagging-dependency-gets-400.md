# A lagging dependency got the permanent status 400

- **Found by** a model-run test of the gateway under partitions.
- **Symptom:** While a company's copy of a collection lagged for over 2 s, `after` and a feed with `via` got `position_not_reached` for a receipted position.
- **Cause:** The query described only the company's copy.
- **Fix:** After 2 s the SDK asks the collection itself, and then waits for its position. A timeout is `minimum_not_reached`, and HTTP 503.
- **Cost:** The collection's members see that one query.
- **Tests:** `TestQueryTellsLaggingDependencyFromUnreachedPosition`.
