# `--encoding` garbled a CSV file in UTF-8

**Found by** a model-run test of imports.

**How it showed.** An import had one CSV file in windows-1252, and one in UTF-8 without a byte-order mark. `Zürich` in the second became `ZÃ¼rich`, without a message.

**Cause.** The option applies to every CSV file without a mark, and all files must be in one command.

**Fix.** A file that the option decodes is refused if all of it is also valid UTF-8, and it is not plain ASCII. Such a file is ambiguous, and the message names it and the remedy.
The check is the library's validator. It selects no encoding, and nothing is read a second time.

**Rejected.** Stating the rule in the manual left the wrong records. Refusing the option beside several CSV files would break imports that are right. Reading such a file as UTF-8 would be a guess.

**Cost.** A short file in Shift JIS or GBK can be valid UTF-8 by chance, and must then be converted first. A single file that mixes both encodings without a mark is still read as the option says.

**Test.** `TestEncodingIsRefusedForFileThatIsValidUTF8`.
