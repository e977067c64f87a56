# A transaction that was queued while the clock was set back blocked later ones

- **Found by:** an independent model-run test of the clients.
- **Symptom:** After a correction of 40 s, a gateway's puts waited for over 30 s.
- **Cause:** The queued transaction waited for a report of the key with a later wall time than its own.
- **Fix and test:** Those of [the retired key](corrected-clock-uses-retired-key.md).
