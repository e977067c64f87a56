# An idle feed did not report its last progress

- **Found by** a model-run test of the gateway.
- **Symptom:** After a burst of writes outside its prefix, a feed's last ID stayed up to 2 s behind, for 30 s.
- **Cause:** A feed reported its position only after a round, and at most once in 2 s. An idle feed waits 30 s for its next round.
- **Fix:** It also reports while it waits, without a query.
- **Tests:** `TestIdleFeedReportsItsLastProgress`.
