# An open rotation of one collection blocked the format change of another

- **Found by:** an independent model-run test of an earlier fix, before its release.
- **Symptom:** A member had started a rotation with v0.1.0, and refused the upgrade's key message. Another collection in that
  message never changed its format, and no error named it. `rotate-keys` also said to wait until the message of v0.1.0 was
  accepted, which the new program refuses.
- **Cause:** One key with a stale epoch failed the whole message, and its sender proposes each format change only once.
- **Fix:** `accept-keys` approves the other keys, deletes the message, and fails with each collection that needs another rotation.
  `rotate-keys` overwrites the company's own message of v0.1.0. Since the message no longer stops a repeated `dev up`, that
  command checks every company's approvals before it updates a node.
- **Cost:** The member that started the rotation still has to start another one.
- **Tests:** `TestStaleKeyDoesNotBlockOtherKeysOfMessage` and `TestRotationOverwritesKeyMessageOfFormat1` fail without the fix.
  `TestFormatCheckFailsUntilRotation` covers the check. Both original scripts pass.
- **Not covered:** `company update` does not repeat the error of `accept-keys` to an operator who ignored it.
