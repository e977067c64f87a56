# An export to `/dev/stdout` replaced the file to which output was appended

**Found by** an independent model-run test of the clients.

**Cause.** The export had come to follow symbolic links, and with `>> log` that one leads to a regular file.

**Fix.** A path that is the command's standard output or standard error is refused.

**Test.** `TestExportPathRejectsRedirectedOutput`.
