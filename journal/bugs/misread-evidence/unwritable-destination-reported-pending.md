# A profile that could not write a transfer's destination got `pending`

**Found by** a model-run test of profiles with prefixes.

**Symptom.** A profile that may read the destination, but not write it, got `pending` and exit code 5 at once. A retry could never complete the delivery.

**Cause.** The SDK chose `sent` by the right to read alone, and took the denied delivery for a temporary failure.

**Fix.** A delivery that the client's own credentials do not permit ends as `sent`. That covers a read-only profile, and a handler's key outside the writable prefixes. A relay still reports the denial.

**Cost.** None.

**Test.** `TestMessageIsSentIfTheProfileMayNotWriteItsDestination`.
