# A quoted column name made the import trim every value

**Found by** an independent model-run test of the import.

**How it showed.** With a column named `"Site (city, country)"`, all values lost their leading spaces.

**Cause.** The check for a header with spaces after its separators also searched inside quotes.

**Fix.** The row parser reports a space after an actual separator. It costs nothing.

**Test.** `TestSeparatorInQuotedColumnNameTrimsNoValue` fails without the fix.
