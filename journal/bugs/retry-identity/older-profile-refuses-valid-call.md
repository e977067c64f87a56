# An older profile recorded a final refusal of a valid call

- **Found by** an independent model-run test of the clients.
- **Symptom:** After an upgrade that read a new collection, an older profile's call was refused with `contract_upgraded`, and stayed so for a reissued profile.
- **Cause:** The SDK took its own `ErrNotADependency` for a rejection by the installed version, and had the refusal recorded.
- **Fix:** That error records nothing. The call is not sent, or unknown if a copy under a cached version was sent.
- **Cost:** A version that names a collection which is no dependency for any profile gives the same error, and no receipt.
- **Test:** `TestOlderProfileCallsContractThatReadsNewCollection` fails without the fix. The original script passes.
