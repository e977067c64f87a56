# A verdict handler's refusal showed a restricted user other records

- **Found by** a model-run test of users and transfers.
- **Symptom:** A user's call got a 504 whose text quoted a record outside her prefixes.
- **Cause:** A delivery runs with the whole profile. The SDK removed a rejection's reason, but returned a handler's refusal unchanged.
- **Fix:** Both texts reach only a client that may read every key of that collection and of its dependencies. Others get the reason's code.
- **Tests:** `TestRestrictedUserDoesNotSeeRefusalOfVerdictHandler`.
