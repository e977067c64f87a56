# A user's client ignored the positions that its profile had observed

- **Found by** a model-run test of the SDK.
- **Symptom:** After `ObservePosition` on a profile, 6 of 3,990 dependency reads through `WithUser` were stale.
- **Cause:** The clients shared the observed positions, but not the flag that says that there are any.
- **Fix:** All users use the profile's flag.
- **Tests:** `TestObservedPositionBindsEveryUserOfProfile`.
