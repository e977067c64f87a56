# The update secret of a failed update hid the keys of a later lost one

- **Found by:** an independent model-written review of the update keys, before their release.
- **Symptom:** `company update` failed midway, another shard's resharing took its revision, and a later update with a key was lost.
  The executor refused the next update, although that carried the key. It was shown in a package test, not on real processes.
- **Cause:** The failed command left issued keys with an update secret that the directory never adopted. The executor followed
  the chain to that secret and dropped the one before it, to which the later keys were encrypted.
- **Fix:** The executor keeps every secret of the chain while it decrypts, and tries the newest first.
- **Cost:** A ciphertext that no secret opens takes one attempt per earlier update.
- **Test:** `TestUpdateSecretOfFailedUpdateHidesNoLaterKey` fails without the fix.
