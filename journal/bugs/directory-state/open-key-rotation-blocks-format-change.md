# A key rotation between two versions blocked the format change

**Found by** an independent model-run test of the upgrade. No release had the bug.

**How it showed.** One member started a rotation with v0.1.0, and another accepted it with the new program. After the upgrade the
collection showed a pending change for good, and answered nothing.

**Cause.** Each program approves a key for its own format, so the two approvals of that key epoch never matched.

**Fix.** A key message is signed and encrypted for one format, so each version refuses the other's before it approves anything.

**Cost.** The member that started the rotation has to start another one with the new program.

**Test.** `TestOnlyKeyMessagesDifferFromThoseOfFormat1` fails without the fix.
The reproducer now stops at step 2, while every node still runs, with the message that the other member must start the next rotation.
That rotation needed a [second fix](refused-key-message-strands-other-collections.md). A copy of the reproducer that follows the
message, and deletes no file, passes.
