# One invalid file kept every withdrawn token valid

**Found by** a model-run test of the gateway's users.

**How it showed.** With a named pipe as one user's token file, the gateway never reloaded again, and logged nothing. With any other invalid file, it logged the cause, but another user's deleted token kept working.

**Cause.** Opening a pipe waits for a writer. A reload also applied all files or none.

**Fix.** The reloader refuses a path that is not a regular file. An invalid file keeps only its own earlier content, and the others take effect.
A model-run test then showed that a role which the profile lacks still kept deleted tokens valid. Both files now keep their earlier content then, but removed users and tokens are withdrawn.
A token that two files share is refused, since either could be the wrong one, and delays no other withdrawal (`TestSharedTokenIsRefusedAndDelaysNoWithdrawal`).

**Cost.** A pipe is refused at the start too, where it worked until the first reload.

**Tests.** `TestInvalidFileDelaysNoWithdrawal`, `TestRoleThatTheProfileLacksDelaysNoWithdrawal`.
