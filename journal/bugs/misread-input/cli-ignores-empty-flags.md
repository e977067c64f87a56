# Commands ignored a flag with an empty value

- **Found by:** an independent model-run test of the clients.
- **Symptom:** With an unset shell variable, `--idempotency-key ""` applied a repeat again, and `--via ""` showed a query to partners.
- **Cause:** The empty string stood for an absent flag.
- **Fix:** These flags, an operation's `from`, also in JSON, the example's `--as` and the gateway's `via` reject an empty value.
- **Cost:** A script that passes an empty value on purpose must omit the flag.
- **Test:** `TestArgumentsAreParsedExactlyOrRejected`.
