# An export replaced a symbolic link or a named pipe

**Found by** an independent model-run test of the clients.

**Symptom.** The link's target kept the earlier export, and the pipe became a file with the plaintext.

**Cause.** The export was renamed over the path, whatever that was.

**Fix.** The export follows links, and refuses a dangling link and anything but a regular file.

**Cost.** None.

**Test.** `TestExportPathFollowsLinksAndRejectsSpecialFiles`. The original script passes.
