# `--encoding` for a CSV file garbled the export that was imported with it

**Found by** a model-run test of imports.

**How it showed.** `Zürich` in an export became `ZÃ¼rich`, without a message.

**Cause.** The option applied to every file of the command, and both files must be in one command.

**Fix.** Beside a CSV file, JSON Lines are always read as UTF-8.

**Cost.** JSON Lines in another encoding are refused beside a CSV file, and must be converted. A CSV file in UTF-8 needs a byte-order mark beside one in another encoding, since nothing guesses an encoding.

**Test.** `TestEncodingOfCSVFileDoesNotApplyToJSONLines`.
