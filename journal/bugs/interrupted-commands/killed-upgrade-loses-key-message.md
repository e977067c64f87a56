# An upgrade that was killed during the exchange of keys could not be repeated

**Found by.** An independent model-run test of the operators' procedures.

**How it showed.** `dev up` was killed after each of its first 33 syncs. After 5 of them, every repetition failed.

**Cause.** The sender saved its approval before it wrote the messages, and a repetition skipped approved collections. The recipient
replaced its message key before it deleted the message, and a repetition could not decrypt that.

**Fix.** The sender saves the encrypted messages with the approval, and the next `upgrade` or `rotate-keys` writes any that remain. The
recipient saves the signature of the message that it accepted, and a repetition only publishes the manifest and deletes the file.

**Cost.** One more write of `company.json` per rotation.

**Tests.** `TestRepeatedUpgradeWritesMessageOfInterruptedRotation`, `TestRepeatedAcceptKeysDeletesAcceptedMessage`.
