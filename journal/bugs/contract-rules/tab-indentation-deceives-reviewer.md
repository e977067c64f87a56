# Mixed indentation ran a statement outside its displayed block

- **Found by:** an independent model-run test of contracts.
- **Symptom:** A line indented with 3 spaces and 2 tabs appeared under an `if`, and ran outside it.
- **Cause:** The scanner computes a tab's width from the count of characters before it, not from the column.
- **Fix:** New approvals and `contract test` refuse a source whose statements and `else` lines are indented with both
  tabs and spaces, or by a preceding line with only a backslash. Installed sources still load, and `contract show` warns
  about them.
- **Cost:** A source with a tab or a line continuation is parsed twice.
- **Tests:** `TestSourceThatIsDisplayedDifferentlyIsRefusedButStillLoads`, `TestUnambiguousSourceIsAccepted`. The
  original script passes.
