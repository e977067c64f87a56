# An import from a pipe hung if a key was repeated

**Found by** a model-run test of the import.

**How it showed.** From a named pipe, the command never ended, and held the company directory's lock. From standard input, it blamed the header.

**Cause.** To name the lines of a repeated key, the command read every input again.

**Fix.** For an input that is not a regular file, the first read writes each key's digest and line to an unnamed temporary file.

**Cost.** 40 bytes of temporary disk space and one SHA-256 for each row of a pipe.

**Test.** `TestRepeatedKeyInPipeNamesBothLines`.
