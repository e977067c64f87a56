# The manual misdescribed which files `--encoding` applies to

**Found by** a model-run test of imports.

**How it showed.** An import had one CSV file in windows-1252, and one in UTF-8 without a byte-order mark. `Zürich` in the second became `ZÃ¼rich`.

**Cause.** The option applies to every CSV file without a mark. The manual said that it applies only to those that are not UTF-8.

**Not fixed in the code.** The bytes are valid in both encodings, and Cordon guesses no encoding. The manual now states the rule, and the known issues list the limit.

**Rejected.** Refusing the option beside several CSV files would break imports that are right today. Refusing a file that is valid UTF-8 would be a guess, and is wrong for some short files in Shift JIS.
